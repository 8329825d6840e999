# K63: a leader retried a damaged log segment forever

**Found.** An independent test of the store. A follower that needed the segment did not catch up, and the leader logged about 500 checksum
errors in 45 s.

**Cause.** A read error only makes Ratis replace the appender.

**Fix.** After such a replacement, `ReplicaVerifier` reads the entries that the follower needs next, and fails the replica if it cannot. Another voter
then leads, and the damaged node drops the segment or copies the replica.

**Test.** `DamagedFileTest.aLeaderThatCannotReadItsLogIsReplaced`. The reproduction script passes.

**Rejected.** Failing at every replacement, since a purge during a read causes one too.
