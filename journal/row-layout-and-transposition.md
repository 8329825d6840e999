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
bounds checks. Gathers were expected to be far slower, and they tie. The swap kernel was chosen because the same short loop
also transposes presence bits and 64-bit elements. The second version, below, replaced it.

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

## Result of the first version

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

## The second version

A live root took 1.7 to 2.9 ms, about twice the microbenchmark. The targets were 0.6 ms for the first payload and 1.2 ms for
all. On a busy machine the shared L3 cache keeps almost nothing: a pointer chase took 7 ns per step in 512 KiB and 130 ns in
2 MiB. Independent random loads from 512 MiB took 13 ns each. Rows and columns together are twice the L2 cache, so the first
version's scratch memory was evicted between its own passes.

Every figure here is a paired median, with G1, 12 to 30 MB written between requests, and each payload copied three times as
a socket would. Other jobs moved the first version's total between 1,150 and 1,920, so compare within a row only.

| Change | Measure | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Tiles in L1 (`MatrixTransposer`), vector compress for sparse values, one column buffer | Transposition, two runs | 1,034, 737 | 868, 760 | yes |
| Load the sparse values sequentially before gathering them | Transposition | 760 | 590 | yes |
| Load the sparse output range before writing it | Total | 1,384 | 1,332 | yes |
| The same for the fixed output | Total | 1,446 | 1,392 | yes |
| One gather loop for many columns | Sparse columns, two runs | 415, 309 | 243, 285 | yes |
| Scalar decoding in steps of 6 bits, not 8 | Transposition | 942 | 862 | yes |
| Vector compress instead of scalar decoding, 95% null | Transposition | 862 | 865 | no |
| ... 10% null | Transposition | 3,197 | 1,644 | yes, chosen per column |
| A word store for a column of up to 8 bytes | User columns | 43 | 34 | yes |
| Presence as int lanes, tested inside the compress loop | Transposition | 762 | 773 | no |
| Two swap rounds per pass, with vector loads of rows | Fixed sections | 209 | 186 | no: a second kernel for 2% |
| One tile at a time, not a strip of six | Fixed sections | 214 | 265 | no |
| Vector loads of rows instead of `arraycopy` | Fixed sections | 209 | 214 | no |
| Count a row's sparse values with vectors | Loading sparse rows | 84 | 70 | no: a kernel for 1% |
| No prefetch of rows | Transposition | 659 | 759 | no |
| Prefetch one line of 64 rows at a time; or every other line | Transposition | 773 | 938; 1,052 | no |
| Vector copies into the payload, up to 256 bytes; or of any size | Payloads | 414 | 418; 532 | no |
| Concatenate presence bits with vector shifts | Payloads | 636 | 624 | no |
| Prefetch the start of each column before writing a payload | Payloads | 597 | 602 | no |
| ... with the caches emptied before every payload | Payloads | 1,507 | 1,337 | no |

With everything in cache, tiles lose to `WordMatrix`: 75, 52 and 47 against 50, 36 and 36 in one short run of
`DenseKernelBenchmark`. They were not timed alone with cold caches. In one live profile each, the word matrix took 20% of
2.86 ms, and tiles 13% of 2.57 ms, without the prefetch of their output.

Three small changes were not timed alone: a repeated `project` call returns the same projection, a group is looked up once
for a run of rows of one shape, and the untrimmed size is sampled from 32 rows (0.2% of the profile).

Vector compress for every column was tried first. It made the total 6% slower than the first version with AVX2, and its
fallback for 128-bit vectors 50% slower. The guess that vectors would speed up the payloads was wrong: their 3.5 MB wait for
memory. Transposing only the first signature's columns was not built. A random 8% of the features touches nearly every cache
line of a row, so the rows would be read twice.

From fetched rows to all 14 payloads:

| Case | First version | Second version |
| --- | --- | --- |
| Main job, two runs | 1,803, 1,839 | 1,413, 1,518 |
| ... until the first payload | 1,098, 1,108 | 890, 943 |
| Main job, AVX2 only | 1,846 | 1,642 |
| Main job, 128-bit vectors | 2,036 | 2,004 |
| 1,000 features, 10% null | 6,761 | 2,509 |
| 10, 100 and 4,000 candidates, with compress for every column | 310, 304, 4,577 | 195, 234, 3,836 |

**Both targets are still missed.** Medians in ms from a live root with 14 leaves, all on the same four vCPUs, so leaves also
preempt the root. Projection includes allocating the payloads and computing their checksums. The second version's builds had
unrelated changes too.

| Requests per second | Stage | First version | Second version |
| --- | --- | --- | --- |
| 50 | First send | 1.35 | 0.99 |
| | Projection | 2.21 | 1.81 |
| 100 | First send | 1.53 | 1.36, 1.14, 1.22, 1.21 |
| | Projection | 2.86 | 2.57, 2.06, 2.17, 2.14 |

In the live profile, copying columns into payloads is now 36% of the projection, and prefetching 14%.

## Other decisions

- Columns are on the heap. A byte array needs no lifetime management, and the payload is copied to native memory anyway.
- A projector transposes only the ranges of fixed-width features that some signature has read. The set only grows; the
  first request with a new feature transposes twice. A sparse section is transposed whole.
- Signatures that leave different candidates unscored get separate transpositions. Compacting columns instead would need
  a second kernel for each kind of column, for a case that lasts as long as a backfill.
- A cold-start row can never change. A response does not name a catalog revision, so two roots with different rows would
  return different scores that nobody could explain.
