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
