# Row reuse in real processes

row-reuse-codec.md has the codec, the cache and the simulated hit rates. This entry has what running clusters showed. The
machine is a 32-vCPU AMD EPYC virtual machine with JDK 25.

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
A leaf cannot know whether a root will use reuse, so leaves that never see it also pay for its warm-up.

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

Transposition in a live root stays above 1 ms, against a budget of 0.4. Removing the leaf's copies was not tried: cache to
batch and matrix to payload together take 35 µs of a frame's 580 in the profile.

## Design A against design B

- **A** skips the query. The root records which rows each leaf has scored for it, and expires a row once it has sent that
  leaf its share of the leaf's cache. `microbench/row-reuse/design-a.patch` implements it on commit 42b6771. The dictionary
  is per root, not per connection, so that lanes do not divide the memory. It is a prototype, with one lock and a fixed size.
- **B** asks the leaf first, and is what trimfan runs.

`microbench/row-reuse/run-workload` ran 2 roots and 4 leaves on six cores, with 250,000 candidates at 120 requests per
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

**B stays,** although A's median is 1 to 4 ms lower. A sends 17% more, because each root sends every row and revision itself,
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
