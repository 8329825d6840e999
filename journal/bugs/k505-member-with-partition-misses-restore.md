# K505: a registry member with a partition that misses a restore does not rejoin (open)

**Found by** an independent test of the last fixes. After one more restart of another member, there was no quorum until the
first was emptied. Nothing was lost. It is the price of [K421](k421-empty-registry-overwrites-young-disks.md)'s fix.

**Cause.** Its log has content under the temporary cluster ID, like a real disk beside a registry that was set up again by mistake.

**Fix.** None. Archiving such a log was built, and lost three intact disks ([K441](k441-minority-archives-intact-registry-logs.md)). The
restore would have to record which cluster it replaces.

**Test.** `MemberLogStatusTest.logWithAPartitionThatMissedARestoreIsSuperseded`, expected to fail.

**Cost.** None.
