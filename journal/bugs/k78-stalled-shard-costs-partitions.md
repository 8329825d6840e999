# A stalled shard cost whole partitions

**Found by** an independent test of the whole cluster, from record 17: 17 of 3,919 responses lacked their partition while one of two shards was paused.

**Cause.** The first fetch waits 70 ms for the stalled shard. If a leaf then lacks a row that the root has only as a revision, a second fetch waits for the same shard.
The only way on was to start the request again, which needs a quarter of the timeout. So the partition was given up.

**Fix.** The call continues without the candidates whose values did not arrive, which takes one more exchange and no further wait. The same applies to a changed row when a restart is not possible.
A response has one snapshot, so those candidates are `FETCH_FAILED` in every partition that reads their rows.

**Tests.** `ReuseScenarioTest.stalledShardFailsOnlyItsOwnCandidates...`. They passed without the fix at first: with the simulation's round trip of 1 ms, the restart just fits. With 5 ms, they fail.

**The reproduction script** shares its cores between 6 store nodes, 2 roots and the leaves. With this fix alone, it lost 4 of 3,891 on 4 cores, all within 60 ms of the moment at which the paused nodes resumed and took the cores,
and 16 on a busy machine. With the [compiler options](k82-first-requests.md) too, it lost none of 3,897 on 4 cores. A fetch that times out leaves 35 ms, so a stall of the root or leaf of that length still costs the partition.

**Cost.** A second fetch that times out is not tried again in the same request, although it now waits longer.

**Later runs** on 4 cores of a busy host lost 2 of 3,902 and 0 of 3,903. A run on 2 cores lost 12.
