# A replica that catches up under steady writes

**Problem.** An independent test emptied one voter's disk while its shard of 200 MB took 4 MB/s of writes, over a link of 8 MB/s.
The voter installed three snapshots in 180 s, and caught up only after the writes had stopped.

**Cause.** The leader deferred its snapshots during a transfer, but not afterwards. Two snapshots later it had purged the entries that the
voter was replaying. That happens whenever replaying the writes of the transfer takes longer than two snapshot intervals.

## Options

| Option | Verdict |
| --- | --- |
| Defer snapshots until the member has caught up | The leader's own restart replays all of that log, and the old snapshot keeps every file that compaction replaces. Not built. |
| Ratis's `purge.upto.snapshot.index=false` | It purges up to the lowest commit index of the members, without a bound, so a dead voter fills the disk. Not built. |
| Ratis's `purge.preservation.log.num` | It counts entries, which have between 20 bytes and 20 MB, and applies while nobody is behind. Not built. |
| Take snapshots as usual, and purge only what no responsive member needs | Chosen. `takeSnapshot` returns no index, and `SnapshotScheduler` purges. |

Ratis asserts that the index which `takeSnapshot` returns never decreases, and starts from the loaded snapshot's. So it could not carry a lower bound.

## The limits

- **Size.** With a snapshot of S bytes, a link of L and writes of W bytes per second, the backlog peaks at S × W / L, which is below S for every
  node that can catch up at all. The limit is 1.5 S, plus 1 GiB for the log since the snapshot and the writes during its verification.
  It applies to each member, so a hopeless listener does not cost a voter its log.
- **Silence.** A fixed timeout is too short for a large shard, where one stall would waste a transfer of minutes, or too long for a small one.
  The leader waits for as long as a new snapshot would take at 25 MiB/s.
- **Space.** A leader that is down to its reserve keeps nothing.

## Other obstacles, found by reading Ratis

- One eviction pass drops at most one log segment that is still to be read, and there was one pass per 200 ms. A member that receives the log faster than it
  applies it would have kept the difference in its heap. Passes now repeat until they free nothing.
- A joining listener counts as failed after 30 s without a response, and the last chunk's response follows the fsync and verification of the whole
  snapshot. It now counts as responsive during that call, whose timeout grows with the snapshot.
- After `ALREADY_INSTALLED`, Ratis still sends every remaining chunk. The transfer now ends at that reply.

## What failed

With all of that, the first run on a shard of 5 GB ended with an `OutOfMemoryError` in the new node, 40 s after it had installed the snapshot. I had
expected eviction to bound its heap. But Ratis also creates a transaction context for each entry that a follower appends, which holds the entry until it is
applied, and the node received the log faster than it applied it. A follower with 256 MiB of such entries now delays an append for up to 400 ms,
and then takes it as a heartbeat (`ApplyBacklog`). Refusing it would not do: a joining listener that only refuses counts as failed after 30 s.

A new leader has purged its own log as usual, so an election during the catch-up can cost another snapshot.

## Measurements

Each line is one run, with all nodes, the root and the client on the same 3 cores of a busy machine, and one disk. The client overwrites random rows of 1.2 kB through a root,
in calls of 250 rows, and `tc` limits the link to the new node.

| Shard | Writes | Link | Build | Result |
| --- | --- | --- | --- | --- |
| 200 MB, three voters, snapshots every 32 MB | 4 MB/s | 8 MB/s | 6331c605 | 3 snapshots, and still behind after 181 s |
| | | | New | 1 snapshot, caught up in 82 s |
| 5 GB, one voter and a joining listener | 20,000 rows/s offered, 17,700 on average | 125 MB/s | 6331c605 | 2 snapshots, and still behind after 300 s, with its next entries purged again |
| | 18,500 on average | | New, without `ApplyBacklog` | 1 snapshot, then `OutOfMemoryError` |
| | 16,500 on average | | New | 1 snapshot, installed after 137 s, and caught up in 333 s |

Three voters of 5 GB did not fit the disk space or the cores. The last run had 18,400 rows/s until the installation and about 15,200 during the replay, when both nodes
applied entries on the same cores. Its leader had 7.0 GB on disk before the join and 15.1 GB at the peak, of which the log was 3.2 GB. Most of the rest is the pinned snapshot's files, which compaction
had replaced. The old build also peaked at 15.0 GB. Calls took 49 ms at the median and 176 ms at p99, against 41 and 186 ms. One call failed, either during the initial load or later, and left no log line.

## Snapshots during a bulk load

A load of 10 million posts into one shard left 14 GB of log, and filled a voter's disk. Its snapshots had timed out. The scheduler asked Ratis for each, and that has two faults. Ratis serves the request on the
thread that applies entries, only after all committed ones, and a node that is the load's bottleneck always has some. And each request starts a timer that is never canceled, which 30 s later fails whichever
request is pending then. The log is purged only up to the snapshot before the last, so every failure adds to it. Ratis did nothing with the result, so the scheduler now publishes the checkpoint itself.

One run each of `store.StoreMeasurement`'s load of 3 million rows of 1.2 kB. Three voters and the client shared 3 cores, and node 3 had a niceness of 5.

| | Failed snapshots | Largest log of the leader, node 2 and node 3 | Load | Node 3 at the end |
| --- | --- | --- | --- | --- |
| Ratis's request | 1 on the leader, 2 on node 3 | 826, 552 and 1,638 MB | 126 s | 19 s behind |
| Published by the scheduler | None | 550, 550 and 794 MB | 105 s | Current |

The load of 10 million was not repeated. A leader still keeps its log for a member that is behind, up to the limits above.

## Three voters on 32 cores

An attempt on commit 49d981d7 gave no figure. It reached its script's limit of 330 s, which included the load of 5 GB in calls of 250 rows, and it printed no progress.
So it does not show whether the load or the catch-up was slow. The script allowed the catch-up 190 s, which leaves under 140 s for the load, and on 3 cores it had loaded 600 MB in 28 s.
In that smaller run, an emptied voter caught up in 18 s with one snapshot, at 5,000 rows/s. **20,000 writes/s on 5 GB is still not shown.**
