# K323: a registry disk from before a restore replaced the restored registry

**Found by** an independent test of the operator's tools. After the loss of every disk and `admin restore`, one member started
with its earlier disk. At the next election it led, an acknowledged rollback was gone from all three disks, and the leaf returned to the
withdrawn version.

**Cause.** Empty members start again at ZooKeeper's epoch 1, so any earlier disk that has seen a few elections has the longest log. With two
lost disks and a lagging survivor it is the same. A disk with a lower epoch shared zxids with other changes, and took a partial update.

**Fix.** Before it votes or follows, a restarted member compares the registry's own epoch, which is a time, with those that the others have
seen committed. If a quorum has a later one, it archives its log and joins as an empty member. An epoch counts only once a quorum has served
it, since an election can discard the end of a log. A disk of another cluster [waits](k421-empty-registry-overwrites-young-disks.md).

**What failed.** A quorum of empty members skipped ZooKeeper's epoch ahead to the time, which caused
[K331](k331-empty-registry-replaces-intact-disks.md) and was undone. Skipping after every possible loss was rejected: the others can elect a
leader without the member that skips, which ZooKeeper then never lets follow. The test that was marked as expected to fail then passed once
on a slow machine, and failed the build: it depended on the number of elections on each disk.

A later epoch on one member was enough at first, to cover two returning disks. That caused
[K441](k441-minority-archives-intact-registry-logs.md). Two earlier disks beside one restored disk look exactly like two current disks
beside one from an abandoned restore, so no rule is right for both.

**Test.** `ReturningRegistryDiskTest` and `MemberLogStatusTest`.

**Cost.** A member that missed the start of an epoch copies the whole registry, and keeps its archived log. Members poll for their epoch
five times a second, so it is unprotected if they die within that interval and an earlier disk then returns. Members of an earlier release
report no epoch.
