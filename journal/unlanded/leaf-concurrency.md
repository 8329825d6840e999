# A large leaf: several threads on one row cache

**Measured on code that did not land** (see [the index](README.md)).

## Problem

With 10 million posts, nearly every frame inserts rows: 400 per frame in a leaf's first 2,000 frames, and still 100 after 16,000. Lookups and
derivations held the cache's read lock, and insertions its write lock. Four threads served 1.2 to 1.7 times as many frames as one.

`LeafScaleMeasurement` saturates one leaf with the frames of 50 roots, through a cold start and then a rollout. It has no sockets. The runs below
used the launcher's `leaf.options`, a tree model that reads 27% of the features, and 4 vCPUs of a busy 32-vCPU EPYC with AVX-512.

```sh
bin/microbench --main format.LeafScaleMeasurement 5 4 4096 10000000 16000   # model, threads, cache MiB, posts, frames
```

By a profile with three threads, a frame of 500 µs held the read lock for 101 µs and the write lock for 60.

## Design

- **Readers take no lock.** A thread pins the ring's tail position before its first lookup, in place of its oldest row afterwards. Positions never
  wrap, so a late pin is only conservative. The tail runs up to 16 MiB ahead of the head.
- **A table grows into spare memory,** and readers use the old one meanwhile. Tables start at different sizes. Before, all of them doubled
  at nearly the same row count.
- **A lookup can miss a slot that a removal is moving.** It tries once more, and a second miss costs a repair.
- **A report is one bulk copy,** validated against the journal's end afterwards. With 50 roots every report is full, and its 4,096 divisions
  took 18 µs under the write lock. It now takes 5 to 7 µs outside.
- **Insertions find duplicates and load their slots before the lock,** and then hold it for 36 µs per 197 rows. That is 5% of the time at 300,000
  rows per second. A thread spins for the lock for at most 0.5 ms, and then answers without caching its rows. So a descheduled thread stalls no
  other. At saturation, that made roots send 1 to 3% more rows.

## Results

Four threads, three alternating runs. The new build also has [the cheaper derivation](derived-rows.md#the-leafs-cpu-time).

| Frames | Old, frames/s | New | Old, p99 ms | New |
| --- | --- | --- | --- | --- |
| Cold, 2,000 to 4,000 | 5,376, 3,899, 4,165 | 7,403, 7,439, 7,578 | 2.3, 5.5, 3.7 | 4.5, 2.0, 1.8 |
| Cold, 8,000 to 16,000 | 5,781, 3,615, 3,620 | 7,725, 7,224, 7,350 | 3.7, 7.4, 7.3 | 4.5, 4.7, 4.7 |
| Rollout, 2,000 to 4,000 | 2,857, 2,333, 2,321 | 5,646, 5,706, 5,865 | 7.3, 8.0, 8.3 | 4.9, 5.0, 4.9 |
| Rollout, 8,000 to 16,000 | 3,770, 3,214, 3,161 | 7,723, 6,640, 7,255 | 7.3, 7.3, 7.4 | 2.1, 4.7, 4.7 |

| Frames 8,000 to 16,000, one run each | Cold, frames/s | p99 ms | Rollout, frames/s | p99 ms |
| --- | ---: | ---: | ---: | ---: |
| Old, 1 thread | 2,771 | 0.7 | 2,282 | 0.7 |
| Old, 3 threads | 4,369 | 3.0 | 3,976 | 2.7 |
| New, 3 threads | 6,741 | 1.7 | 6,243 | 1.5 |
| New without the cheaper derivation, 4 threads, earlier | 9,056 | 4.4 | 6,327 | 4.8 |
| New, 4 threads, a cache of 13 GiB that stayed mostly empty | 7,833 | 4.4 | 6,919 | 4.7 |

With four threads the JIT compiler and the page committer have no core of their own, which probably explains the p99 of one time slice. The
slowest frame of a window took 7 to 16 ms then, and 5 to 9 ms with three threads. In a version's first 2,000 frames it took 25 to 40 ms, as before.

## What is left

- **Roots learn of an eviction only after it.** With a full cache of 512 MiB, whose roots lag by up to 250 frames, two thirds of the frames
  lacked a row, in both builds. Real roots lag less. Recording an eviction in the journal some megabytes before the row leaves the index would avoid
  these repairs. It was not built.
- **Every root reads every change.** With 50 roots and more than 82 insertions per frame, each answer has 32 kB of changes, and the roots still fall behind.
