# K8: a restore overwrote acknowledged writes and deletions

**Found.** An independent test of the operator's tools wrote and deleted entities during `features restore`. Both calls succeeded,
the restore printed "Restored and verified", and the backup's rows were scored.

**Cause.** An import replaced any entity. The target then equalled the source, so the verification passed.

**Fix.** With [rule version 2](../rule-versions.md), an import applies only where the store has nothing, not even a tombstone. Otherwise the
entity is kept, and the restore or copy fails with its ID. Merging the two was rejected: a change without an event time cannot be ordered
against a backup, and a skipped update would be missing from the result.

**Test.** `FeatureStoreContract.importKeepsEveryEntityThatTheStoreHas`, on every kind of store.

**Cost.** An upgraded node refuses imports until its whole shard is upgraded.
