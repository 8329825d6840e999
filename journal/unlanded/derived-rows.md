# Derived rows: a rollout without cold caches

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [derived-rows.md](../derived-rows.md).

## Results

**The bytes are bounded, and the CPU time is not.** With every model promoted in the same second, leaves use half as much again for 5 s, and roots
60% more. A derived row is still looked up, copied, inserted and reported to every root, and the root still reads the whole stored row for
its added features. Each switch also costs a leaf about 40 ms of loading and 0.2 to 0.3 s in the JIT compilers.

## The leaf's CPU time

A profile of [a large leaf](leaf-concurrency.md) showed that only a base row's first line was prefetched, and that the row was copied to the heap and
back. Now all lines are loaded in one loop, and the row is merged from the cache into native memory by a list of 8-byte moves. Deriving fell from 83 to
47 µs per frame, over a version's first 16,000 frames. Its first 2,000 frames took 489 µs of CPU time in place of 606, against about 370 before the
switch. That is one simultaneous pair of runs with AVX2, and the two changes were not measured apart.

A base row loses its referenced flag when a row is derived from it. Otherwise a full cache would copy the old version's popular rows once more.

## The first switch deoptimized the request path

A later log of two leaves with two rollouts each showed no trap in a scoring kernel, the lookup or the derivation. There were a few in the model's JSON
parser, Netty's allocator and the insertion, and C2 compiled 20 to 30 methods in the 3 s of each load, many of them the importer's.
