# K463: two registry disks that return can lose to a lagging member (open)

**Found by** an independent tester (a model) of the registry's fixes. Two members started once without their volumes while the third lagged.
When both volumes returned, the third's log overwrote them. Release 0.2.0 does the same.

**Cause.** That start is the runbook's loss of two disks: it begins an epoch from the survivor's log.

**Fix.** None is possible by choosing a log. The same three disks result when one member gets a stale disk, one has lagged, and only the
third is current, and that one must win. Letting the one later epoch always win was built, and lost the other cases of
[K441](k441-minority-archives-intact-registry-logs.md).

**Test.** `VotingGateTest.laggingMemberThatLedEmptyOnesDoesNotOutvoteTheirReturningDisks`, expected to fail.

**Cost.** None.
