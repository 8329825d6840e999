# A ready root lost its first requests

**Found by** an independent test of the whole cluster, from record 16: 18 of 3,630 responses were incomplete after four starts on a busy machine.

**Making it repeat.** On four idle cores only 2 or 3 were lost, but the first requests after each start took 60 to 150 ms, against about 5 ms later. So their latency is the better measure.

**Cause.** The JVM's log showed about 60 deoptimizations in the first 100 ms of traffic, and almost no class loading. The warm-up has its own catalog, local leaves and no change feed.
C2 leaves out the branches that it did not take, so the first real request sent the cache, the projection and the encoders back to the interpreter.

**Fix.** A root's C2 now compiles every branch (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). A more realistic warm-up would miss some other branch.
Rehearsing on the real leaves would put synthetic requests into the metrics and the canary verdicts. [root-cache.md](../root-cache.md) saw no gain from the first option alone, in one run.

| The reproduction script, on four cores | Lost, of about 3,620 per run | First request after a restart, ms |
| --- | --- | --- |
| Before | 2, 3, 2 | 62 to 149 |
| After | 0, 0 | 49 to 69 |

**Test.** `JvmOptionsTest.rootKeepsCompiledCodeAtABranchThatItsWarmUpDidNotTake`, which also shows the deoptimization without the options.

**Cost.** A root's CPU time per request rose from 3.9 to 4.0 ms with row reuse, and from 5.1 to 5.9 ms with plain frames: one run each, with 6 partitions on a busy machine.

**What remains.** The first requests are still slow, since the cache is empty and the leaves and the store of a new cluster are cold too: one took 117 ms. The main job's warm-up was not measured again.

**Later runs** on 4 cores of a busy host lost 0, 9, 0 and 5 of about 3,630, so two of four reported the bug. All but one of those losses were in the new cluster. In the run that recorded their times, they were the
requests of its first 50 ms, which waited up to 88 ms for a worker, 54 ms for the store and 57 ms for a leaf. A run on 2 cores lost 89.

## A new cluster

On 4 otherwise idle cores, every new cluster lost 5 to 11 requests. CPU time per thread showed the root's API thread as the busiest besides C2, and requests waited up to 88 ms before it had read them.
Only every 16th call of the warm-up was JSON, always with one query, so that code and the set-up of connections were still interpreted. A lone first request took 44 ms, and the next ones 12 to 22 ms.

| Warm-up through the API | Lost in the first 2 s, per run | API thread's CPU ms at the start | Warm-up's CPU s |
| --- | --- | --- | --- |
| 400 calls, a 16th of them JSON | 11, 8, 5, 6 | 134 to 180 | 23 to 29 |
| **Chosen:** 800 calls, half of them JSON, with every query | 0, 0, 1, 0 | 102 to 130 | 27 to 32 |
| 2,500 such calls, and four times the share of store reads | 0, 0, 0 | 71 to 93 | 43 to 48 |

The reproduction script then held in four of four runs, with 0, 0, 3 and 0 of about 3,610 lost. The longest warm-up leaves more margin, but would nearly double every root's start.

**Test.** `ApiWarmUpTest.sendsEveryQueryOverBothProtocolsEquallyOften`, which failed before.

**Cost.** About 4 CPU seconds per start. The warm-up's limit rose from 35 to 45 CPU seconds. The first requests still take up to 100 ms, so a host with fewer free cores can still lose some. gRPC clients were not measured.
