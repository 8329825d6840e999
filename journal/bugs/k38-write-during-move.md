# K38: a write after a copy stayed in the old store

**Found.** The documents recorded it, and an independent test of the operator's tools confirmed it: a write between `features copy` and the root's
restart got 200, and the new store lacked it.

**Cause.** Only the runbook stopped the writers.

**Fix.** `features copy` fences its source before it reads it, and lifts the fence if it fails. The fence is in the store, and is checked atomically with each
change: triggers in SQLite, a key in Valkey, and a log entry of [rule version 2](../rule-versions.md) in the replicated store. Writers of earlier
releases are stopped by the triggers, by the log, by 0.1's per-slot fence keys in a Cluster, and on a standalone server by a replica count that they
cannot reach. That count does not outlast the epoch, and a `rebuildable` store has none.

**Rejected.** A `--move` option: whoever forgets it loses data, while whoever forgets `--keep-source-writable` gets an error that names the remedy.

**Test.** `FeatureStoreContract.fencedStoreIsReadButNotChangedByOpenClients` on every kind of store, and
`StoreTransferTest.onlyASuccessfulMoveStopsTheSourcesWrites`.

**Cost.** Scripts that copy for another purpose need the option. A copy needs write access to its source, and upgraded nodes in a replicated one. A fenced
SQLite or Valkey store does not reclaim expired rows.
