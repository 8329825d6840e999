# K261: an election during a voter's replacement gave two leaders

**Found by** an independent test of the store's fixes. With partitions alone, the leader and the new voter acknowledged writes
while the two other voters elected a leader of their own. One acknowledged write was lost.

**Cause.** A new leader's first entry in Ratis 3.3.1 is the final configuration, even if the joint one was never committed. [K183's
fix](k183-election-in-joint-configuration.md) made that reachable. We had read it, and taken it for a case of three faults.

**Fix.** If the change removes a voter, the leader's first entry is the joint configuration again. Ratis appends the final one once both
majorities have that.

**Rejected.** Withholding the new voter's replies or entries, since the leader's own log would still have the final configuration for its
next election. The first attempt called `append` by reflection. Its interface is not public, and Ratis swallowed the exception, so the
leader never started.

**Test.** `VoterReplacementTest.shardElectsALeaderInTheJointConfiguration` reads the log.

**Cost.** One more private field of Ratis.
