# The feature store on Raft

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [raft-store.md](../raft-store.md).

## Pauses, backfills and the tail of writes

`store.StoreMeasurement` ran again on a quiet 32-vCPU machine, now with 4 cores per node, as between machines. It had 200,000 rows and phases of
5 s, after a first one that warmed the JVMs. Old and new alternated. The new build has ZGC, and the prefetch and the links below.

| | 729a25e9, with G1 | 3142db43 |
| --- | --- | --- |
| Fetch p99, ms | 6.1, 5.3, 5.6 | 5.7, 5.3, 5.7 |
| The same in a backfill of 40,000 rows per second | 6.6, 7.0, 6.5 | 6.3, 6.4, 6.5 |
| The slowest fetch of that backfill | 18.8, 11.3, 17.4 | 11.0, 10.2, 9.7 |
| Single writes' p99 in it | 95, 84, 79 | 115, 101, 86 |
| Three nodes' CPU time per fetch, ms, with the JIT compiler | 5.1, 4.9, 4.6 | 5.6, 4.8, 5.0 |
| The same in the backfill | 10.4, 7.2, 7.3 | 8.7, 9.0, 8.9 |
| Median pause, ms | 3.2, 2.6, 2.6 | 0.15, 0.15, 0.14 |
| Pauses over 10 ms, of 309 to 381, start-up and loading included | 17, 3, 2 | 0, 2, 1 |
| The longest | 18.9, 13.0, 13.2 | 5.8, 13.7, 10.2 |

So with 4 cores and three replicas, a backfill adds about 1 ms to the p99 of either build. The earlier 19 to 24 ms had 2 cores, and a client
that waited for its own writes. One node on 2 cores of a busy machine fell behind that backfill, and its fetch p99 was 37 ms with G1 and 139 with ZGC.

ZGC was chosen for its pauses, and costs about a fifth more CPU time in a backfill. Its four pauses over 10 ms in a local run were all spent
reaching the safepoint, and about 0.1 ms in it. Without `SoftMaxHeapSize` a node used 1.3 GB more memory.

**The tail of writes had two causes.** One node took 20,000 writes per second on a busy machine, in 11 periods of 4 s. The first period's p99 was
490 ms, while both JVMs compiled. That explains the 326 to 402 ms above. Of the other ten, three had 164 to 186 ms, and the rest 31 to 43.
A wall-clock profile showed Ratis's log thread in `unlink` for 160 ms, as it purged the log after a snapshot. The segments now get a second
link first, so that another thread frees their blocks. All ten periods then had 54 to 88 ms. That run's medians were about twice as high, presumably
because others used the disk more. It was not repeated with three nodes.

**The cost of a row,** by the reading thread's CPU time on a busy machine:

| | µs per row |
| --- | --- |
| A hit among 2.5 million cached rows, in fetches of 30 | 2.4, 2.1, 2.1, 1.7 |
| **The same, with all slots and records prefetched before the first lock** | 1.2, 1.0, 1.1, 0.9 |
| A miss among a million rows | 7.2 to 13.4 |
| The same, with interpolation search in RocksDB's index | 11.5 to 14.3 |
| That, and blocks of 1 kB | 13.0 to 15.8 |
| A user's row of 46 kB, which is never cached | 20 to 32 |

Neither option for misses was kept, and users' rows need no cache. Between machines with 10 million posts, misses took 68% of a node's serving
time, so the cache should hold the shard's candidates.
