# Row reuse: designs, codec and cache

## Problem

Stored candidate features are 93% of the required bytes, and popular rows recur. The target is 0.33x the required bytes,
without ever scoring a row of another entity, revision or signature.

[fused-scoring.md](fused-scoring.md) continues [the leaf's row layout](#the-leafs-row-layout). The sections before that describe protocol version 1, whose
simulation is in commit 252ab9c.

## Which design

`bin/microbench --main format.ReuseDesignSimulation` simulates one leaf with LRU caches, 900 distinct Zipf-distributed
candidates per request, updates by popularity, and roots that refresh a row every 26 s, each in its own phase. The main job
has 2 roots, 1 million posts and 200 requests per second per leaf. The target has 150 roots, 10 million posts, 1,500
requests per second per leaf, and an assumed 20,000 updates per second. Cells are hit rate and bytes over required bytes,
without framing.

| Leaf memory | Main job, A | Main job, B | Target, A | Target, B |
| --- | --- | --- | --- | --- |
| 32 MiB | 61%, 0.45x | 67%, 0.46x | 0%, 1.03x | 20%, 0.90x |
| 128 MiB | 79%, 0.28x | 87%, 0.27x | 21%, 0.83x | 53%, 0.59x |
| 256 MiB | 88%, 0.19x | 95%, 0.19x | 27%, 0.77x | 68%, 0.45x |
| 1 GiB | 91%, 0.16x | 96%, 0.19x | 38%, 0.67x | 86%, 0.28x |

- **A, a dictionary per connection,** ties on the main job and needs no extra round trip. At 150 roots it divides the
  memory by 150, and fails.
- **B, one cache per leaf,** was chosen. Keys and the non-candidate features put its floor at 0.15x. At the target it needs
  about 1 GiB per leaf to get below 0.33x; the first guess of 128 to 256 MiB holds only for the main job.
- **C, one copy per signature that leaves pass on,** needs no simulation. The 14 read fractions sum to 3.01 and those of the
  40 partitions to 8.60, so the root sends 0.35x, more during rollouts, and the network as a whole saves nothing.

row-reuse.md compares A and B in running clusters. C was judged by these numbers alone.

The first plan for B had the root predict each leaf's content. One wrong guess among 750 rows costs a resend, and a root
cannot see what 149 others have sent. So the root asks first.

## Codec

docs/formats.md has the layout.

- **Query hashes have 40 bits.** With a million cached rows and 100 absent ones per request, 32 bits would give a false
  hit in 2% of requests. An index slot keeps 39 of the bits at 256 MiB, and 35 at 4 GiB. The payload has the full keys and
  the leaf compares them, so a false hit only costs a resend.
- **A trimmed row is an ordinary packed group** of fewer features. The leaf uses the root's validator and transposer.
- **The root estimates the required bytes** from 16 rows, because counting them would read all 900.
- **The cache is a ring with CLOCK eviction** that compacts survivors as its hand moves. Rows of any size fit, and no step
  is long. An insertion is dropped after 128 survivors, since sweeping a fully referenced cache would stall the leaf. A query
  marks only the rows just ahead of the hand, which keeps them until the payload arrives without touching the others.

## Cost

The conditions are those of row-layout-and-transposition.md: a heavily loaded virtual machine. Microseconds, minimum /
median. The leaf's 256 MiB cache is full, and rows are drawn uniformly, which is colder than real traffic.

| Step | Inline rows | Time | Budget |
| --- | --- | --- | --- |
| Root, all 40 leaves | 15% | 1,251 / 2,126 | 600 |
| | 5% | 617 / 972 | |
| Leaf, model that reads 23% | 15% | 248 / 342, and 242 / 435 in a later run | 60 |
| | 5% | 183 / 302, and 195 / 255 | |
| Leaf, 8% | 15% | 160 / 239 | |
| Leaf, 35% | 15% | 296 / 472 | |

Answering the query adds nothing measurable (238 / 325 with it): it loads the index lines that decoding then needs.

**Both budgets are missed, the leaf's by four to seven times.** Its budget assumed that cache misses overlap well. Merely
touching the 900 entries took about 110 µs, twice the whole budget. Transposition is roughly another third of the time.
Forty leaves thus spend about 12 ms of CPU per request to save 7 to 8 MB, so reuse is for limited links, not for loopback.

Paired medians:

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Root: touch `Row` objects first | 2,033 | 1,824 | yes |
| Root: touch rows before trimming them | 1,824 | 1,767 | yes |
| Leaf: prefetch the eviction victims and their index slots | 528 | 508 | yes |
| Leaf: specialize the sparse loop for 4-byte values | 508 | 474 | yes |
| Leaf: zero the matrix before the strided stores | 457 | 410 | yes |
| Leaf: one load per entry before the loads of all its lines | 449 | 403 | yes |
| Leaf: only that one load | 449 | 446 | no |
| Leaf: cache on the heap, where it gets huge pages | 449 | 357 | no |

The heap variant would make the leaf's stop-the-world collector copy hundreds of megabytes.
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` did not give the native chunks huge pages. A call of `madvise` does; see row-reuse.md.

The first warm-up cost a new leaf 0.6 s and 2.3 CPU seconds. Compiling the vector kernel early, as the scorers do, saved
under 10% of that.

## The leaf's row layout

Protocol version 2 compared two layouts for a cached row. `bin/microbench ReuseLeafBenchmark` runs both on 900 rows of a model that
reads 23% of the features, with 3% of the rows in the frame and the others in main memory. The machine was busy.

| Layout | µs per frame |
| --- | ---: |
| Version 1: packed rows, with a presence bit per nullable feature | 299 |
| Packed rows without an index, a digest or insertions (`PackedRowCache`) | 214 |
| Converted rows: fixed-width values by width, then sparse and variable parts | 194 to 206 |
| ... aligned to 64 bytes, with the lines of all rows and of the output prefetched | **176** |

Keeping the sparse values unflattened gained nothing: 297, 361 and 278 µs against 271, 293 and 282, on a larger model.
The profile also found a first line that was never prefetched, and a vector helper that boxed its result.

### The roofline

A C program that only reads 900 rows of 288 bytes from main memory:

| Access | µs |
| --- | ---: |
| Loads of every line | 53 to 76 |
| Prefetch instructions for every line | 15 to 26 |
| Loads of the first line only | 20 to 23 |

Java has no prefetch instruction, so the leaf prefetches with loads, which occupy the reorder buffer until they complete.

On the reference cluster, where a frame finds the processor's caches cold, decoding takes about 390 µs and scoring 110:

| Stage | µs |
| --- | ---: |
| Prefetching index slots and the output | 51 |
| Zeroing new pages, while the cache fills | 39 |
| Prefetching rows | 39 |
| Collecting sparse values | 38 |
| Summing sizes | 29 |
| Copies and SHA-256 | 29 |
| Scattering sparse values | 23 |
| Resolving hashes | 21 |
| Loading tiles | 20 |
| Transposing tiles | 19 |

No stage dominates, but the rows are passed over several times. **Not tried:** one pass per block of rows, with explicit column offsets
in the payload so that sizes need no pass of their own; or scoring from rows, without columns.
