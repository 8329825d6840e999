# K463: two registry disks that return lost to a lagging member

**Found by** an independent test of the registry's fixes. Two members started once without their volumes while the third lagged.
When both volumes returned, the third's log overwrote them. Release 0.2.0 does the same.

**Cause.** That start was the runbook's loss of two disks: it began an epoch from the survivor's log. A disk from an abandoned restore could win an
election too, since it has the cluster's ID and ZooKeeper's epochs start again on empty disks.

**Fix.** An empty majority [votes only on a command](../explicit-creation.md). Members also compare when their logs were created, and two unrelated logs of one
cluster wait for an operator, unless a quorum has the later epoch.

**What failed.** No choice of a log is right. The same three disks result when one member gets a stale disk, one has lagged, and only the
third is current, and that one must win. Letting the one later epoch always win was built, and lost the other cases of
[K441](k441-minority-archives-intact-registry-logs.md). The first test asked the gate to wait in that state, so it was replaced by one of the start that led to it.

**Tests.** `VotingGateTest.laggingMemberLeadsEmptyOnesOnlyByOverride`, and in `ReturningRegistryDiskTest`, `emptyMajorityBeginsNothingWithoutACommand` and
`diskOfAnAbandonedRestoreDoesNotReplaceTheOriginalDisks`.

**Cost.** The loss of two disks needs `admin force-quorum`.
