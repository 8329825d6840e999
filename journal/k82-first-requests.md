# A ready root lost its first requests

**Found by** an independent tester (a model) of the whole cluster, from record 16: 18 of 3,630 responses were incomplete after four starts on a busy machine.

**Making it repeat.** On four idle cores only 2 or 3 were lost, but the first requests after each start took 60 to 150 ms, against about 5 ms later. So their latency is the better measure.

**Cause.** The JVM's log showed about 60 deoptimizations in the first 100 ms of traffic, and almost no class loading. The warm-up has its own catalog, local leaves and no change feed.
C2 leaves out the branches that it did not take, so the first real request sent the cache, the projection and the encoders back to the interpreter.

**Fix.** A root's C2 now compiles every branch (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). A more realistic warm-up would miss some other branch.
Rehearsing on the real leaves would put synthetic requests into the metrics and the canary verdicts. [root-cache.md](root-cache.md) saw no gain from the first option alone, in one run.

| The tester's script, on four cores | Lost, of about 3,620 per run | First request after a restart, ms |
| --- | --- | --- |
| Before | 2, 3, 2 | 62 to 149 |
| After | 0, 0 | 49 to 69 |

**Test.** `JvmOptionsTest.rootKeepsCompiledCodeAtABranchThatItsWarmUpDidNotTake`, which also shows the deoptimization without the options.

**Cost.** A root's CPU time per request rose from 3.9 to 4.0 ms with row reuse, and from 5.1 to 5.9 ms with plain frames: one run each, with 6 partitions on a busy machine.

**What remains.** The first requests are still slow, since the cache is empty and the leaves and the store of a new cluster are cold too: one took 117 ms. The main job's warm-up was not measured again.

**Later runs** on 4 cores of a busy host lost 0, 9, 0 and 5 of about 3,630, so two of four reported the bug. All but one of those losses were in the new cluster. In the run that recorded their times, they were the
requests of its first 50 ms, which waited up to 88 ms for a worker, 54 ms for the store and 57 ms for a leaf. That is not fixed. A run on 2 cores lost 89.
