# Scoring cached rows without a payload

6331c605 is the last commit with this cache and its benchmarks. [resident-tables.md](resident-tables.md) has what replaced it.

## Problem

A leaf spent 1.9 times as much CPU on a reuse frame as on a plain one, and the goal was at most 1.3. It turned cached rows into a
whole plain payload of about 250 kB: it summed the columns' sizes, loaded the output into the CPU cache, wrote it, and validated it
again before scoring. **The goal is missed: the ratio is now about 1.5 in the full main benchmark.** The sections up to
[Second design: word blocks](#second-design-word-blocks) describe the first design, tiles, which still serves the models that the second cannot.

## Design

A scorer reads a `TiledBatch`. Each `ColumnTile` has the addresses of the columns of up to 1,024 rows. A plain payload's tiles point
into the payload. `CachedRowBatch` builds each tile from cached rows when the scorer asks for it, in scratch memory on a huge page. So
every scorer is written once, and works on both.

- Every column has a fixed address with room for all rows, so nothing is sized first. Lists and strings stay in their rows.
- The linear scorer takes 256 rows at a time, and adds a run of columns per kernel call. Tree scorers keep their own tile sizes.
- A pin on a frame's oldest row stops the ring's tail there, so scoring holds no lock. An insertion that needs that memory is dropped.
  Holding the read lock instead would have made every thread that inserts wait for the slowest model.

## Conditions

The machine is a 32-vCPU AMD EPYC with AVX-512, busy with other jobs. One build's time moved between 190 and 330 µs within minutes, so
the builds of a comparison ran at once, and swapped cores every 100 ms. Compare only within a column. Figures are µs per frame: the
mean over the main benchmark's 14 models of each model's median, with cold CPU caches.

```sh
bin/microbench --main format.LeafFrameMeasurement MAIN 900 0.03 500
```

The measurements also used the launcher's `leaf.options`.

## Roofline

A frame reads 900 index slots and about 4,500 lines of rows. C loops that only read 896 rows of 5 lines from main memory:

| Loop | µs |
| --- | ---: |
| Prefetch instructions, which Java lacks | 21 to 32 |
| Loads that sum floats, unrolled | 28 to 34 |
| ... with all first lines before the others, as a leaf must | 35 to 45 |
| ... not unrolled | 57 to 61 |
| Loads that sum integers | 55 to 64 |

Appending a sparse value to its column takes 1.1 to 1.4 ns in the L1 cache, or 13 µs per frame. SHA-256 takes about 10. With an estimated
15 each for the slots, the transposition and the inline rows, the floor is about 110 µs above the 80 that scoring takes. The product is
about 180 above it.

## What each change gained

| Build, each on top of the previous | Reuse, run 1 | Reuse, run 2 | Plain, run 1 |
| --- | ---: | ---: | ---: |
| Before | 338 | 379 | 80 |
| Tiles of 128 rows, a one-pass scatter, line counts in the index, prefetches that sum floats | 321 | 370 | 82 |
| `boundAddress`, which lets C2 drop bounds checks; index and value interleaved; steps of 64 rows | 308 | 358 | 78 |
| Contiguous scatter cursors, prefetched columns, tiles of 256 rows, slots prefetched like rows | 290 | 327 | 80 |
| Prefetch one more line per sparse column, into which vector loads reach | 269 | 301 | 79 |
| Load each block of 64 rows just before it is read; no line counts in the index | 258 | 284 | 79 |

Committing the ring's next huge page on another thread lowered a frame's p99.9 from 6.7 and 8.5 ms to 0.5 and 0.6 ms, while the cache
fills. It moves that CPU time and saves none.

| Case, two runs unless noted | Before | After |
| --- | --- | --- |
| Main benchmark, three runs | 357 to 368 | 260 to 272 |
| ... plain frames | 84 to 86 | 83 to 84 |
| AVX2 only | 388, 257 | 295, 216 |
| 40% of the rows inline | 484, 521 | 385, 417 |
| 40 rows | 74, 71 | 65, 68 |
| ... the tree models alone | 93, 89 | 93, 99 |
| Only non-nullable features | 234, 240 | 122, 146 |
| 1,000 features that are 10% null | 1,475, 1,493 | 730, 616 |

A frame allocates about 430 bytes beside its scores and its cache report's changes.

## In a cluster

The leaves' CPU time per request in ms, from `bench run` on an otherwise idle machine. Commits bb1ef3a and 17a0a32, which has unrelated
changes too, ran alternately three times. The workloads were cut to 14 leaves (40 for the last), 150,000 candidates, 150 requests per
second (100) and 20 s, and up to four ran at once. With so few candidates, rows recur in uniform traffic too. No score was wrong.

| Workload | Before | After |
| --- | --- | --- |
| Main benchmark | 9.44, 8.28, 9.49 | 7.59, 8.49, 7.17 |
| ... `--row-reuse off` | 4.81, 4.50, 4.57 | 4.56, 4.57, 4.53 |
| Uniform popularity | 7.91, 8.07, 8.12 | 6.93, 7.00, 6.51 |
| Heavy updates | 8.17, 8.01, 8.06 | 7.06, 7.17, 7.66 |
| Small requests | 3.67, 3.42, 3.51 | 3.26, 3.29, 3.02 |
| 40 distinct models | 29.4, 25.8, 26.3 | 22.3, 21.4, 21.0 |

## The main benchmark at full size

Commits 03afeb0 (old) and 896f301 (new) ran alternately three times on an otherwise idle 32-vCPU machine with a shared host. Each
run used both commands below. The commits differ in much more than this design; in particular, the store is Valkey in the old one and
the replicated store in the new one. No run had a wrong score, a silent partial response or a stale row.

```sh
bin/trimfan bench run workloads/wanderpost.json --row-reuse on --time-scale 0.5
bin/trimfan bench run workloads/wanderpost.json --row-reuse off --rate 1000 --time-scale 0.3
```

| Per request | Row reuse at 400/s, old | New | Plain at 1,000/s, old | New |
| --- | --- | --- | --- | --- |
| Complete, % | 100, 100, 100 | 100, 100, 99.755 | 100, 99.994, 96.343 | 99.234, 99.983, 81.405 |
| Leaves' CPU time, ms | 29.67, 28.03, 26.20 | 25.79, 24.15, 27.89 | 11.45, 11.84, 13.11 | 11.56, 11.51, 11.73 |
| Roots' CPU time, ms | 7.51, 7.19, 6.98 | 7.45, 7.65, 9.43 | 8.25, 8.71, 10.18 | 8.51, 8.50, 9.56 |
| Store's CPU time, ms | 0.60, 0.58, 0.56 | 3.68, 4.11, 5.01 | 0.49, 0.52, 0.60 | 3.26, 2.88, 3.82 |
| All processes' CPU time, ms | 40.0, 37.8, 35.6 | 38.5, 37.7, 44.2 | 21.5, 22.6, 26.0 | 24.6, 24.1, 26.7 |
| p50, ms | 14.5, 10.4, 9.9 | 12.7, 12.5, 15.6 | 11.5, 13.4, 27.0 | 17.9, 16.8, 55.1 |
| p99, ms | 31.9, 26.3, 23.6 | 34.2, 35.1, 62.6 | 40.7, 60.7, 95.7 | 104.9, 65.0, 137.9 |
| p99.9, ms | 42.3, 40.2, 33.9 | 68.0, 64.6, 120.8 | 70.4, 95.4, 133.4 | 135.4, 92.0, 163.4 |
| Sent, MB | 1.55, 1.53, 1.53 | 1.53, 1.53, 1.55 | 9.90, 9.90, 9.89 | 9.88, 9.91, 8.77 |

With row reuse, the leaves' median fell by 8%, or 2.2 ms, which is less than the old runs' range of 3.5 ms. The pairs changed by -13%,
-14% and +6%. The store's median rose by 3.5 ms, so the total did not fall. The p99 is worse in every pair of both modes, and these runs
do not show why. In the last three of the twelve commands, the roots and the driver also took more CPU time, which suggests contention on
the host.

## Failures and wrong guesses

- I expected the removal of the payload to halve the time. By itself it gained 2 to 5%: the scatter took 40 instructions per value,
  a third of them bounds checks, and its stores missed the CPU cache one at a time.
- The microbenchmark hid the largest loss of a running leaf. There, rows that were prefetched for the whole frame were slow again when
  read: the transposition took 60 µs, and 20 once each block was loaded just before it. A C program's second pass over such rows takes
  4 to 10 µs, so I do not know what evicts them. That change made the index's line counts useless.
- Loading two lines per listed address, to halve the integer instructions, gained nothing (283 against 279). Nor did resolving rows in
  blocks of 128, measured in the same pair; it stays because it needs less scratch memory.
- Tiles of 128, 256 and 512 rows are within the noise for linear models: 265, 263 and 260.

## Second design: word blocks

`perf record -e cpu-clock -F 1999` on 14 of the main benchmark's 80 leaves, with `jcmd PID Compiler.perfmap`, showed what the microbenchmark
lacks: first-touch page faults, the JIT compiler, and about 60 insertions per frame. The machine was an otherwise idle 32-vCPU EPYC with AVX2.
Figures are µs per frame, from one run each. They include the profiler's overhead, and the two commits sampled different leaves on
different hosts.

| Stage | bc27953, reuse | Plain | Word blocks, reuse | Plain |
| --- | ---: | ---: | ---: | ---: |
| Committing the ring's pages | 127 | | 4 | |
| JIT compiler | 97 | 41 | 65 | 56 |
| Kernel, on the serving thread | 90 | 129 | 80 | 169 |
| Waiting for slots and rows | 127 | | 90 | |
| Rows to columns | 132 | | 64 | |
| Scorers | 140 | 120 | 87 | 147 |
| Rest of the serving thread | 199 | 112 | 199 | 142 |

A tile narrows each dense element and compacts each sparse column, and the scorer then undoes both. A `WordBatch` instead gives 64 rows as
columns of 32-bit words: the rows' transposed words, and one full column per sparse feature, with a sentinel for null.

- Kernels extract narrow elements by shifts. Every tree split becomes `(word << shift) + addend > bound`; sparse floats become ordered
  integers as they are scattered, so a cached row stays independent of the model.
- `WordTreeScorer` resolves the splits on user features once per frame, and blends leaf values bottom-up. That needs no lookup of a leaf
  from a bitmask, for which AVX2 has no instruction. The prototype's bitmasks were not built.
- Tiles remain for 64-bit values, nullable `int32` and vectors, categorical splits on candidates, float64 ensembles and large trees. Plain
  frames also keep them, because their columns are already narrow. So there are two sets of kernels.
- The index is tables of up to 1 MiB that double separately, so growing needs no second table and no long pause.
- A pin now stops the ring's head, and the tail runs up to 4 MiB ahead. Before, a row that some frame always pinned could block every insertion.
- The warm-up commits a third of the cache, at most 512 MiB. **That moves CPU time to the start and saves none;** a leaf with a full cache never
  had this cost. It is about half of the gain below, by the profile.

The leaves' CPU time per request in ms, on that machine, in the order of the runs. No score was wrong. The last pair had the profiler attached.

```sh
bin/trimfan bench run workloads/wanderpost.json --time-scale 0.5 --warmup 15s --row-reuse on   # and off
```

| bc27953, reuse | Plain | Reuse | Plain | Reuse | Plain | Reuse |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 30.06 | 15.37 | 23.33 | 15.84 | 24.63 | 16.69 | 20.45 |

The pairs' ratios are 1.52, 1.55 and 1.23, and that of the medians is 1.47. An earlier pair of bc27953 took 28.70 and 14.36, or 2.0. The new
commit also has [derived rows](derived-rows.md).

### What each change gained

Leaf processes with the launcher's options took turns on one core of a busy AVX-512 machine, and received the same Zipf-distributed frames
over TCP. Figures are µs of the serving thread for frames 3,000 to 6,000, for a tree model (27% of the features) and a linear one (23%).
Each row is one run; compare only within it.

| Change | Measured part | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Word blocks | All | 777, 636 | 666, 571 | yes |
| ... and the growing index, with AVX2 only, on a quieter machine | All, trees | 419 | 393 | |
| AVX2 transposition by rotations and blends | Transposition | 32 | 12 | yes |
| An index that doubles when half full | Loads | 125, 106 | 112, 92 | yes |
| | All | 778, 640 | 763, 660 | |
| ... when a quarter full, and separate loops to check and add rows | Lookup | 41, 36 | about 30 | yes |
| List all sparse entries, then scatter them in one loop | Scatter | 38, 32 | 50, 41 | no |
| Scatter four entries per step | Scatter | 37, 36 | 37, 32 | no |
| The tree program in native memory, with precomputed shifts | Program and kernel | 90 | 101 | no |
| Convert inline rows with local cursors, into prefetched memory | Conversion | 11, 9 | 19, 13 | no |
| The JDK's GMAC in place of SHA-256, alone with cold caches | Check | 13 | 32 | no |

With 3 or 20 rows per frame, only dense features, or features that are 10% null, `LeafFrameMeasurement` was faster than at bc27953 in one run each. Its
unchanged plain path varied by a factor of 2 in those runs, so they rule out only a large loss.

Wrong guesses:

- I expected the tree kernel to beat `SCAN`. With AVX2 it takes about 93 µs against 72; only the cheaper conversion makes the sum smaller.
- In C, mispredicted branches dominate the scatter, and unrolling lowers it from 18 to 13 µs. Neither attempt to remove them helped in Java.
- A smaller index saves 16 µs of page walks in C. In the leaf, longer probes and the table lookup took most of that back. On 2-core machines with
  a larger index, loading slots was 9% of the serving thread; the gain there is not measured.
- A capturing lambda in `locateInputs` made the word kernels' warm-up, which waits for a round without allocation, time out on 2 cores.
  The runs above predate that fix.

### Stages against their rooflines

µs per frame of the tree model with AVX-512, from the quieter run above, which predates the shorter lookup. "C" is a loop that does only
that work, on the same core just afterwards. The other rooflines are estimates from instruction counts.

| Stage | Roofline | Measured | Designs tried |
| --- | ---: | ---: | --- |
| Load slots and rows | 51 (C) | 61 | Per frame or per block; line counts in the index; integer or float loads; a growing index |
| Look up and check rows | 10 | 27 | One loop or separate ones; blocks of 128; two load factors |
| Verify the keys | 9 | 10 | SHA-256, GMAC |
| Transpose dense words | 6 | 12 | Into a payload, tiles or word columns; unzips or rotations |
| Fill in nulls | 12 (C) | 12 | Presence bits, a full matrix |
| Scatter sparse values | 12 to 17 (C) | 31 | Column cursors; a matrix by row, by list or unrolled |
| Resolve user splits | 15 | 31 | Inside `SCAN`'s descent; a program on the heap or in native memory |
| Evaluate candidate splits | 20 | 42 | Row sets; blends, with two instruction formats |
| Convert and insert 63 rows | 10 | 26 | Only the local cursors above |

## What is left

The rooflines put the ratio near 1.25, so 1.3 needs nearly every stage at its roofline. Two stages are above twice theirs after only local changes:

- **Insertion** copies an inline row four times. Converting it from the frame straight into the ring would save two copies.
- **Lookup** would vanish if roots sent the leaf's slot numbers, which needs a new protocol.

A tree's comparisons could also be encoded when the model loads, rather than per frame.
