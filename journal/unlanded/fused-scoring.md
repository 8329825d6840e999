# Scoring cached rows without a payload

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [fused-scoring.md](../fused-scoring.md).

## Second design: word blocks

- Kernels extract narrow elements by shifts. Every tree split becomes `(word << shift) + addend > bound`; sparse floats become ordered
  integers as they are scattered, so a cached row stays independent of the model.
- `WordTreeScorer` resolves the splits on user features once per frame, and blends leaf values bottom-up. That needs no lookup of a leaf
  from a bitmask, for which AVX2 has no instruction. The prototype's bitmasks were not built.
- Tiles remain for 64-bit values, nullable `int32` and vectors, categorical splits on candidates, float64 ensembles and large trees. Plain
  frames also keep them, because their columns are already narrow. So there are [two sets of kernels](fused-scoring.md#why-plain-frames-keep-their-own-kernels).
- The index is tables of up to 1 MiB that double separately, so growing needs no second table and no long pause.
- A pin now stops the ring's head, and the tail runs up to 4 MiB ahead. Before, a row that some frame always pinned could block every insertion.
- The warm-up commits a third of the cache, at most 512 MiB. **That moves CPU time to the start and saves none;** a leaf with a full cache never
  had this cost. It is about half of the gain below, by the profile.

## Lookup and insertion

`LookupMeasurement` has three prototypes of the way from a frame's 900 row names to the rows' keys. Cells are median µs of two runs, with all CPU
caches cold, which makes them about twice the product's.

| Design | 1 million cached rows | 5 million |
| --- | --- | --- |
| Linear probing, as in the product | 80, 78 | 95, 100 |
| Buckets of one cache line, searched by one vector comparison | 78, 79 | 96, 101 |
| The leaf's slot numbers in place of hashes | 43, 43 | 51, 54 |

I expected buckets to gain, because they mispredict no branch. Cache misses dominate instead. Slot numbers remove one of the two misses per row, which
is 20 to 45 µs of a frame of about 400. **They were not adopted.** A root would need 4 bytes per row and leaf in place of one bit: 3.2 GB for
10 million rows and 80 leaves. It would gather a list for each leaf, where all now share one, and each row that the ring moves would be a change in the
journal. On separate machines the roots are the limit, and applying changes is already their largest cost.

Insertion, in µs per frame of [a large leaf](leaf-concurrency.md), with 197 new rows per frame. Each row is one simultaneous pair of profiles.

| Design | Stage | Before | After | Kept |
| --- | --- | ---: | ---: | --- |
| Convert inline rows straight into native memory, which saves a copy | Conversion | 34 | 34 | yes, for the next row |
| Derive rows from the cache straight into native memory, with all lines prefetched | Derivation | 42 | 24 | yes |
| Write eight sparse indexes per presence word without a branch, and the values in a second pass | Conversion | 41 | 37 | no: 1% of a frame, for a loop per value width |

I had blamed the four copies of a row, and removing one gained nothing. Converting straight into the ring was not built: it would save the last
copy, 7 µs, and double the time under the lock.

## Stages against their rooflines

µs per frame of the tree model, from one profile of `LeafScaleMeasurement 5 1 4096 10000000 16000` with `-XX:UseAVX=2`. A frame has 703 cached rows and
197 new ones. "C" is a loop that does only that work, measured earlier for 900 rows with AVX-512. The other rooflines are estimates from instruction counts.

| Stage | Roofline | Measured | Designs tried |
| --- | ---: | ---: | --- |
| Load slots and rows | 51 (C) | 55 | Per frame or per block; line counts in the index; integer or float loads; a growing index |
| Look up and check rows | 8 | 20 | One loop or separate ones; with a lock or without; probing, buckets, slot numbers |
| Verify the keys | 9 | 12 | SHA-256, GMAC |
| Transpose dense words | 12 | 14 | Into a payload, tiles or word columns; unzips or rotations |
| Fill in nulls | 12 (C) | 12 | Presence bits, a full matrix |
| Scatter sparse values | 12 to 17 (C) | 32 | Column cursors; a matrix by row, by list or unrolled |
| Resolve user splits | 15 | 27 | Inside `SCAN`'s descent; a program on the heap or in native memory |
| Evaluate candidate splits | 40 | 79 | Row sets; blends, with two instruction formats |
| Convert, derive and insert rows | 31 | 109 | Through the heap or into native memory; one pass or two; a read-write lock or a lock for appends only |

With AVX-512, the transposition took 12 µs against a roofline of 6, and the candidate splits 42 against 20; the table doubles those rooflines. The tree
kernel's machine code has four vector operations per split and vector, and no spill or bounds check among them. Of the last row's 109 µs, conversion
takes 34, derivation 24, the search for duplicates and the report 15, and the ring, the index and the journal 36.

The rooflines put the ratio to plain frames near 1.25, so 1.3 needs nearly every stage at its roofline.

The full benchmark was not repeated after these changes. A cluster cut to 2 leaves, 300,000 posts and 200 requests per second for 30 s, with one rollout,
ran alternately on 4 overloaded cores. Its leaves took 1.54, 1.36, 1.49 ms per request with row reuse and 0.84, 0.96, 1.04 without, which are ratios of
1.83, 1.42, 1.43. No score was wrong, but several runs were below 99.9% complete.

## Why plain frames keep their own kernels

Plain frames were passed through `WidenedBatch` to the word kernels, in `LeafFrameMeasurement MAIN 900 0.03 200`. Its conversion is scalar, so a second
variant left the conversion out. That gives wrong scores, and a lower bound for any conversion. Cells are µs per frame; each ran beside its column kernels.

| Plain frames | AVX-512 | Column kernels | AVX2 | Column kernels |
| --- | --- | --- | --- | --- |
| Word kernels | 553 | 107 | 469 | 175 |
| ... with no conversion, two runs | 165, 157 | 117, 86 | 163, 168 | 120, 81 |

Even with no conversion, plain frames would be at least a third slower. Column kernels compare up to four times as many narrow values per instruction, skip
nulls, and locate each column once per tile rather than once per 64 rows. Cached rows, in turn, were 11 to 17% slower with
the column kernels, as [measured above](../fused-scoring.md). So both sets stay.
