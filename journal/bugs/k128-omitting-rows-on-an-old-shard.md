# K128: a shard with the old rule lost the updates of rows that omit a retired feature

**Found.** An independent test of the fix of [K34](k34-placeholder-zeros-scored.md) ran a new root against a store node of 729a25e9. A write
without a retired feature erased a newer update, and later updates of that row were skipped.

**Cause.** Such a row has its own layout, and [rule version 1](../rule-versions.md) takes that for another group. Writers used it whatever the shard's version.

**Fix.** Before its first such row, a writer commits an empty batch and asks that replica whether the shard has version 2. Until it has, the writer withholds
those rows, and their calls fail with `UNAVAILABLE`. The check is in the client because an old node cannot refuse anything.

**Rejected.** Using the last heartbeat's status would refuse the first write of a client that is still connecting. Failing the group commit would fail other clients' calls.

**Test.** `FailedWriteTest.rowThatOmitsARetiredFeatureWaitsForRuleVersion2`.

**Cost.** Upgraded roots and commands refuse such rows until the shard is upgraded, and each group commit that has one costs an extra entry meanwhile.
On SQLite and Valkey, nothing tells a new root that an old one still writes, so the upgrade step remains.

The reproduction script stops at the refusal. A copy that repeats a refused first write with the feature, and expects the same scores, passes.
