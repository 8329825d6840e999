# The tests on two cores

`bin/test` of commit bc27953 ran on 2 cores of a machine whose other cores were saturated. It took 65 minutes, and 5 of 2,402 tests failed.

| Failure | Cause | Fix |
| --- | --- | --- |
| `CanaryCommandsTest`, twice: 8 and 22 canary requests in 60 s | With 2 cores, the common pool has one thread. The test's command blocked it, and the JDK's HTTP client completes requests there. | The command has its own thread. |
| `RowReuseTest`, and `BenchCommandsTest` twice: 2 to 29% refused | The tests turned the warm-up off. In the first, cold nodes needed 53 ms of CPU time per request at 40 per second, so the overload was real. | The default warm-up, with the same workloads and assertions. |

Warming only the roots was not enough for `RowReuseTest`. The cold leaves stalled, and one run had 364 failovers and sent 56 kB per request. With both warm,
a run had none, sent 8.5 kB, and had a p99 of 86 ms instead of 4.8 s. The test takes twice as long.
On 2 cores, the leaf that it kills may no longer return before the traffic ends. `ReuseScheduleTest` also covers that case.

A later commit failed `CompiledModelTest`: the warm-up of the word scorer for trees reached its timeout of 30 s. The first guess, that C2 boxed
the vectors of its large kernel, was wrong. A lambda in `locateInputs` was allocated unless escape analysis removed it. Without the test, 5 of 6
warm-ups on 2 cores had not ended after 8 s. With a plain loop, all 6 ended within 0.8 s.
