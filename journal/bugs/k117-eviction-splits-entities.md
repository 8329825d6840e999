# K117: Valkey evicted an entity's row and metadata separately

**Found.** An independent test of the clients filled a `rebuildable` store with `allkeys-lru`. 850 of 5,000 rows were scored 35 s after their expiry,
and the rewrites of 802 evicted rows were skipped.

**Cause.** They are two keys. A row without its metadata has no expiry, and metadata without its row still rejects older events.

**Fix.** With an `allkeys-*` policy, both keys of an entity get a time to live. That of the row ends a second after the entity's next expiry, so the server
removes it if no sweep has rewritten it. It also marks a key as one of two: a write first deletes such a key if the other is missing.

**Rejected.** One key per entity, which earlier releases could not read.

A first version also required `maxmemory`, and failed the reproduction script, which sets that after its writes.

**Test.** `ValkeyEvictionTest`.

**Cost.** On such a server, an expired group that no root removes within a second takes its entity's other groups with it. Rows from before the fix or
the policy have no mark until they are written again.

The row's time to live [no longer elapses](k165-expiry-deletes-other-groups.md).
