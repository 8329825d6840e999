# A leaf's resident tables and kernels

## Problem

A frame names its rows by ordinal ([resident-rows.md](resident-rows.md)). A leaf must verify and score 900 of 10 million rows while one thread
overwrites others. The targets were half of the time of 6331c605 with all rows cached, and no more than a throwaway prototype with generated
kernels, which has no updates, no validation, one table, 32-bit keys and only the main job's feature types.

6331c605 is the last commit with the row cache, its mirrors and their benchmarks, which [fused-scoring.md](fused-scoring.md) describes.

## Design

- **A slot per ordinal:** the non-nullable values, a header, and a tail with the sparse values and lists. The stride minimizes the slot's size plus 512 bytes
  for each row whose tail overflows, over the rows so far. Each growth chooses again, so an unrepresentative first block affects only the ordinals reserved by then.
- **Overflow areas come from `malloc`,** which merges freed neighbors. Free lists by size class would strand memory when row sizes drift.
- **A table grows by chunks of 3%,** numbered like floating-point values. Chunks of one size would be too large for a test's table, or too many for the L1 cache.
- **A header's tag names the features that the row was written with.** A writer empties the tags, waits until each thread's current frame has ended, writes, and publishes them.
  A frame costs two atomic increments. A sequence lock would have let a scorer follow the pointers of a half-written row.
- **Inline rows are converted to each table's layout,** so no later loop distinguishes them.
- **Required bytes** are a sum of one header field. Values that a version does not read are counted in their columns, and subtracted.
- **Trees are leaf masks:** each split whose comparison holds clears leaves in an int per row. A tree of more than 32 leaves becomes several, whose other rows add -0.0.
  That replaced the stack machine of blends, for trees of up to 256 leaves.

## Results

µs per frame of 900 rows, on one core of a busy 32-vCPU AMD EPYC: each model's median, averaged over the main job's 40 partitions, with 10 million rows. The three programs took
turns for each model. One program's time moves by 30% within minutes. Every score of some frames of each case equaled the reference's.

```sh
JDK_JAVA_OPTIONS="@launcher/src/main/resources/jvm/leaf.options -Xmx2g" bin/microbench --main resident.ResidentFrameMeasurement workloads/ten-million.json
```

| | AVX-512 | AVX2 |
| --- | ---: | ---: |
| 6331c605, all rows cached, Zipf 1.0 | 166 | 164 |
| The prototype: Zipf, uniform | 68, 77 | 85, 93 |
| **Tables: Zipf, uniform** | **80, 86** | **101, 108** |
| ... 60 inline rows | 83 | 106 |
| ... a canary with a second table | 107 | 132 |
| ... tiles instead of word columns | 111 | 142 |
| Plain frames | 37 | 59 |
| A second pass over the first 11 to 13 models, Zipf: the prototype, tables | 70, 92 | 88, 97 |

So a frame takes 0.48 of the old time, and 0.62 with AVX2. **The prototype's time is missed by 10 to 30%.** The stages that it lacks or has simpler take about that: the digest, a directory of chunks,
validating the columns, user splits of any type, and a first pass that proves all rows before any is scored. Loading only a frame's rows takes the prototype 21 µs, which is the roofline.

A table has 371 bytes per row on average, and at most 594. Loading 10 million rows took 4 s on average, with one more thread that commits pages. 7 of 51 loads took 7 to 11.7 s. One table took
2.7 s in one run and 15 in another, so the slow ones probably wait for the host's first touch of a page.

## What each change gained

Figures are µs per frame with AVX-512 unless noted, mostly with 2 million rows. A stage's figures are `perf` samples on two tree models (35% and 12% of the features) or two linear ones (31% and 23%), from separate runs,
which differ by up to 30% without any change. Where the part is "all", the variants took turns in one process, and the figures are per model.

| Change | Part | Before | After |
| --- | --- | --- | --- |
| The row cache's kernels on a table | All, mean of four models; before with 10 million rows | 169 | 145 |
| One load instruction per line of a slot, instead of a loop over the lines | All | 141, 78, 195, 94 | 104, 62, 149, 73 |
| ... exactly the slot's lines, instead of 8 clamped loads | All, slots of 256 and 192 bytes | 68, 63 | 62, 58 |
| Whole rows in the first pass if they fit 320 KiB, otherwise only headers | All, slots of 256 and 320 bytes | 55, 80 | 50, 78 |
| Leaf masks in registers, instead of blends on a stack | Tree kernel | 43 | 25 |
| A leaf's index from a float's exponent, and lookups in single vectors | Tree kernel, AVX2 | 68 | 48 |
| Evaluate every user split without a branch, instead of descending | Preparing the trees | 18 | 8 |
| Linear sums in registers | float32 and integer kernels | 26 | 16 |
| The linear kernel refills nulls with their null values as it reads | Fill and float32 kernel | 20 | 12 |
| Sparse entries in groups of 4 | Scatter | 25 | 18 |
| ... with indexes that an addressing mode scales | Scatter | 18 | 14 |
| ... listed for a block, then written in one loop | All; with a canary's table | 94, 119; 174, 165 | 93, 110; 170, 151 |
| The same for the IDs of lists, with one correction less per remainder | Lists | 14 | 9 |
| One pass over the headers instead of three | Headers | 8 | 4 |

## What failed, and wrong guesses

- **I took the loop that loads rows for a matter of memory alone.** It is limited by instructions: each one between two loads takes a slot of the reorder buffer from another miss.
  Seven untaken tests per row cost 15 to 25 µs, and so did loading line by line across rows. Loading every second line, and leaving the rest to the hardware, cost 35 to 55.
- **Verifying each block just before it is scored,** and the digest afterwards, gained 0 to 10%. The most was on a model with many overflow areas, which now have their own loop.
  It would have scored rows before they were proven, so it was not kept.
- **Overlapping the page walks of later rows with the lines of earlier ones** gained nothing.
- **Scattering is not limited by the L1 cache.** Columns an odd number of lines apart, filled and scattered 16 rows at a time, gained nothing. Blocks of 32 rows in the prototype were within the noise.
  It was limited by instructions and mispredictions. Listing single entries had lost before; listing groups of 4 wins.
- **Loading whole large frames first** lost up to 25 µs with slots of 512 bytes, although 450 KiB should fit the L2 cache.

## Boxed vectors

The prototype's tree kernel allocated 5 MB per frame, and took 8 times as long, in 3 of 3 runs in which a linear model ran first. C2's log shows virtual calls on vectors
that a loop carries. C2 resolves them only late, and an intrinsic gives up with "missing constant", because its species is still a load from such a call's result. Three JVM options for type profiles
did not help. Keeping the sums in memory helped in one run of two, so the exact trigger is not known.

The product's kernel carries only the leaf masks, through only the inner loop, and then stores them. The lookup starts from fresh loads.
It stopped allocating in 24 of 24 JVMs, half of which had first polluted the JDK's type profiles with every species.
`ResidentWarmUp.compileKernels` checks each leaf before it takes traffic. It caught a copy of 64 addresses per block that an experiment had left in.

## What is left

- **Waiting for rows is a third of a frame.** Java has no prefetch instruction, so no computation overlaps it. The first line of a row takes 13 to 20 ns, and each further one 4,
  although the table is on huge pages. That suggests that the virtual machine's host has small ones. A second table pays for another first line per row.
- **Plain frames keep their own kernels.** Their columns are already narrow and compact. Widening them would add a fill and a scatter to frames that take 37 µs in all. That was not built.
- **Tiles** still serve categorical splits on candidates, neural networks, and 64-bit or nullable `int32` features. Their scatter takes twice as long.

[leaf-process.md](leaf-process.md) continues with real leaves, and [leaf-masks.md](leaf-masks.md) with larger ensembles.
