# K323: a registry disk from before a restore replaces the restored registry (open)

**Found by** an independent tester (a model) of the operator's tools. After the loss of every disk and `admin restore`, one member started
with its earlier disk. At the next election it led, an acknowledged rollback was gone from all three disks, and the leaf returned to the
withdrawn version.

**Cause.** Empty members start again at ZooKeeper's epoch 1, so any earlier disk that has seen a few elections has the longest log. With two
lost disks and a lagging survivor it is the same.

**Fix.** None. A quorum of empty members skipped the epoch ahead to the time, as after `force-quorum`. That passed the tester's script, and
was undone because it caused [K331](k331-empty-registry-replaces-intact-disks.md).

Skipping after every possible loss was rejected. There the other members can elect a leader without the one that skips, and ZooKeeper then
never lets that one follow. The two bugs differ only in whether the new registry has content, so the skip belongs at the end of a restore.
That needs an election at that point, and has not been tried.

**Test.** `ReturningRegistryDiskTest.lostDiskThatReturnsDoesNotReplaceLaterChanges`, expected to fail.

**Cost.** None.
