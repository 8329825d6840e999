# K323: a registry disk from before a restore replaced the restored registry

**Found by** an independent tester (a model) of the operator's tools. After the loss of every disk and `admin restore`, one member started with its earlier disk. At the next
election it led, an acknowledged rollback was gone from all three disks, and the leaf returned to the withdrawn version.

**Cause.** Empty members started again at ZooKeeper's epoch 1, so any earlier disk that had seen a few elections had the longest log. With two lost disks and a lagging survivor it was the same.

**Fix.** If a quorum of the members is empty, the voters skip the epoch ahead to the time, as after `force-quorum`. The earlier disk is then simply stale.
The time is now in seconds since 2020. In minutes, a few elections would outrun it, and seconds since 1970 would overflow a zxid in 2038.

Skipping after every possible loss, as the tester suggested, was rejected. There the other members can elect a leader without the one that skips, and ZooKeeper then
never lets that one follow. With an empty quorum, the gate picks exactly the voters, and the leader needs each of them.

**Test.** `RegistryFaultTest.lostDiskThatReturnsDoesNotReplaceLaterChanges`, with two and three lost disks. The tester's script passes.

**Cost.** It relies on the clocks: a lost disk still wins if its ensemble was formed with a clock that was ahead by more than the time since then. A member of an earlier release does not skip.
