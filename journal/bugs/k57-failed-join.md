# K57: a failed join ended replication to healthy members

**Found.** An independent test of the store. 30 s after a joining listener died, the leader stopped sending to another listener and to a
promoted voter.

**Cause.** Ratis 3.3.1 marks only voters as caught up after a join, and a failed join removes the appender of every unmarked member.

**Fix.** The leader marks every member of the current configuration, as the next leader would. Ratis has no public method for it, so `RatisInternals`
uses reflection.

**Test.** `ReplicationTest.aListenerThatFailsWhileItJoinsDoesNotAffectTheNextOrAnEarlierOne`. The reproduction script passes.

**Rejected.** A handover after each join would interrupt writes.
