# K262: commands ignored the registry's record of Valkey's latest commit

**Found** by an independent test of the store. Valkey restarted from an old disk while no root ran. `admin store-status` said `proven`, and
`features backup` and `copy` said "verified". A root on the copy scored the old rows, and no alarm could follow, since the record belongs to the old address.

**Cause.** The fix of [record 18](record-18-loss-without-a-running-root.md) compared the record only in roots and loads.

**Fix.** `ClusterOption.compareStoreWithRegistry` runs before `features get`, `delete`, `backup` and `copy` and the `admin` commands for Valkey. It leaves the same
note in the server as a root, so the command's own connections find the server regressed. It matches the cluster's store by host, port and database.
The target of a restore or copy is not compared, because it is empty by design.

**Test.** `ValkeyLossTest` runs five commands, each on a fresh copy of the old disk.

**Cost.** One registry session and one more connection per command. While the registry is down, a command waits about 6 s, warns and continues: refusing would
block a backup just when it is needed. An emptied server that one of these commands has seen needs `accept-store-restore` before a restore.

**Later.** Without a reachable registry, a command cannot notice the loss. So `backup` and `copy` now [need an option](record-18-loss-without-a-running-root.md) then.
