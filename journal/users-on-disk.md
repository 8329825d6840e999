# Users' rows on disk

**Problem.** The docs advised memory of twice the rows, which is 4.6 TB per replica for 50 million users of 46 kB. A request reads one user, so one disk read
would do. But nobody had measured that, nor what RocksDB's compactions cost with such rows.

## Layouts

`bin/microbench --main store.CompactionMeasurement` scales the row counts and RocksDB's file sizes by 1/64, and overwrites uniformly random rows. Write amplification is
the bytes of flushes and compactions per byte of rows, without the Raft log. Size is the largest that the live files reached, per byte of rows. Each figure is one run.

| Shard | Layout | Write amplification | Size |
| --- | --- | ---: | ---: |
| 36 GB of users | Leveled tables, as before | 9.6 | 1.33 |
| | Universal compaction | 20.2 | 2.41 |
| | Blob files, with RocksDB's garbage collection | 6.8 | 1.11 |
| | **Blob files, collected once a third is garbage** | **2.0** | 1.51 |
| 9 GB of users | Leveled tables | 8.4 | 1.17 |
| | Blob files, with RocksDB's garbage collection | 8.8 | 1.08 |
| | **Blob files, collected once a third is garbage** | **1.9** | 1.53 |
| 36 GB of users and 12 GB of candidates | Leveled tables | 9.7 | 1.34 |
| | **Blob files, collected once a third is garbage** | **4.4** | 1.56 |
| 12 GB of candidates | Either, since no row is large | 8.7 | 1.26 |

Turning blob files on is not enough. RocksDB's collection moves the live values of the oldest quarter of the files in every compaction, whatever their share of garbage.
I expected that cost to grow with the shard, and universal compaction to halve the leveled one's. Both guesses were wrong.

**Separate shards for users and candidates** would have an amplification of 3.7 for the last two shards' rows together, against 4.4, because a round of the collection also rewrites the candidates'
tables. That sixth does not pay for another shard function, which every existing store could adopt only by a copy. A column family for users would gain the same, but a node of an earlier release could not open the snapshot.

## What blob files needed

- RocksDB's `verifyChecksum` skips them, and its Java API has no other check. Without one, a leader would have sent a damaged snapshot on, and a damaged replica would have reopened forever. `BlobFiles` reads the records
  sequentially. Iterating over the keys would read them at random.
- RocksDB knows of garbage only once a compaction meets both versions of a key, and a large row's reference is too small to cause one. So the applier counts the bytes that it replaces.
- A snapshot links them like tables, so the files that a round replaces stay until the next one. Hence one round per snapshot.
- The format needs no version: every release has the same RocksDB, which reads blob files whatever its options. Old tables' large rows move at their next compaction.

## On a node

One single-member node and the client of `store.UserMeasurement` shared 2 cores of a busy virtual machine, whose disk other jobs used too. The node had a heap of 320 MiB and a row cache of 16 MiB.
Five times a second, a script added the node's resident memory to its files' pages in the page cache (`cachestat`), and then dropped those pages (`posix_fadvise`). The host may still have cached them.
The client loaded the users, and then fetched 1,000 and overwrote 1,000 uniformly random ones per second, in consecutive intervals of 30 s. The first interval includes the client's warm-up.

| | Tables | Blob files | Blob files, earlier run |
| --- | --- | --- | --- |
| Rows | 7.6 GB | 7.6 GB | 9.2 GB |
| Memory under overwrites, page cache included: mean, peak | 0.97, 1.38 GB | 0.77, 0.87 GB | 0.77, 0.91 GB |
| Load | 80 s | 41 s | 49 s |
| Bytes written to disk per byte of rows, with the log: load, overwrites | 5.3, 11.8 | 3.0, 4.2 | 3.0, 4.7 |
| Fetch p50, ms | 4.9, 4.3, 10.0, 2.6 | 1.5, 1.0, 0.9, **5.5** | 1.0, 0.7, 0.6, **1.7**, **1.1** |
| Fetch p99, ms | 776, 346, 193, 44 | 379, 14, 14, **2,152** | 281, 10, 9, **1,040**, **61** |
| Write p99, ms | 2,206, 7,283, 12,665, 2,090 | 1,233, 156, 165, **5,849** | 583, 60, 52, **2,478**, **746** |
| Failed writes | 9,226 | 0 | 0 |
| Without writes, after a warm-up: fetch p50 / p99, ms | 0.56 / 6.1, 0.50 / 2.8 | 0.83 / 6.7, 0.84 / 13.3, while the collection continued | Not measured: the machine ran out of disk space |
| Peak on disk | 16.4 GB | 15.3 GB | 17.6 GB |

The tables' overwrites include the compactions that the load had left, and they could not sustain the rate. The log seems to cost 2 of every figure of bytes written, since Ratis fills each segment with zeros first.

**Open: the bold intervals.** By the bytes overwritten, they are those with the first rounds of the collection, in both runs. I have not found whether the disk, the two cores or the small heap
turns a round into seconds of latency. A rate limit on the rounds is the next thing to try. Replicas of a shard also reach the threshold at about the same time, so hedged reads may not avoid it.

Between the two runs with blob files, a fetch stopped running on the event loop after a read of over 100 µs per row, so that reads from a slow disk overlap. These runs do not show a gain from that: the later one
had higher medians, and the client's own CPU time per fetch was a third higher too.
