# No lost write, and no stale row

The Cluster design in this entry was removed after commit 03afeb0; see [leaving-valkey-cluster.md](leaving-valkey-cluster.md).

## Problem

An independent check of 0.1 found ten ways in which the Valkey store broke its promises. They have three causes.

| Cause | Cases |
| --- | --- |
| The client did not know which server ran a command. Lettuce reconnects and redirects by itself. | A write waited for the replicas of a slot's old shard. `WAIT` on a new connection covered nothing. Roots kept reading a demoted primary, and one that was cut off. A closed idle connection failed the next command. |
| Nothing could tell an old copy of a shard from a current one. | A primary restarted with an old disk, and its replica copied the loss. A replica that had missed writes was elected. A server had no persistence, or evicted rows. |
| Shards shared one key and one thread. | The key of all layouts was on one shard. One paused primary blocked all writes. |

## The argument

A *commit* is a group of writes to one shard. Its *position* is an epoch, one term of one primary, and a number.

1. **One connection is one run of one server.** No connection reconnects or follows a redirection.
2. **A commit is counted in the shard's own data,** after its rows and on their connection. Replication, append-only files and
   backups keep that order. So a copy that has a position has that commit, and the earlier ones of its epoch.
3. **Every electable copy has a commit before anyone else hears of it.** `WAIT` on the same connection shows that, with an `INFO`
   behind it which shows that the server was the primary throughout. If it was demoted, a partial resynchronization proves that
   its successor has the rows, and the successor counts the commit. Otherwise the write fails.
4. **A majority of the primaries, the witnesses, has the position before the write is acknowledged.** Any half of the other
   primaries therefore knows every acknowledged commit of a shard, whatever has become of that shard's disks.
5. **Nothing serves without the witnessed commits.** A root reads only a server run that it has found, in the last 2 s, to be a
   primary, in the majority, and to have them. `trimfan store` opens a restarted server, to clients and to replicas, only then.
6. **No replica of `trimfan store` is electable.** It has `cluster-replica-no-failover yes`, and its supervisor requests an
   election only if it has the witnessed commits. So by 3, a write may be acknowledged without it.

Step 6 has a race: the supervisor reads the witnesses, a commit without the replica is acknowledged, and the replica is promoted.
The supervisor reads them only after a majority has declared the primary failed. The writer acknowledges such a commit only if,
after step 4, a majority does not suspect the primary. The two majorities share a server, so one side sees the other. If the
supervisor takes over a second from the declaration to the request, it starts again, because the declaration may have been withdrawn.

Steps 1 to 5 also hold on a user's servers. There a loss that we cannot prevent becomes a shard that is not read.

### What it does not cover

- `MIGRATE` is not a commit, so it can lose rows on a user's servers. `trimfan store` has [its own move](store-resharding.md).
- A standalone server is its own only witness, apart from the memory of running roots.
- A user's primary that is replaced but not demoted is read until its own node timeout, or for a standalone server for up to 2 s.
- A failed write may be applied later, by a paused server that resumes.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| Who replicates | A Raft log in front of Valkey | It needs three copies where two and a witness do, and our own code for snapshots and resharding. |
| What identifies history | Replication ID and offset | A restart from an append-only file resets both, so an intact disk looks like an empty one. |
| | One counter | A new writer counts past the lost commits, which hides them. An epoch's count is never continued. |
| | A counter per slot | Exact under resharding, but a root would poll 16,384 of them. |
| Where the witness is | The registry | Loads need no registry, and ZooKeeper would take part in every write. |
| What excludes a stale replica | `cluster-replica-validity-factor` | It measures the time since the last byte. A paused replica reads buffered bytes when it resumes, and looks current. |
| | `min-replicas-to-write 1` | It stops a pair's writes whenever one of the two is down. |
| What closes a restarted server | An ACL on keys | Redis checks the default user's ACL for transactions that it loads from its file, so rows could be dropped. The rules deny only commands that no file contains. |
| How the Cluster forms | `CLUSTER MEET` and `ADDSLOTS` by one node | A node with an empty disk must never do that again. Deriving `nodes.conf` makes the first start the same as a restart with the oldest possible file. |

These were rejected by reasoning, and not built.

## Details that the argument needs

- **The anchor slot.** Every key of a Cluster is in a slot, so the count lives in one of the shard's, and leaves if that slot
  migrates. Its new owner then answers for it, and a root commits nothing to the old shard to start a new count. The anchor is
  the first owned slot in a scattered order: with the lowest or highest, a resharding would change it for every slot that it moves.
- **The writer asks the witnesses before it publishes, too.** Otherwise a primary that is cut off gets a commit witnessed after its
  replica was promoted, and the new primary looks regressed. For the same reason a lagging replica is skipped only after 5 s,
  longer than the Cluster takes to suspect a primary.
- **Only a durable commit is witnessed.** Roots could read the shard's own count instead, but a failover may rightly drop its tail.
- **A standalone server's role is asked with every fetch,** as a `HELLO` in the same pipeline. A poll alone would add its interval
  to the 30 s bound. A Cluster's demoted primary redirects reads by itself.
- **An applied write is never sent again.** It could merge with other groups under the same revision. Each commit starts with a
  round trip that changes nothing, which also finds a closed connection while a retry is still safe.

## What failed

- The closed server's ACL denied `HKEYS`, which the script that accepts a restore called. A restored shard stayed closed for good.
  The first test of that command and the independent checker both found it.
- A primary that restarted with an intact disk was proven while still closed, and its new replication ID replaced the checkpoint that
  its replica had reached. The checker saw 0.7 s of `FETCH_FAILED` at each such restart. The earlier checkpoint is now kept.
- A server closes its idle connections together, so the hedge could fail like the first attempt. It is now repeated once.
  On a busy machine, closing all connections 50 times a second also hit handshakes, and five polls in a row. More attempts were
  the wrong fix: a poll that loses its connection now leaves the proof as it is.

## Cost

One process loaded 500,000 rows of 1.2 kB into `trimfan store` nodes on Valkey 9.1 with `appendfsync always`, and loaded them
again. It then made single writes, and fetches of 170 rows one at a time. Old (0.1) and new clients alternated, each on fresh
servers. Other work held the 32-vCPU machine at a load average of 21 to 94, so small differences mean nothing.

| 4 shards with a replica each | 0.1 | Now |
| --- | --- | --- |
| First load, thousand rows/s | 37, 51, 34 | 44, 39, 39 |
| Second load | 25, 32, 22 | 22, 25, 18 |
| Median single write, ms | 3.7, 3.7, 3.9 | 8.6, 4.4, 6.0 |
| Median fetch, ms | 0.80, 0.62, 0.74 | 0.74, 0.61, 0.69 |
| Client CPU per fetch, µs | 1,717, 1,590, 1,367 | 1,337, 1,020, 1,160 |

| One server | 0.1 | Now |
| --- | --- | --- |
| First load, thousand rows/s | 55, 65, 45, 28, 77, 41 | 47, 38, 48, 28, 43, 64 |
| Second load | 36, 51, 48, 27, 55, 39 | 33, 29, 33, 32, 37, 43 |
| Median single write, ms | 2.8, 2.2, 2.1, 3.5, 2.0, 1.9 | 9.3, 11.9, 6.2, 6.3, 5.0, 6.1 |
| Client CPU per fetch after 4,000 fetches, µs | 650, 590, 410 | 803, 667, 753 |
| The same after 15,000 | 253, 414, 326 | 267, 419, 312 |

By the medians, a load is 10 to 25% slower, except the Cluster's first, which is unchanged. A single write takes two to three
times as long, for the check before it, the count and the witnesses. A warm fetch from one server costs the same; the first three
pairs suggested otherwise, and probably measured the compiler. A fetch from a Cluster is cheaper, since each shard's commands are
now dispatched together.
