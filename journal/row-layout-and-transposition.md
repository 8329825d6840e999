# Row layout and transposition

## Problem

The store and the cache hold rows; scorers need columns. A main-job request has 900 rows of 1.24 KB that are in no CPU
cache: 463,000 fixed-width elements, 900,000 nullable values of which 45,000 are present, and 1,800 lists. The 14 payloads
total 3.5 MB. The budget was 400 µs to transpose and 400 µs to write the payloads.

**Conditions.** A 32-vCPU AMD EPYC virtual machine with AVX-512, JDK 25, ZGC. Other builds and clusters kept the load
average between 15 and 220, and one binary's median moved by up to 2x between runs. Figures are microseconds. *Paired*
figures come from builds that were loaded into one JVM and called alternately; compare them only within one run. Repeat
the rest on an idle machine with `bin/microbench format -bm sample`.

## Roofline

`ProjectionBenchmark.touchRows` only loads one byte from each of the rows' 18,000 cache lines. It takes 164 at best and
259 in the median. With G1 it takes 106 and 205; ZGC gets no huge pages under the kernel's default `shmem_enabled=never`.

## Fixed-width elements

A packed group keeps elements of one width together, so a kernel sees a plain matrix. `DenseKernelBenchmark`, 900 rows of
320 bytes in cache, medians:

| Kernel | int8 | float16 | float32 |
| --- | --- | --- | --- |
| One element at a time, in row order | 232 | 101 | 56 |
| The same in column order, in blocks of 64 rows | 319 | 232 | 88 |
| Scalar SWAR, one tile at a time | 206 | 205 | 131 |
| Vector gather and narrowing | 58 | 53 | 47 |
| ... with AVX2 only | 68 | 40 | 43 |
| **Word copies, then vector masked swaps** (`WordMatrix`) | 56 | 46 | 46 |
| ... with AVX2 only | 58 | 42 | 41 |

Two guesses were wrong. Blocking lost to the naive loop, probably because every element then pays for a row lookup and its
bounds checks. Gathers were expected to be far slower, and they tie. The swap kernel was kept because the same short loop
also transposes presence bits and 64-bit elements.

## Nullable scalars

`SparseKernelBenchmark`, 900 rows of 1,000 float32 features, L2 emptied before each call, minimum / median:

| Row layout and kernel | 95% null | 10% null | Bytes per row |
| --- | --- | --- | --- |
| **Bitmap; transpose the bits, then gather each column** | 212 / 326 | 1,982 / 3,817 | 325, 3,725 |
| Bitmap; scatter each set bit into full-size columns | 222 / 478 | 1,780 / 3,305 | 325, 3,725 |
| A uint16 index before each value; the same scatter | 87 / 230 | 1,518 / 3,193 | 300, 5,400 |

The index list is the fastest, and with warm scratch memory it looked three times faster (88 to 135). In a paired run,
where the kernels evict each other's scratch memory, the lead was gone: 299, 291 and 328 in the table's order. It was
rejected for size. Features that are nullable but mostly present are common in real data, and they would cost 45% more as
float32 and 2.6 times as much as int8, in the store, in every cache, and on the wire under row reuse. Both scatters also
need scratch memory for every possible value, 40 MB at 10,000 candidates.

The first version counting-sorted (column, value) pairs. The gather is equally fast (paired, whole transposition: 811 and
800) and needs no index per value.

## What each change gained

Whole transposition, paired medians:

| Change | Before | After |
| --- | --- | --- |
| Touch all `Row` objects, then their arrays, in loops of independent loads | 1,618 | 1,376 |
| Touch the cache lines of 64 rows before copying them | 1,376 | 1,352 |
| No end-of-array test when reading a whole word of bits | 1,352 | 1,364 |
| Specialize the sparse loop for 4-byte values | 1,364 | 1,274 |
| Zero the matrix sequentially before the strided stores | 967 | 923 |

The first profile put 19% of the time in a lookup of the group by name. The cause was the three dependent cache misses on
the way to each row's bytes. The second change gained 25% in unpaired runs at a lower load (873 to 656). Block sizes from
16 to 1,024 rows were within the noise.

## Result

Minimum / median, from fetched rows to all 14 payloads:

| Case | Time |
| --- | --- |
| Main job, transposition only | 534 / 822 |
| Main job | 752 / 893; the mean of a profiled run was 1,396 |
| Main job, AVX2 only | 1,069 / 1,702 |
| Only the non-nullable candidate features | 528 / 939 |
| Only the features that are 95% null | 482 / 886 |
| Those features, 10% null | 3,539 / 7,889 |
| 1 candidate | 67 / 100 |
| 10 candidates | 170 / 198 |
| 100 candidates | 217 / 321 |
| 4,000 candidates | 3,899 / 9,241 |

Transposition misses its budget, at about three times the roofline. In the profile, about 30% of the total is waiting for
rows. Mostly present nullable features are the worst case: they cost a scalar load and store per value. Declaring them
non-nullable avoids that.

`GroupWriter` packs a main-job row in 7.2 / 8.0, including the caller's loop. Validating a stored row takes 0.06.
`ColumnBatch.wrap` takes 3.9 / 4.3 for the largest signature.

## Other decisions

- Columns are on the heap. A byte array needs no lifetime management, and the payload is copied to native memory anyway.
- A projector transposes only the ranges of fixed-width features that some signature has read. The set only grows; the
  first request with a new feature transposes twice. A sparse section is transposed whole.
- Signatures that leave different candidates unscored get separate transpositions. Compacting columns instead would need
  a second kernel for each kind of column, for a case that lasts as long as a backfill.
- A cold-start row can never change. A response does not name a catalog revision, so two roots with different rows would
  return different scores that nobody could explain.
