# K524: `force-quorum` reported a quorum that did not exist

**Found by** an independent test of the last fixes. It ran within 4 s of the leader's pause and exited with 0, but no member
became ready.

**Cause.** A follower counts as serving until its leader times out, and that removed the override.

**Fix.** The member removes it only after a client has reached the quorum.

**Test.** `RegistryFaultTest.followerOfAPausedLeaderReportsNoForcedQuorum`.

**Cost.** None.
