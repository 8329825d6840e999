# The feature store on Raft

## The problem

Two independent checks lost acknowledged writes on Valkey Cluster, in five ways and then in three. Each loss came through the
Cluster's gossip, which decides who owns a slot without asking our layer. So consensus moved to a library that does nothing else.

Throwaway prototypes of two replacements, mostly single runs on one busy machine, with fsync before the acknowledgement:

| | Apache Ratis and RocksDB | Kafka, with rebuildable views |
| --- | --- | --- |
| 2,000 writes/s, p50 / p99 | 5-16 / 23-42 ms | 18-42 / 56-95 ms |
| Bulk load | 34,000-46,000 rows/s | 99,000 rows/s |
| Write stall when the leader is killed or paused | 1.0-1.5 s | 4-6 s |
| An old disk, a lagging node, then the leader dies | lost writes in 3 of 3 runs, and in 0 of 4 with a vote guard | lost writes in 1 of 2 |

Ratis won on latency and failover, and because a state machine of our own can return what a deletion or an update did.

## One process per replica

A node holds one replica of one shard. Ratis can run many groups in one server, but then a damaged shard restarts its neighbours,
and placement needs a design of its own. The main job needs one shard.

## The vote guard

Raft assumes that a disk never forgets. An old, empty or truncated disk breaks that, and a node cannot detect an old one. `VoteGuard`
has the rule and its argument. `VoteGuardTest` runs the real class in a model of Raft, over 20,000 random schedules in which one
disk reverts to any earlier state. None breaks a safety property, and all commit again afterwards. Without any one of the guard's three
checks (votes, own candidacy, leaders), some schedule does break one.

The first design read the floors once. That can deadlock: a floor may be an uncommitted entry whose only copy is then lost, and
no candidate ever reaches it. The guard now keeps reading, and keeps the lowest complete reading.

The guard also made two other things simple.

- **A torn log is truncated** at the first bad checksum. By default Ratis refuses to start, and a power loss can tear all three logs.
- **A damaged replica is deleted,** since an empty disk is only a very old one. That waits until the other voters have a leader, so a
  fault common to all nodes deletes nothing.

## What reading Ratis 3.3.1 changed

These come from its source, and not from observed failures.

| Plan | Finding | Now |
| --- | --- | --- |
| Prove freshness with Ratis's ReadIndex | `ReadIndexHeartbeats` skips the round of heartbeats when the commit index has been confirmed before. A deposed leader's index does not move, so it would keep answering until it steps down. | Each replica polls the voters every 200 ms, and accepts a leader's commit index when a majority is in no later term (`PollRound`). The same poll feeds the guard and the status. |
| Ratis's gRPC transport, with a server interceptor | Its client has no hook, so it cannot send a token or stop the node's own candidacy. | Ratis's four requests go over our peer port, with its default appender. That sends one request at a time per follower, and large entries make up for it. |
| An emptied follower catches up by itself | The leader's match index never decreases, and it retries just after that index. | A rejection at or below the match index resets it. |
| Ratis installs snapshots durably | It never calls fsync on the received files before it deletes the log. | The state machine does, in `pause`. |
| A leader with a stalled disk loses its leadership | It keeps sending heartbeats, and commits nothing that it has not synced. | It hands over when it is a second behind both other voters. |
| Ratis's retry cache prevents duplicates | It is not part of a snapshot, and it expires by local time. | Each writer numbers its batches, and the state machine stores the next number and the pending results. This also covers a client that moves to another replica. |

Another option for proofs was to commit an empty entry per replica every 200 ms. It is simpler, but makes every proof wait for two
fsyncs, so one slow leader's disk would fail reads.

## The store's ID

The ID is a hash of the founders' random disk IDs, so they agree on it without a coordinator or an `init` command. A node whose disk
ID is not among them knows that it was emptied. It joins only on the word of two nodes of its shard. With "node 1 picks the ID", a
shard whose three disks were emptied would have come back as a healthy shard without rows.

## RocksDB

The working database has no write-ahead log, because the Raft log is one. Every start rebuilds it from the snapshot's hard links, so
there is one recovery path and it runs at every start. The checkpoint is written on another thread, and Ratis's `takeSnapshot` only
renames it, so writes do not wait for a flush.

Keys start with a hash of the ID, so a sample is one seek and a short scan. Memory-mapped reads first seemed to gain nothing, by wall time during compaction. Then a profile between machines put
half of a node's CPU in `RocksDB.get`, so the options were compared by the reading thread's CPU time: batches of 150 uniformly random
rows of a million, 30,000 rows in the memtable, two runs each on a busy machine.

| | µs per row |
| --- | --- |
| `get`, 256 MB block cache | 16.2, 15.8 |
| `multiGet` | 15.1, 16.9 |
| A Bloom filter on the memtable | 12.8, 11.7 |
| Both | 11.1, 10.4 |
| Both, and a 2 GB block cache that holds nearly every row | 8.7, 9.6 |
| The filter and memory-mapped files | 8.7, 9.0 |
| **Both, and memory-mapped files** | 5.7, 6.9 |

So there is no block cache. The cost is that a read error of the disk ends the process with SIGBUS.
RocksJava's `multiGetAsList` returns null for a key in a damaged block, as for an absent one. A test caught that, and every null is now
read again with `get`, which throws.

## Results, and faults found in review

docs/store.md has the figures for writes. No write failed in any of those runs. Overwriting is slower than loading: with three nodes
in one process, a million new rows went in at 84,000 to 87,000 per second, and replacing a million at 50,000. The p99 of 137 to
266 ms at 20,000 writes per second has not been investigated, nor has the restart time of 7 to 15 s.

- A node with a full disk first reported its log as lost, so that the others could elect a leader. But its log is intact, and the
  report lowered their floors: an old disk beside a lagging node could then lose writes. It now counts as down.
- A replica that failed to open twice still reported its log as lost, even for a wrong permission. A test lost an acknowledged write that
  way. Reporting it only for checksum errors was considered, but a damaged log is truncated and opens, so whenever opening fails the log
  itself is intact. Such a node now counts as down. The cost is that an operator must act if it coincides with another voter's restart.
- Disks of one size fill together, which ended the leadership and, 30 s later, the reads. Serving reads without a leader would break the
  bound on staleness, so a shard now refuses writes while a majority is nearly full.
- A malformed row failed every call in its group commit, and on SQLite and Valkey it stayed first in the expiry index. It is now an
  outcome of its own change, and its expiry is postponed.
- Calls to a dead shard each held one of a root's 256 write permits for 10 s, so writes to every shard got 429. After the first timeout
  they now fail at once.
- Peer frames had no checksum. Ratis computes its own only when it writes the log, so a bit flipped in transit would have stayed.
- Each killed node left a copy of RocksDB's library in the temporary directory. It is now deleted as soon as it is loaded.

The store check found a listener that could never join, after another had died while joining. Ratis applies its staging timeout only
when the joining member responds or the leader has no event for 900 ms, and the empty entry every 500 ms prevents the second. So one
dead listener blocked every change of the members, including the replacement of a voter, until the leader changed. The leader now
triggers that check itself.
A listener that had joined and then died held up the next one too, for over 30 s: Ratis waits for every listener, and refused its removal
meanwhile. A join now first drops the listeners that have been silent for 2 s. That must be a change of its own, since Ratis also waits
for a listener that the same change removes.

## CPU time and tail latency

A profile of a leader on a 2-core machine, at 400 requests and 2,000 updates per second, had 36% of its time in reader threads, 12% in the
event loop, 11% in the JIT compiler, 9% in applying writes, 7% in compaction and about 22% in replication. Much of the last, and a seventh
of the event loop's, was the kernel waking other threads.

**The roofline.** A fetch of 170 rows copies 200 kB, and misses the CPU's cache at least twice per row: about 0.1 ms. Receiving and sending
add about 0.3 ms on those machines. A log entry is ten messages, at 0.1 ms for each end, and three fsyncs. At 50 to 100 entries per second
that is 0.3 to 0.6 ms per request. So about 1 ms is possible.

| Option for reads | Verdict |
| --- | --- |
| No checksums on reads | A damaged block would give a wrong score. |
| RocksDB's row cache | Not tried. It is keyed by file, so every compaction empties it, and a hit still walks the levels. |
| `PlainTable`, or blob files | Not tried. The first has no checksums, and the check at start-up does not cover the second. |
| One off-heap ring | Updates would fill its whole capacity, however small the shard. |
| **Off-heap segments of 2 MB that compact in place** | Chosen (`EntityCache`). Memory follows the live rows. |

By itself, the cache took the reader threads from 8,069 profile samples to 2,698, in one pair of runs at a load average of 60 to 110. A
third of the rest is the first access to a segment, presumably TLB misses. Huge pages would commit the whole capacity at once. Users' rows
of 45 kB are not cached. Writing through the cache is a quarter of the time that applying a write takes, and it saves the read of the old row.

The other changes were measured only together:

- **A fetch runs on the event loop** while its connection's last one took under 1 ms. That saves two wake-ups.
- **A small log entry delays the next by 10 ms.** Five writers made up to 500 entries per second. A write's median rose from 8 to 12 ms.
- **The feed sends its history undecoded, from one thread of its own.** 150 subscribers that caught up had occupied every reader thread.
- **The heap no longer grows inside a pause.** Under heavy writes G1 doubled it, and `AlwaysPreTouch` made those pauses 0.1 to 1.2 s long.
- Keys enter the memtable in order, and log entries are promoted at their first collection.

`store.StoreMeasurement` ran on a quiet 32-vCPU machine, with each of three nodes pinned to 2 cores, and one disk. Five clients made 400
fetches of 170 random rows and 2,000 updates per second. Each phase had 19 s, starting 19 s after the load, so CPU times include the JIT
compiler and compaction. `store.SubscriberLoad` was stopped for 35 s and then resumed. Old and new alternated.

| | bc27953 | With all of the above |
| --- | --- | --- |
| Three nodes' CPU time per fetch, ms | 5.8, 5.6, 5.3 | 3.6, 3.3, 4.0 |
| Fetch p50 / p99, ms | 3.0 / 8.2, 2.9 / 7.5, 2.8 / 7.2 | 1.4 / 4.4, 1.8 / 5.0, 2.0 / 5.6 |
| Fetch p99 while 150 subscribers reconnect | 241, 231, 213 | 5.7, 5.3, 6.8 |
| Fetch p99 while a group is added to 40,000 rows per second | 38, 24, 37 | 24, 21, 19 |
| Write p99 at 20,000 per second, in a client's first 14 s | 444, 471, 485 | 378, 326, 402 |
| Loading a million rows, s | 24.4, 18.1, 18.5 | 19.5, 19.2, 19.8 |
| Longest collector pause, ms | 876, 47, 44 | 25, 23, 25 |

Two flaws of that measurement: the backfill's client also made a fifth of the fetches, which wait for its own writes, and the writer's JVM was cold.

A wall-clock profile then showed the thread that applies writes deleting the previous snapshot, for about 100 ms after every 256 MB. At 20,000
writes per second that is 1% of the time, and so the p99. Another thread now deletes it. Compaction threads also got a niceness of 10, and
`strict_bytes_per_sync` bounds what they queue on the disk. These three changes came after the table, and their gain has not been measured.

**Ten million rows.** One node with a cache of 4 GB loaded them in 6.6 minutes, at a load average of 50 to 85. It then served the same fetches
and updates without a failure, for 4.5 to 4.8 ms per fetch, with 5.0 GB of anonymous memory and 15.9 GB of files.
