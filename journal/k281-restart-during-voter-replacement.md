# K281: a restart of voters during a replacement stops the shard (open)

**Found by** an independent tester (a model) of the store's fixes. All nodes were killed while the joint configuration was uncommitted. They
restarted with intact disks, and elected no leader.

**Cause.** The old voter has the longest log, so the vote guard of each restarted voter requires that log of a candidate. Ratis does not let
a voter stand that the joint configuration removes.

**Fix.** None. Stopping the old and the new voter and overriding the others' guards recovered the shard in the tester's script, and is now
in the runbook.

**Rejected.** Ignoring the old voter's log in the guard: an entry may have been committed by it and a voter whose disk is now an old copy.
Letting a staying voter lead the change again, since its failure alone then stops the shard
([K183](k183-election-in-joint-configuration.md)).

**Left to try.** Two changes of one voter each, in which the longest log always belongs to a node that may stand until the last step.

**Test.** `VoterReplacementTest.shardRestartsWhenOnlyTheOldVoterHasTheJointConfiguration`, which is expected to fail.

**Cost.** None.
