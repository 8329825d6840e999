# Row reuse in real processes

row-reuse-codec.md has the codec, the cache and the simulated hit rates. This entry has what running clusters showed. The
machine is a 32-vCPU AMD EPYC virtual machine with JDK 25.

[Protocol version 2](#protocol-version-2) is the current design. The sections before it describe version 1, whose
`microbench/row-reuse` scripts are in commit 252ab9c.

## The first version cost too much

Three quiet runs of `workloads/wanderpost.json` at 400 requests per second, commit 0fee2cf:

| Per request | `--row-reuse on` | Plain |
| --- | --- | --- |
| Sent, of 9.6 to 9.7 MB required | 2.27 to 2.31 MB | |
| CPU of the leaves | 52 to 57 ms | 13.6 to 14.9 ms |
| CPU of the roots | 13.2 to 14.3 ms | 11.2 to 12.9 ms |
| p50 | 27 to 44 ms | 14 to 16 ms |

Only 80 to 90% of the responses were complete, and p99 fell steadily over the minute. The microbenchmark predicted 0.35 ms
more per frame, and the cluster paid 1 ms.

async-profiler, on 7 of the 80 leaves at the same rate per leaf, showed two causes:

- **Compilation.** Each leaf spent 4 CPU seconds in C2 after traffic began, nearly as much as on serving. Leaves bound to
  loopback skipped the reuse warm-up, and C2 compiled the same loops into several callers, two to four times each.
- **Cache and TLB misses.** A third of the serving time went to the first loads of index slots and rows.

First-touch page faults, the other suspect, were 1 to 3%.

| Change | Before | After |
| --- | --- | --- |
| Every leaf's warm-up sends queries and reuse frames through a session; `dontinline` for the loops. C2 time per leaf in traffic: | 4.1 s | 1.4 to 1.6 s |
| Prefetch one line of 64 entries at a time, without a branch. Query and decoding, paired median: | 507 µs | 455 µs |
| `madvise(MADV_HUGEPAGE)` for the cache. The same measure: | 455 µs | 393 µs |
| All three in the 7-leaf cluster, one run each. Leaf CPU per frame: | 1.27 ms | 0.72 ms |
| ... p50 / p99: | 12.1 / 53 ms | 6.3 / 21 ms |

Plain frames cost 0.31 ms in that cluster, at 6.4 / 20 ms, and as much C2 time. The load from other jobs varied between these
runs, and the plain one had a newer root cache.

## Compilation after readiness

The full job still completed only 99.59%, with C2 busy in 80 leaves. `-XX:+LogCompilation` on 4 leaves at 150 requests per
second showed three causes:

- The warm-up decoded 1,000 payloads, so methods that run once per frame stayed below C2's threshold of 5,000 calls.
- Its buffers had stopped growing before profiling began. The first real frame grew them, which deoptimized the loops.
- After 20 s, a query hash collided with a cached row. Leaves of all partitions get the same query, so they deoptimized the
  lookup, the decoder and the session in the same instant. The first dropped insertion, when the caches filled, did the same.

The warm-up now decodes 9,600 payloads without a socket, in 24 rounds with a new cache and decoder each. Its requests include
a collision and a fully referenced cache. One run each, on a machine that was busier during the first:

| | Before | After |
| --- | --- | --- |
| C2 compilations in one leaf during traffic, and their elapsed time | 179, 3.7 s | 96, 1.1 s |
| C2 in four leaves during the first 15 s | 0.35 cores | 0.19 cores |

Three alternating runs of `microbench/row-reuse/run-workload` on loopback, measured from second 25 to second 45:

| | Commit 25a080f | Commit 73292d6 |
| --- | --- | --- |
| Leaf CPU per frame, ms | 1.08, 0.96, 1.10 | 0.86, 1.02, 0.88 |
| p99.9, ms | 73, 29, 43 | 26, 34, 31 |

**Skipping the warm-up.** A leaf cannot know what its roots will do, so it takes their `--row-reuse` setting. Skipping it for
every leaf on loopback had been wrong for `--row-reuse on`. Simply leaving the step out was wrong too: it also warmed the
socket path, and on a busy machine the later warm-up, which had wall-clock limits, did not make up for it. Such leaves exchanged plain frames instead,
until warm-ups were [limited by CPU time](process-start-up.md#limiting-warm-ups).
Leaf CPU per plain request, with 14 leaves on four cores:

| Warm-up at start-up | Reuse | None | Plain frames |
| --- | --- | --- | --- |
| ms | 5.5 | 9.0, 8.0 | 4.8 |

## Kernel changes

Paired medians in µs, from builds called alternately in one JVM. Compare within a row only.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Load a block's row sizes before prefetching its rows | Root transposition, G1, two runs | 901, 1,141 | 830, 1,124 | yes |
| Load four rows per loop iteration | Root | 1,219 | 1,268 | no |
| Split the sparse gather into two loops | Root | 1,219 | 1,235 | no |
| 256-bit vectors | Root | 1,219 | 1,224 | no |
| A column stride of whole cache lines | Root | 1,219 | 1,238 | no |
| No zeroing of the matrix | Root | 1,124 | 1,204 | no |
| Blocks of 16 rows | Root | 1,124 | 1,143 | no |
| Two swap rounds per pass | Root; leaf | 1,124; 393 | 1,085; 412 | no |
| Prefetch 16 or 1,024 entries at a time | Leaf | 393 | 404, 403 | no |
| Prefetch three lines per iteration | Leaf | 393 | 378 | no |

row-layout-and-transposition.md continues with the root. A second round on the leaf, with Zipf traffic and 30 MB written between
calls, gained nothing measurable:

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| The root's new transposition kernels | Query and decoding | 422 | 418 | yes, they are shared |
| Pass cached rows through one buffer of 64 rows | The same; models that read 23% and 35% | 418, 600 | 423, 578 | yes |
| Prefetch only each entry's first line | The same | 413 | 435 | no |
| Then exactly the entry's other lines | The same | 413 | 420 | no |
| Seven loads per entry and iteration | The same, two runs | 515, 409 | 542, 427 | no |
| ... after a pass over the first lines | The same | 515, 409 | 505, 404 | no |
| Two lines per iteration | The same | 515, 409 | 526, 412 | no |

The small buffer stays because it saves 250 KB of cold memory per frame: in a live leaf, copying rows into tiles fell from 8.8%
to 2.2% of the profile. What remains is spread evenly. Of 413 µs, the query took 36, the payload's index lookups 28, loading
and copying entries 114, insertion and validation 25, transposition 155, and writing the payload 26.

## Design A against design B

- **A** skips the query. The root records which rows each leaf has scored for it, and expires a row once it has sent that
  leaf its share of the leaf's cache. `microbench/row-reuse/design-a.patch` implements it, and `build-designs` beside it
  builds both designs from one pinned commit. The dictionary is per root, not per connection, so that lanes do not divide
  the memory. It is a prototype, with one lock and a fixed size.
- **B** asks the leaf first, and is what trimfan runs.

An earlier `microbench/row-reuse/workload.json` had 2 roots and 4 leaves on six cores, with 250,000 candidates at 120 requests per
second, for 13 s after a warm-up of 12 s. The limited link carries 600 Mbit/s of the required 1,030, and delays each answer by
1 to 2 ms. Cells list three alternating runs of commit f9c64e1.

| Link | Design | Sent / required | Root CPU, ms | Leaf CPU, ms | p50, ms | p99, ms | Complete, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Loopback | Plain | 1.000 | 6.9, 8.2, 9.2 | 1.5, 1.6, 1.9 | 5.5, 6.1, 6.7 | 14, 14, 20 | 100 |
| | A | 0.195, 0.197, 0.198 | 14.4, 12.7, 13.8 | 5.3, 4.9, 4.8 | 12.3, 10.3, 10.8 | 52, 59, 58 | 100 |
| | B | 0.164, 0.165, 0.165 | 9.1, 11.6, 11.4 | 4.3, 4.7, 4.9 | 7.3, 9.0, 9.6 | 28, 58, 56 | 100 |
| Limited | Plain, one run | | | | 107 | 111 | 0 |
| | A | 0.223, 0.192, 0.194 | 15.1, 11.8, 13.5 | 6.2, 4.6, 4.6 | 44.7, 11.4, 12.7 | 172, 48, 59 | 91.1, 100, 100 |
| | B | 0.168, 0.167, 0.164 | 11.7, 13.3, 11.2 | 4.8, 5.4, 4.6 | 12.1, 14.6, 11.8 | 62, 65, 69 | 100, 99.8, 99.9 |

Other jobs kept the load average between 14 and 98, and runs this short include compilation, so CPU and latency are inflated
and noisy. A first attempt with 7 leaves at 200 requests per second was overloaded with either design: A completed 22% and
B 50%.

Both designs also had a bug in those runs. Cached rows had just become views of 4 MB slabs, and the trimmer reserved the rest
of the slab for each payload, which took 40% of a lane's time. After the fix, in 42b6771, one run each at a load average of
50 to 100:

| Link | Design | Sent / required | Root CPU, ms | Leaf CPU, ms | p50, ms | p99, ms | Complete, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Loopback | Plain | 1.000 | 7.9 | 2.2 | 8.4 | 22 | 100 |
| | A | 0.183 | 7.9 | 4.1 | 6.7 | 18 | 100 |
| | B | 0.157 | 6.4 | 4.0 | 8.0 | 21 | 100 |
| Limited | A | 0.185 | 6.6 | 4.0 | 7.1 | 20 | 100 |
| | B | 0.157 | 6.4 | 4.3 | 10.7 | 45 | 100 |

On separate machines, the main job ran with 4 roots, each with a link limited to 1 Gbit/s, and 80 leaves on 40 virtual
machines. The round trip was 2 ms or more, and the deadline 500 ms. One run each:

| | Plain | A | B |
| --- | --- | --- | --- |
| Most complete responses per second | 48 | 75 | 225 |
| Sent / required, from cold caches | 1.0 | 0.51 over 6,200 requests | 0.27 over 14,000 requests |
| Sent / required, warm | 1.0 | not measured | 0.20 |
| Incomplete at 120 requests per second | | 587 of 1,472 | 0 of 1,445 |
| CPU per request, root and leaves, with idle work | 36 and 43 ms | 29 and 49 ms | 12 and 42 ms |

This overstates B's lead. A ran on commit 25a080f with a share of 48 MiB and a warm-up of 8 s. B ran on 65df114, which has better
admission control on a saturated link, and its caches had seen 26,000 requests.

**B stays,** although on one machine A's median is 1 to 4 ms lower. A sends 17% more, because each root sends every row and revision itself,
and that grows with the number of roots: 0.67x against 0.28x in the simulation of 150. A would suit a few roots on a link
with a long delay.

**`auto` is the default:** plain frames halve the leaves' CPU on loopback, and only reuse works on the limited link.

## Keeping the byte bound

A leaf may receive at most 1.1 times its required bytes, and keys add up to 27 bytes per row that is not cached.

- A connection first got one free trial of reuse. With tiny rows that broke the bound in the simulation. Trials are now paid
  for in advance, and skipped when the keys exceed a third of the payload.
- A reuse frame that missed a row was first followed by a second reuse frame. It is now followed by a plain one.
- The simulation's 200 ms byte window after a rollback cannot average out a trial, so it uses small requests only. Two
  scenario tests cover the bound with a thrashing cache, and every 43rd schedule adds a 30 s window with large requests.

`bench run --row-reuse on` with the main job's features, 1 root and 2 leaves, one run each:

| Traffic | Worst leaf's bytes / required |
| --- | --- |
| 900 of 1 million candidates, uniform | 1.019 |
| 100 of 20,000 candidates, uniform, with 20,000 updates per second requested | 1.023 |
| 1 to 64 of 200,000 candidates, Zipf | 0.820 |

## Failures were charged twice

On two overloaded cores, `RowReuseTest` sent 0.67 of the required bytes, against its bound of 0.6. During a backlog, many transfers are
recorded before their answers arrive. The cap discarded their savings, and each that then failed was still charged a whole frame, which
takes 50 plain frames to repay. A failure now takes back only the credit that it received, plus its own bytes.

Eight simultaneous runs on two cores each sent 47, 37, 37 and 49 kB per request before, and 26, 29, 44 and 36 kB after, of 59 kB required.
In their last second they sent 12 to 29 kB before, and 10 to 12 kB after. With backlogs of 7 s or more, two runs still exceeded the bound.

## Protocol version 2

Version 1 took two exchanges per leaf, and sent 21 bytes of keys for every row. Version 2 changes four things:

| Change | Gain by itself |
| --- | --- |
| The root mirrors each leaf's cache from a journal in the answers. See [row-reuse-designs.md](row-reuse-designs.md). | One exchange for 99.9% of the frames. |
| A cached row is named by a 5-byte hash, and one truncated SHA-256 digest of all IDs and revisions proves the rows exact. | With the mirror, 1.55 to 1.01 MB in simulation. |
| The leaf converts a row once, when it caches it. See [row-reuse-codec.md](row-reuse-codec.md#the-leafs-row-layout). | Decoding 299 to 176 µs. |
| The root fetches only the revision of a row that every chosen leaf holds. See [change-feed.md](change-feed.md). | 0.19 to 0.01 rows read per candidate in simulation, once leaves hold every post. |

Hedges and the keys of rows that do not recur are paid from one `ByteBudget` per leaf, which replaces the trials and credits above.

### One machine

The main job at 400 requests per second on 32 vCPUs, alternating 252ab9c and a build before 8cff1ef that had batches on, which
[add latency](leaf-messages.md). A run has 24,000 requests from a cold start, and a plain run 7,200. The host was contended in round 1.

| | Round | Complete | MB sent | Leaves' CPU, ms | Roots' CPU, ms | p50 / p99, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Version 1 | 1 | 54.6% | 2.42 | 63.5 | 15.9 | 39.9 / 71 |
| | 2 | 100% | 1.99 | 36.7 | 7.4 | 12.9 / 31 |
| | 3 | 100% | 1.99 | 36.1 | 7.3 | 12.6 / 30 |
| Version 2 | 1 | 88.0% | 1.52 | 33.8 | 8.6 | 29.5 / 87 |
| | 2 | 99.996% | 1.32 | 23.6 | 5.5 | 15.6 / 45 |
| | 3 | 100% | 1.34 | 23.2 | 5.5 | 15.1 / 46 |
| Plain frames | 1 | 100% | 9.89 | 12.3 | 7.7 | 8.8 / 18 |
| | 2 | 100% | 9.89 | 12.3 | 7.7 | 8.6 / 18 |
| | 3 | 100% | 9.89 | 12.7 | 8.1 | 9.1 / 20 |

**Reuse still costs a leaf 1.9 times as much as plain frames; the goal was 1.3.** The roots' goal of 4 ms is missed too.

### The default on one machine

For a while `auto` meant reuse on loopback too, so that the cheap benchmark would measure what deployments run. `bench goodput` then gave
498, 677 and 677 requests per second on a build like 62a8d98, against 514, 503 and 473 for the stock design: **1.35 times, where the goal was 3.**
The searches took 378, 290 and 251 s. Probes at 707 failed in all three, but they came early, on cold caches. Release 0.1 reached 1,127 to
1,280 with plain frames, so `auto` is plain on the root's own machine again. That gave 1,053, 1,053 and 1,200, against 597, 607 and 512 for
the stock design. Release 0.1 was not run beside it, so a loss of up to a tenth is possible.

### Other traffic

Six partitions on one 8-core machine, with row reuse on in both versions. One or two runs each, so differences under 20% mean little.
Promise 4 held in all.

| Traffic | Measure | Version 1 | Version 2 |
| --- | --- | ---: | ---: |
| Uniform popularity | p50, ms | 7.9 | 7.9, 7.0 |
| | Roots' / leaves' CPU, ms | 5.9 / 7.5 | 6.6 / 6.5, 5.9 / 6.2 |
| | kB sent | 825 | 471 to 481 |
| Heavy updates | p50, ms | 5.4 | 7.6, 6.5 |
| | Roots' / leaves' CPU, ms | 3.6 / 6.2 | 4.9 / 6.0, 4.6 / 5.6 |
| Small requests | p50, ms | 3.0 | 1.7, 2.7 |
| 40 models on 40 leaves, 60 per second | Leaves' CPU, ms | 46.7, 60.6 | 36.1, 55.8 |
| | MB sent | 3.0 | 2.6 |

**Heavy updates are 20 to 40% slower at the median.** The cause was not profiled.

### Failures

- Mirrors expired after 2 minutes without use, also when the root had no requests at all. After a pause of 7 minutes on the reference
  cluster, 82% of the frames took one exchange and a request sent 1.78 MB, against 99.96% and 1.01 MB before it. A pause now expires nothing.
- The estimate of a request's required bytes came from a uniform sample of rows. When a few rows held most bytes, a leaf received
  1.25 times its required bytes. The sample is now weighted by size.
- A request that started again earned its byte allowance twice, which reached 1.101.
- A hedge to a cold leaf lost its partition when a row changed before its values had loaded. The request now starts again.

## Which values a request fetches

The root first fetched what any active leaf lacked, and every value for a second after any plain frame. So one narrow model raised the
store reads of requests for another from 0 to 51% of their rows. Both rules now look only at the request's own partitions.

Choosing one leaf per partition before the fetch would fetch less still. It was not built: a hedge or a failover to the other replica
would then need a second round trip to the store, and the choice would be older by the fetch's duration. The cost is that a canary
whose frames are plain makes every request for its partition fetch all values. It was
[built later](backfill.md#which-values-a-request-fetches).

## Commit f3eb29d on one machine

`docs/performance.md` of commit 6331c605 has the confirmed rates. These are all runs of the main job, in order, on an otherwise idle 32-vCPU machine.
No answer was wrong. The last column is how long the virtual CPUs waited for the host's.

| Run | Rates that failed, and % complete | Result | Wait, s |
| --- | --- | --- | ---: |
| `goodput --rate 1000` | 1,000: 48.3 and 63.6 | 958 | 137 |
| `goodput --rate 800 --row-reuse on` | 800: 54.4 and 79.7; 766: 99.2 and 99.8 | 734 | 7 |
| `run --rate 1000 --time-scale 0.3 --row-reuse off` | 1,000: 99.086 | p50 16.1 ms, p99 109 ms. CPU: leaves 12.1 ms, roots 8.9, store 2.2. | 13 |
| The same with `--row-reuse on` | 1,000: 72.2 | p50 78 ms, p99 140 ms | 3 |
| `goodput --rate 800 --row-reuse on` | 800: 62.3 and 99.6; 734: 98.8, then passed; confirmation at 766: 99.5 | 733 | 104 |
| `goodput --rate 1000` | 1,000: 24.0 and 69.1; 958: 89.5; confirmation at 917: 97.7 | 878 | 27 |

**Reuse costs the leaves 1.5 times as much as plain frames, each at its goodput; the goal was 1.3.** The roots take 5.8 and 7.0 ms against a goal of 4,
and the goodput is 1.4 times the stock design's against a goal of 3. The goals for bytes, exchanges and the search's duration are met.

The goodput of plain frames is 9 and 17% below the [earlier median](#the-default-on-one-machine) of 1,053, which was not run beside it. In both runs at 1,000 per
second, the fetch caused nearly nine tenths of the incomplete responses. `auto` reserves a quarter of the root's cache for row reuse even where all frames are plain,
and read 0.228 rows per candidate where `off` read 0.188. What that costs in goodput was not measured.

The first comparison with 252ab9c failed, because the machine had no Valkey. The second had time for one pair per workload, and none for 40 distinct models.
Its virtual CPUs waited 475 s in 442 s. The roots' CPU time was 15 to 19% higher in all three pairs.

The figures that these replaced, beyond [those of 896f301](fused-scoring.md#the-main-benchmark-at-full-size): at its goodput, 0.1.0-SNAPSHOT took 21 ms of CPU per request in all
processes with plain frames, and 32 to 34 ms with reuse, whose two faster runs sent 0.93 MB. No leaf received more than 1.1 times its required bytes with any of the four
other workloads. 896f301 read 0.172 to 0.174 rows per candidate with reuse at 400 per second and 0.187 to 0.192 without at 1,000, and answered at least 99.99% of frames in one exchange.
