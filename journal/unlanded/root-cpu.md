# A root's CPU time with row reuse

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [root-cpu.md](../root-cpu.md).

## Stages

| Stage | What its roofline counts | Roofline, µs | Measured, µs | Designs tried |
| --- | --- | ---: | ---: | --- |
| 40 sends, in the kernel | 40 wake-ups, 1 MB copied, 40 passes through TCP of 5 µs | 900 | 1,220 | [Packed workers and batches](../leaf-messages.md) |
| 40 receives, and the worker's sleep | 40 calls of 3 µs, 10 sleeps of 5 µs | 170 | 350 | The same; [a poll per millisecond, io_uring](leaf-messages.md#system-calls-wake-ups-and-netty) |
| Netty's writes and reads | 80 messages of 0.5 µs | 40 | 270; now about a third less | [Direct writes, one read buffer per thread](leaf-messages.md#system-calls-wake-ups-and-netty) |
| Planning frames | 900 directory lookups of 3 lines, a digest of 14 kB, 14 copies of 18 kB | 70 | 700 | Reused scratch memory, interned names, a transposed bit matrix; [byte planes, measured samples](root-cpu.md#redesigns-of-the-fan-out) |
| Building frames | 1 MB copied and checksummed, 300 rows of 0.15 µs | 150 | 440; now 20-30% less | Prefetching each row; [one buffer for all frames, shared columns, prefetching all rows](root-cpu.md#redesigns-of-the-fan-out) |
| Cache reports | 1,500 changes | 20 | 160 | Branch-free lookups, batches; [one array, a rate limit](root-cpu.md#cache-reports-at-10-million-posts) |
| Decoding and recording answers | 144 kB copied and tested | 30 | 220 | A cheaper test for finite scores; [scores copied once, recording in one pass](root-cpu.md#redesigns-of-the-fan-out) |
| Cache lookup | 900 lookups of 2 lines, and the row filter | 30 | 340 | A batched filter; [no entry objects](root-cpu.md#redesigns-of-the-fan-out) |
| Store client | 2 wake-ups, 100 kB copied twice | 60 | 430 | [Batched insertion, fetching on the request's event loop](store-client.md#cpu-time) |
| Client API | 3 wake-ups, 200 kB copied twice | 100 | 800 | Earlier compilation; [no generated stubs](../client-api.md); [Netty's HTTP/2 codec, the workers' event loops](client-api.md#redesigns-for-the-4-ms-goal) |
| Other: queued steps, connection maintenance, JIT, GC, metrics | | | 440 | [Skipping steady partitions](root-cpu.md#redesigns-of-the-fan-out) |
| **Total** | | **1,570** | **5,370** | |

Only the sends are within twice their roofline. The rest is flat: no Java method takes more than 141 µs, and only two take more than 75. Each request moves about
2 MB through a core with 1 MB of L2 cache, so its objects, tables and code are probably cold at every use.

## Redesigns of the fan-out

An old and a new root served one cluster side by side, at about 32 requests per second each, and both were profiled for the same 40 s. The cluster had the main job's
requests, 100,000 posts and 80 leaves in one JVM, on 4 cores of a busy machine. So the figures are higher than those above, and only pairs can be
compared. Two equal roots differed by up to about 10% per stage. Each pair is one run, in µs per request. *Evicting* means leaf caches of 16 MB, which overloaded the cores.

| Stage | Design | Old | New | Kept |
| --- | --- | ---: | ---: | --- |
| Planning | A byte per row and 8 mirrors, so that a mirror reads 8 rows per instruction. `findUnknownRows`: | 155 | 154 | no |
| | Measuring the 8 sampled rows without trimming them, evicting. With the trimming that only moves: | 484 | 383 | no: 0.4% of that run, for a second parser of rows |
| Building | **Each frame overwrites the previous frame's buffer,** and keeps its signature's columns | 283 | 194 | without the columns, which are a copy within the L1 cache |
| | ... as it was kept, against commit 729a25e9, with leaves still warming up and overloaded cores | 674 | 534 | yes |
| | A signature's columns in one shared buffer, with combined checksums (JMH) | 64 ± 15 | 53 ± 16 | no: each send would also have three parts |
| | Touching both ends of all inline rows before trimming any, evicting | 5,368 | 5,314 | no |
| Reports | A branch-free search of one bucket, evicting | 167 | 350 | no |
| Answers | Scores copied once, from the read buffer into the response (JMH) | 51 ± 17 | 22 ± 6 | no: ranking, JSON, canaries and the feature log read arrays |
| | The metrics of all answers in one pass at the end | 301 | 296 | no |
| Cache lookup | No `CacheEntry` for a current row, and one check per shape | 350 | 339 | no |
| Other | Maintaining a steady partition's connections every 500 ms instead of 50 | 270 | 145 | no: it saves 2 ms per second and worker, and delays status and replacements |

`bin/microbench RootCopyBenchmark` has the two JMH pairs.

A fan-out in flat arrays was not built. The classes that it would replace (`FanOut`, `PartitionCall`, `Attempt`, `FrameSender`, `PendingRequests`, `ByteBudget`
and their records) take 174 of 8,500 µs themselves, so it could save 2% at most.

The wrong guess behind most of these was that instructions, copies and allocation are the cost. The byte planes do a third of the work in the same time, and the cost of
`CacheEntry` moved to the next method. The time goes to the first touch of each cache line after the worker has slept, and only the reused buffer touches fewer lines.

## Cache reports at 10 million posts

In a cold start or a rollout [every answer is full](../row-reuse-designs.md#the-target), which makes 164,000 changes per request. `bin/microbench --main reuse.DirectoryMeasurement`
applies such reports to a directory of 512 MB. These runs had a root's JVM options, on a busy machine where one overlapped cache miss took 8 to 31 ns.

| Design | ns per change | Kept |
| --- | ---: | --- |
| Keys and words in two arrays, batches of 512, two searches per change | 93-128 | |
| One array, batches of 128, one search | 71-96 | yes |
| ... with a branch-free search | 65-83 | not by itself; see above |
| ... and without atomic updates | 57-81 | no: within the noise, and races would lose bits |
| **Today:** two buckets per row, so three cache misses | 99-144 | yes |

The wrong guess here was that an overflowing bucket only loses its rarest row. Each leaf's journal inserts that row again, which clears the other leaves' bits. On
24 roots that kept frames at 1.3 MB, so the second bucket is worth what it costs.

No layout made a change several times cheaper, so the rate is limited instead. These are MB sent + received per request after a cold start, by `ReuseDesignSimulation --designs JOURNAL_WITH_HISTORY`:

| Limit | Changes per request, 0-10 s | 0-10 s | 10-60 s | 60-240 s | 240-300 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| 4,096 per answer, as before | 164,000 | 3.83 + 1.46 | 1.70 + 0.87 | 1.16 + 0.24 | 1.10 + 0.17 |
| 1,024 per answer | 43,000 | 4.78 + 0.49 | 2.89 + 0.47 | 1.52 + 0.40 | 1.11 + 0.17 |
| 512 per answer | 25,000 | 4.86 + 0.35 | 3.22 + 0.32 | 2.02 + 0.31 | 1.49 + 0.31 |
| **Chosen:** 3 million per second and worker, here 4 workers | 89,000 | 4.28 + 0.86 | 2.30 + 0.79 | 1.20 + 0.30 | 1.11 + 0.17 |

Every limit costs sent bytes. A limit per answer would also slow down a root that has only one new mirror, or idle cores. The rate needs no change of the
protocol: a mirror whose turn has not come asks for no changes.

A rollout of every model needs 240 mirrors, and there were 192. There are now 320, in the same memory, so the tables hold 18% fewer rows. A released bit used to
wait for up to two sweeps of 3,600 requests. The sweep is now circular, and takes 190 requests while fewer than 20 bits are free.

## All changes since 729a25e

`bin/trimfan bench run workloads/wanderpost.json --rate 700 --row-reuse on --warmup 45s --time-scale 0.5` on new clusters, in the order of the rows, on an otherwise idle
32-vCPU machine. The first run had a [contended host](plain-frames.md#cold-starts-with-load-shedding). The third run of 5468972 was not started, because the comparison had reached its time limit.
No run had a wrong score or a stale row, or a refusal after the warm-up.

| Commit | Complete, % of 21,183 | p50, p99, ms | Roots' CPU, ms | Leaves' | Store's | Sent, MB | One exchange, % | Store rows per candidate |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 729a25e | 99.858 | 13.4, 72 | 6.93 | 20.05 | 1.98 | 0.931 | 99.937 | 0.151 |
| 5468972 | 100 | 10.1, 32 | 6.16 | 18.60 | 1.66 | 0.879 | 99.997 | 0.143 |
| 729a25e | 100 | 10.3, 31 | 6.17 | 18.78 | 1.66 | 0.925 | 99.948 | 0.148 |
| 5468972 | 100 | 10.2, 34 | 6.16 | 18.86 | 1.71 | 0.875 | 99.997 | 0.141 |
| 729a25e | 100 | 11.0, 35 | 6.47 | 19.48 | 1.74 | 0.928 | 99.942 | 0.148 |

**These runs show no gain in CPU time.** The old commit's time follows the host's contention, and its quietest run equals the new commit's. The new commit sends 5% fewer bytes,
reads 4 to 5% fewer rows, and needs a second exchange for 0.003% of its frames instead of 0.06%.
