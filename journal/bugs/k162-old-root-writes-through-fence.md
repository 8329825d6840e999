# K162: a root of 252ab9c wrote through the fence

**Found.** An independent test of the operator's tools copied the Valkey store of such a root. A later write and a deletion got 200, and the target lacked both.

**Cause.** That release has neither the replica count nor the fence keys that stop later ones.

**Fix.** Each of its commits begins by parsing the fields of `trimfan:layouts` as IDs, and its reads never list them. `LayoutsFence` adds a field that is no ID, so
the commit fails before it writes. A standalone writer of 03afeb0 parses the same fields.

A root of 729a25e9 advised its own `admin forget-store-replicas`, which removed the replica count that stopped it. Its script updates the index of expiries for each
entity, so the fence now renames that index and puts a string in its place. This also works on a `rebuildable` store, and after a restart.

**Rejected.** `min-replicas-to-write` or an ACL, which need rights that the store's user lacks, and affect the server's other users. Refusing a source without a
history, which would stop the upgrade of a store whose roots are already down.

**Test.** `ValkeyStandaloneSafetyTest.fenceIsAnInvalidLayoutIdForOldWritersOnly` checks the field, and
`fenceBlocksTheExpiriesThatOldWritersUpdateAndKeepsThem` the index. Only the reproduction script runs the old root.

**Cost.** The old root's error does not name the fence. A failed write of 729a25e9 may still change its first entity in the source, without indexing its expiry.
