# Derived rows: a rollout without cold caches

## Problem

On separate machines, nearly all loss fell in the 10 s after a canary or a promotion (separate-machines.md). A leaf's cache was empty for
the new signature, so its frames had up to 400 kB instead of 23, and a root's link was half full already.

## Options

These are calculations for the main job: a million posts with Zipf exponent 1, and 900 distinct ones per frame. After n frames, a leaf lacks
about 90 × E1(n / 11,000) rows of the next, where E1 is the exponential integral.

| Frames so far | 10 | 100 | 1,000 | 5,000 | 10,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Missing rows per frame | 580 | 370 | 170 | 56 | 23 |

So the cost is in the tail: a leaf needs about 250 MB however they are sent. Promoting all 14 models switches about 53 leaves, which is 13 GB.

| Option | Verdict |
| --- | --- |
| Roots move traffic to the new version within a budget for cold bytes | A quarter of the normal bytes at 400 requests per second is 90 MB/s, so that takes 150 s. A replaced version may answer for 30 s, and `converged` would no longer be true. |
| Replicas switch a few seconds apart | The same bytes. After 5 s a frame is still three times its usual size. |
| Send the hottest rows before the switch | The hottest 1,000 rows are half of all draws, but the first few frames bring them anyway. |
| Keep the old rows, and cache the added features beside them | Two lookups per row for as long as the version runs. |
| **Derive each new row from the old one and the added features** | Chosen. 30 added features are about 16 bytes per row, instead of 250 to 400. |

## Design

docs/formats.md has the format. The delta is a trailer, and its rows are also named by hash like cached ones. So a row whose base has been
evicted is simply missing, and the usual repair applies. The leaf merges two rows in their cached form, and decodes no value.

- **A collision would poison the cache,** because the derived row would have one entity's key and another's added values. So derived rows
  are cached only after the frame's digest has matched.
- **Answers also report the base signature's journal.** A full cache evicts old rows as fast as it derives new ones, so without that
  nearly every frame would soon need a second exchange.
- **A version that reads other groups has other keys** (backfill.md). Its delta has both keys of each row, 32 bytes more, and the leaf compares
  the old one in full.
- **A shortage of mirrors released all idle ones,** and a base is idle. Now the oldest go first, and only as many as needed.

## Results

One quiet 32-core machine, 6 partitions of 2 replicas with the first 6 models of the main job, 2 roots, `--row-reuse on`, 800 requests per
second. After 35 s of warm-up, all models start a canary on half of their leaves at second 3, and all are promoted at second 15. Cells are ranges over
three alternating runs. Every response was complete and correct. The new build also has the other changes to roots and leaves since bc27953,
so its CPU times do not show this change alone.

| kB sent per request, in second | 2 | 4 | 6 | 10 | 14 | 16 | 18 | 22 | 29 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| bc27953 | 150-152 | 358-363 | 282-295 | 210-216 | 189-191 | 394-402 | 302-307 | 228-233 | 185-188 |
| Derived rows | 148-152 | 150-154 | 146-149 | 143-145 | 144-146 | 148-149 | 144-145 | 138-141 | 136-137 |

The worst second had 155 to 158 kB.

| CPU seconds per second | Leaves' serving threads: seconds 0-2 | 15-19 | Roots without their compilers: 0-2 | 15-19 |
| --- | ---: | ---: | ---: | ---: |
| bc27953 | 2.2-2.4 | 2.7-2.9 | 1.5-1.8 | 2.5-2.7 |
| Derived rows | 1.7-2.1 | 2.5-3.1 | 1.6-2.0 | 2.6-3.3 |

**The bytes are bounded, and the CPU time is not.** With every model promoted in the same second, leaves use half as much again for 5 s, and roots
60% more. A derived row is still looked up, copied, inserted and reported to every root, and the root still reads the whole stored row for
its added features. Neither side was profiled. Each switch also costs a leaf about 40 ms of loading and 0.2 to 0.3 s in the JIT compilers.

`ColdLeafTest` simulates a root whose link is 60% full, and switches both replicas of all 10 partitions at once.

| Change of the signature | Without deltas: bytes in the worst second, requests lost of about 900 | With deltas |
| --- | ---: | ---: |
| Other features of the same group | 1.70 times normal (a full link), 632 | 1.03 times normal, 0 |
| A new group | 1.59 times normal, 702 | 1.14 times normal, 0 |

## The first switch deoptimized the request path

The JIT's log showed traps in the message encoder (the first standby message, the first base report) and in the row lookup (the first row of another
signature). The leaf's warm-up now takes the first two, and the lookup has one branch. A lower priority for the compiler threads was considered,
and not tried: it cannot be undone, and a saturated leaf would compile ten times more slowly.

## What remains

A version that shares few candidate features with the old one gains little, and if all replicas switch at once, slow start has no warm one to
prefer. A canary on half of the leaves avoids that.
