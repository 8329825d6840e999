# K326: in an outage of the store, a paused leaf cost its partition again

**Found by** an independent test of the fixes. The other replica had just started, and lacked 5 of 85 rows whose values the root had dropped. The partition was missing in 2 and 4 of 7 pauses.

**Cause.** The fix of [K246](k246-failover-in-outage-loses-partition.md) and its test were undone together with the attempt at K172, on the wrong guess that only that attempt could cause it. A root also fetches no
values for a replica that is idle or has just started, so a failover to it must load them.

**Fix.** K246's fix is back, unchanged.

**Test.** `ReuseScenarioTest.failoverInAnOutageGoesToAReplicaThatLacksRows`, in which 2 of 6 pauses lose the partition without the fix. K246's test is restored too, but now passes either way. In the reproduction script, 7 of 7 pauses now give 80 scores.

**Cost.** The candidates that the failover leaves out are `FETCH_FAILED` in every partition, which is [K172](k172-outage-fails-rows-that-leaves-hold.md).
