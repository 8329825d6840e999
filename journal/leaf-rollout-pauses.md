# A leaf's pauses during rollouts

## Problem

At [the full size](full-size.md), `leaf` was the cause of 64,538 incomplete requests, most of them in the seconds of rollouts. A request needs all 40 partitions, and a partition's replicas see a registry change, or finish
a paced load, at the same time. So one pause that they share loses every request. The stalls at seconds 36, 51 and 55 match the switches of three large models, not their loads.

## Method

One real leaf with 3 threads on 3 cores served the main job's largest tree model from 3 million rows (1.5 GB), with a real registry and publisher. A throwaway client on another core kept 180 connections, as 60 roots would, forwarded each
registry change on all of them, and sent 6,000 resident frames per second in batches of 1 to 5. That kept the threads 33 to 42% busy. It ran a canary of 30 added features, its rollback, a second canary and a promotion, and then three times the rate for 0.5 s.

The machine's other cores were overloaded, a frame's CPU time moved between 160 and 235 µs, and there was no real link. So single runs differ by a factor of 3, and each cause was identified from `perf` samples per 40 ms and the compiler's log, not from latency.

## Results

The slowest frame in ms, from 0.1 s before each event to 0.6 s after it. The quiet seconds before had 4 to 18. Each row is one run, and its shared encodings are a prototype of those that were kept.

| Build | First canary command | Its switch | Rollback | Second command | Its switch | Promotion | Frames over 30 ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before (2739ac7e) | 91 | 36 | 31 | 21 | 29 | 15 | 214 |
| Only the compilers at niceness 5 | 46 | 26 | 21 | 21 | 17 | 13 | 82 |
| Only the compilers in `SCHED_IDLE` | 14 | 18 | 9 | 23 | 33 | 5 | 20 |
| Only [shared encodings](rollout-stalls.md), with the profiler, on a slower machine | 52 | 102 | 20 | 59 | 68 | 16 | 851 |
| Shared encodings and niceness 5 | 21 | 16 | 11 | 12 | 20 | 13 | 0 |
| ... niceness 10 instead | 32 | 24 | 13 | 30 | 15 | 8 | 9 |
| ... and no C2 for Jackson, streams and the importer | 30 | 35 | 5 | 14 | 16 | 8 | 17 |
| Niceness 5, and readers built in advance | 13 | **62** | 7 | 31 | 8 | 7 | 169 |
| ... and separate compilations | 27 | **106** | 8 | 9 | 9 | 12 | 470 |
| ... and no branch on a new tag | 15 | 13 | 10 | 12 | 8 | 21 | 0 |

Then the old and the new build ran alternately, while the machine grew busier:

| Build | First canary command | Its switch | Rollback | Second command | Its switch | Promotion | Frames over 30 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 40, 76, 119 | 28, 46, 180 | 24, 27, 36 | 60, 169, 107 | 32, 37, 33 | 8, 12, 14 | 174, 833, 2,109 |
| After | 23, 39, 57 | 9, 61, 15 | 7, 8, 12 | 13, 11, 62 | 15, 17, 16 | 5, 6, 19 | 0, 135, 356 |

The first new run also had 526 such frames outside these windows, while its threads waited for their cores. That and the switch of 61 ms had no deoptimization of a loop and no long collection, and were not traced further.

## Causes

| Cause | Evidence | Fix |
| --- | --- | --- |
| A switch announced 148 kB on every connection. | 53 MB on 360 connections, or 210 ms of a link of 250 MB/s. Loopback hides it. | [Compressed signatures](rollout-stalls.md) |
| A registry change was parsed and written once per connection. | A promotion that loaded nothing kept C2 busy for 0.05 to 0.3 s, with Jackson. | [One conversion](rollout-stalls.md): under 0.03 s |
| C2 took half of a serving thread's core. | The serving threads did no more work at an event, but waited. An import still causes about 0.4 s of compilation. | The compilers have the loader's lower priority after the warm-up. |
| Each thread built a version's readers in its first frame. | 6 to 13 ms, on all threads at once | The loader builds them while the table loads. |
| A table with a new slot size deoptimized the loop that loads rows. | 9 of 121 leaves of a quarter, during 14 rollouts. The smallest model did it at its first real frame. | The warm-up takes all eight line counts. That model then had no such trap. |
| A table's first new tag deoptimized the loop over the headers. | 122 of 256 samples of the serving threads in 120 ms, which scored almost nothing | One branch serves unknown and unusable tags. |
| Contended counters and a backlog of buffers discarded the request path. | C2 took 0.4 to 0.7 s (median 0.48) at the first traffic, and up to 0.11 s in the first overload. | They are not inlined: 0.2 to 0.7 s (median 0.29), and at most 0.01 s in six of seven runs. |

**Only a loop over a `MemorySegment` matters.** Outside C2 it is about 50 times slower, for the 100 ms until it is compiled again. The other 40 to 50 traps of a first canary are in Jackson, in streams and in
methods that run once per frame, and cost nothing visible. `-XX:+LogCompilation` lists no untaken branch in a linear model's kernels, apart from other link functions.

No test counts deoptimizations. `ResidentVersionsTest` and `RowTableTest` cover the prepared readers, and `CompilerThreadsTest` the priority.

## What failed, and wrong guesses

- **I expected the 23 to 35 traps to be the cause.** One promotion had a frame of 179 ms and no trap.
- **The root's trap limits** (`PerMethodTrapLimit=0`) make the vector kernels allocate for good. The warm-up timed out, and the leaf rejected two thirds of its frames as expired.
- **Building the readers early made the first switch worse,** because they had not yet seen the table's tags. That exposed the second loop's trap, which a narrowed table could also reach.
- **`SCHED_IDLE`** cannot be undone without a privilege. On a machine with other busy processes it would starve a new kind of model's kernels, and a preempted compiler delays safepoints. That was not measured.
- **Freeing a table of 376 MB, page faults and the paced load** showed no pause here, and a leaf was back under 15 ms within 0.2 s of its overload in most runs. Freeing a table of several GB was not measured.

A young collection during an import still stops a leaf for 4 to 10 ms. On a quarter, 121 leaves had 6 safepoints of over 25 ms during rollouts and faults.

## Readiness

These phases are from the logs of three leaves of the second full-size cluster.

| Phase | s | Overlap |
| --- | ---: | --- |
| Waiting for the pool's first assignment | 4 | |
| Fetching and importing the model | 1 | |
| Warm-up | 8 | Within the load |
| Loading 2.5 to 5 GB | 25 to 46 | |
| Waiting for roots | 10 | Now none |

A root that uses other replicas never connects, so the wait always ran into its timeout. Now a root counts as such if it has not connected 10 s after the leaf registered, which the load outlasts. **The gain of 10 s is not measured on a cluster.**

Tables load at 100 to 110 MB/s, while the stream's thread is at most half busy. On a quarter, all leaves of four tables took 61 to 119 s, so the last leaves wait for [their source](table-distribution.md).

## CPU time per frame

Nothing was gained here. In flight recordings of four leaves on separate machines, waiting for rows was 25 to 40% of the serving threads' Java samples, and reading their headers another 5 to 10%. [That is at its limit](leaf-process.md#rows) while
popular rows are spread over the table and Java has no prefetch instruction. No other method had over 17%. Ordinals in the order of popularity would save TLB misses, and were not built.

The target was half of the time of 6331c605, on a busy leaf with 10 million posts. That needs more than 5 cores, so a smaller case ran: `wanderpost.json` cut to its first four models, one leaf each, a million posts, no rollouts and 400 requests/s, with
`bench run --row-reuse on --feature-store sqlite`. The builds ran alternately, for 25 s after a warm-up of 40 s. All responses were complete within 500 ms, and no score was wrong.

| A leaf's process | µs per frame |
| --- | --- |
| 6331c605 | 365, 368, 365 |
| With these changes | 239, 241, 253 |

**The ratio is 0.66, which misses the target.** At this rate most frames wake a thread with cold caches, and the stream's cost is spread over few frames. The kernels alone take [0.48](resident-tables.md) with 10 million rows.
