# The publisher and its stream

## Problem

[Resident rows](resident-rows.md) need one sequence of rows that 280 leaves and 150 roots agree on. Revisions are random and the feed has no values, so
one process must read each change and number it. A leaf's digest protects the scores. Nothing protects a root from a stale or deleted row except the
proof that comes with its index, so that proof must hold through lost connections, forks, gaps in the feed and restores.

## State instead of a log

Each ordinal records the batch that last changed it, in a tree of maxima (`BatchIndex`). A *pass* sends the present content of the ordinals that changed after a subscriber's
batch. Two other designs were rejected on paper:

| Design | Why not |
| --- | --- |
| A log of batches, with a snapshot for a subscriber that is too far behind | Two mechanisms, and the snapshot must be consistent or copied: 14 GB. At 20,000 updates/s, a minute of log is 1.7 GB. |
| A set of changed ordinals per subscriber | 1.4 MB for each of about 1,000 subscriptions, and the writer pays per subscriber. It is lost with the publisher, so a failover reloads. |

A pass is not a snapshot: the table changes between its blocks. That is harmless, because a row that is newer than the pass's batch is also newer than its proof.

The first version held each of a root's passes until its end, so that an entry could not displace an ordinal that the repair of a fork would then miss. Removing
that failed no simulation. The case needs a restore that undoes exactly that change during the fork, and costs one row that the root fetches. So it was deleted.

## Proofs

A batch opens with the feed's latest proof and the IDs named before it, and closes when each of those is fetched or withdrawn, within 200 ms. A withdrawn row is a state of its ordinal (`STALE`), also for an
entity that has no row yet. So the backlog of a backfill needs no queue, and a standby inherits it with the table.

**A wrong guess: linearizable fetches.** A replica of the replicated store answers one only at its next proof, up to 200 ms later, which is the whole of a batch's timeout. The hottest rows would have been withdrawn
all the time. The fetch instead names the log index up to which the feed has reported those rows (`fetchReportedRows`), and any later change is reported later.

**No scan.** The existing scan holds a snapshot per connection, includes users, and has expiry times in the store's clock without that clock. Instead the publisher lists IDs and uses the ordinary fetch. That reads the store's
blocks twice, but has no state in the store, fails over between replicas, and leaves one path by which a row enters the table. A comparison after a gap is the same code as the first load. It transfers whole rows. Listing revisions
with the IDs would avoid that for the replicated store.

## Failover without agreement

Two active publishers cost a fork and nothing else, so there is no lease or quorum, and no registry. A history of epochs gives the last batch that two parties share. Only a subscriber knows which ordinals the void batches changed, so it keeps
its own `BatchIndex` (4.3 bytes per ordinal) and sends a bitmap. Unrelated histories share no batch, so a restart of all publishers is the largest fork, and needs no code of its own.

A standby follows the store's feed as well, and keeps the IDs of the last seconds. It takes over from the active publisher's last proof by fetching only those. A comparison at each takeover would have read 14 GB.

The simulation found two errors, and a review of the store's identity check a third:

- A standby that was cut off from everything took over, because a feed counted as working for 3 s and a peer as dead after 2. It then won with an old table. The feed's limit is now 1.25 s.
- A standby on a slow link kept its subscribers. The first fix used the sender's flag that a pass was recent, but such passes waited 10 s in the window. The age of the standby's own proofs decides now.
- A restarted standby could never replace an active publisher that had lost the store, because its feed did not reach back to that one's proof. Taking over from any stalled publisher would alternate forever
  during a long comparison. So an active publisher says when its own feed does not work.

`RandomFaultTest` passed 1,200 seeds. Of 14 deliberate errors, the tests caught 11 at once, and one more with a new test. One was the deleted mechanism above. The last made a publisher serve a subscriber that is ahead of it,
which in those runs only sent rows again.

## Memory

Rows are on the heap, because the roots' trimming code reads arrays. Each size class is a dense array of slots, and a removal moves the class's last row into the hole. Free lists would strand the whole table when a backfill
adds a group to every row. A log with compaction would copy about ten rows per update at 5% of garbage, by estimate.

## Measurements

The setup and the main figures are in [the manual](../docs/publisher.md#performance). Everything shared 4 cores of a busy machine, so these are upper bounds.

| | Measured per row | Limit |
| --- | ---: | --- |
| Trimming and sending 17, 110 and 486 of 1,390 features | 0.43, 0.48 and 0.65 µs at best; 0.78, 0.58 and 0.86 at worst | About 0.13 µs to read a row of 1.3 kB at an assumed 10 GB/s per core |
| A live row to one table | 1.2 µs | Its cache misses, since ordinals are scattered |
| Loading from the store | 5 to 7 µs of wall time | Not found: the store's node shared the cores. |

- The trimmer's prefetch of the whole group had 35% of the samples, and the rest of the trimmer about 40%. A narrow table needs only a few of those cache lines. That was left alone, because at full size the network is
  the limit: 280 tables of 3.5 GB take 800 s from four machines at 0.3 GB/s, and their trimming about 110 s on 16 cores. Leaves must load from each other first.
- A table of 17 features takes 24 bytes per row. IDs and revisions are varint differences, but the replicated store lists IDs in hash order, so they hardly shrink. Ordinals in ID order would save about 10 bytes, and make the load read the store at random.
- A copy is found by trimming both rows and comparing them, which also covers a write to unread features of a group that the table reads. It doubles the work when every write changes the table. Comparing
  only every 16th row after 128 misses took the CPU at 20,000 updates/s from 17.0 s for one publisher to 10.4 s for two. In the run before that change the cores were saturated: a write took up to 1.15 s, and one table got no complete batch for 2 s.
- Replicas of a partition could share the encoded blocks of a live pass. That would halve the CPU on one machine, where it is 0.2 cores at 2,000 updates/s, so it was not built.
- While the table grew under 20,000 updates/s, the longest pause was 173 ms with a young generation of 256 MB, and 63 ms with 64 MB, in one run each. The slowest write took 1.05 s and 0.54 s. A backfill had 263 ms with the former.
- A backfill of 31,000 rows/s, which was the store's limit there, held the superseded rows at their bound of 465,536. The proof aged to 1.3 s at worst.
- A standby that took over began with fetches of 16 rows, as a first load does, and so withdrew most of the rows that had changed during the failover. It now derives the size from its table.
- With 300,000 posts and 2,000 updates/s, a write reached the index within 0.35 s with SQLite, and 0.26 s with Valkey, whose proofs aged to 0.9 s.

## Left for later

A standby is a subscriber that serves its copy, so a relaying leaf would be the same with trimmed rows: it needs only each ordinal's batch.
