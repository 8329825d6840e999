# Garbage collection pauses

On separate machines, leaves stopped for 50 to 419 ms in `System.gc()`. The aim is that no node pauses for more than 10 ms while
requests depend on it. All figures are from one 32-core machine at load averages of 70 to 130, so pauses are inflated by waits for a core.

## A concurrent collector

The first guess was to run every node on ZGC and delete `OldGenerationCollector`. Its pauses were indeed 0.1 to 0.4 ms at the median.
Separate clusters gave CPU figures too noisy to use, so the variants ran as replicas of one cluster and shared its traffic: 300 requests
per second, 4 partitions, row reuse. Cells are CPU time relative to the replica with the default collector, in windows of 25 s.

| Variant | Leaf, against Serial | Root, against G1 |
| --- | --- | --- |
| ZGC | +7 to +25%, 12 windows | +9 to +13% |
| ZGC without safepoints in counted loops | +15 to +19%, 6 windows | |
| Shenandoah (generational on the root) | +24 to +35%, 6 windows | +13 to +23% |
| Control: Serial, restarted like the variants | -3 to +11%, median +1% | |

Leaves use two thirds of a request's CPU time, so that is too much for a pause that comes once in 20 versions.

## Leaves

| Option | Verdict |
| --- | --- |
| No explicit collection | The old generation expands inside young collections. One such pause took 84 ms. |
| Withdraw during the collection | Not built: a partition's only replica would refuse requests that it could have answered late. |
| **Chosen:** a notice to the roots 200 ms before | Roots prefer other replicas, and still use the leaf if it has none. |

The collection now starts when half of the free space is used, before the generation must expand. The log also showed full collections
for `Metadata GC Threshold`, of 160 to 316 ms, which `MetaspaceSize` removes. With a new version every 4 s for 88 s, each of four leaves
ran one collection before it served and one with notice (113 to 151 ms), and every response was complete within a deadline of 1 s.
Young collections take 1 to 3 ms without rollouts, and 5 to 9 ms when they copy a new version of the main job's largest model.
A model of tens of megabytes fills the young generation with live objects, and will exceed 10 ms. That was not measured.

A rollout's CPU time is small. With a version every 4 s, a leaf spent 10 to 35 ms per version on loading, and 70 to 240 ms in the JIT
compilers, which fell over the first minute. So the loader and the compilers keep their normal priority.

## Roots and the store

With a 2 GB heap, a root's young collections took 2.3 to 9.9 ms (25 in a row). On a 32 GB machine the default heap grew to 12 GB, and they took 10 to
21 ms. So the default is now 1 GB plus twice the cache. The script derives it, because a running JVM cannot lower its limit. A store node's copied 12 to 15 MB of recent log
entries, in a median of 19 ms. With a young generation of 48 MB in place of 192 the median is 5.5 ms.

A root's log later showed two defects:

- **Full collections for `Metadata GC Threshold`,** of 47, 100 and 175 ms. They came during the warm-up, but any class that is loaded later
  could start the next. `MetaspaceSize` is now set for every role.
- **Young collections did not free the cache's dropped slabs.** The record that pointed to a slab had been promoted, and G1 keeps a humongous array
  that any old object refers to, even a dead one. The heap after a collection grew by about 120 MB each time, until a marking cycle. With that
  reference cleared it stayed at 680, 671 and 672 MB.

Before the second fix, a root of the main job paused for 2 to 7 ms once the machine had free cores, and for 14 to 42 ms in the first seconds, when
it had none. A young collection is about 20 ms of work for four threads, and copies 3.4 MB. So the limit of 10 ms holds only with free cores.
