# Leaving Valkey Cluster

The last commit with this design is 03afeb0. [store-safety.md](store-safety.md), [store-replicas.md](store-replicas.md) and
[store-resharding.md](store-resharding.md) describe it, and [raft-store.md](raft-store.md) its replacement.

## The design, and why it failed

`trimfan store` supervised one server of a Valkey Cluster. Each shard counted its commits, and a majority of primaries, the
witnesses, recorded the count. A guard kept a server closed until it had caught up, and chose the replica to promote. Fences
stopped the writes of a slot while our own mover copied it. Our own client routed reads and writes.

One check lost acknowledged writes in five ways. After those were fixed, a second found three more:

| Fault | Loss |
| --- | --- |
| A primary is paused during a slot move, and returns afterwards | 100 of 100 later changes |
| A replica is paused just before `CLUSTER FAILOVER FORCE`, while its primary recovers | Both copies fell from 20,073 keys to 671 |
| A node takes an address that another store with the same node IDs had used | 542 of 9,000 rows, with every shard `proven` |

All three come from gossip deciding who owns a slot. The wrong guess was that a layer outside the server could veto that.

## What stays

One primary that the user runs, with the checks of its settings, the wait for its replicas and the commit count.

- **Writes are compare-and-set.** A Lua script used to merge groups. With updates and event times it would have had to decode
  packed rows, a second copy of the rules. Now the client reads, applies `ChangeRule`, and stores the result if revision and
  metadata are unchanged. That adds a read of each row; the cost has not been measured.
- **Metadata has its own key,** and in SQLite its own table, so an older root still reads every row during an upgrade.
- **`change_feed=log` is gone,** and now means `tracking`. It only spared a reload after a lost connection.
- **`SWAPDB` sends no invalidation,** so cached rows stayed forever. The monitor now watches that command's line in
  `INFO commandstats`, and a change leaves a gap in the feed's proofs.

## Verifying a copy

A Cluster has no snapshot, and replication offsets also move without any change of a row. So a copy reads the target and then
the source again, and compares sums of the entities' hashes. That one check finds both a changed source and a bad copy.
Expiry changes both sides meanwhile, so each entity is hashed as it will be at a time after both scans. This needs the
revision after an expiry to be independent of when it is applied: it is the old revision XOR the group's layout ID.
