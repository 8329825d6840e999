# K11: a verified backup with an entity above 20 MiB could not be restored

**Found.** An independent test of the operator's tools wrote two groups of 10.5 MiB to one user. The backup succeeded, and its
restore into a replicated store timed out with "Connection reset by peer".

**Cause.** An import is one change with the whole entity, and a batch has at most 20 MiB.

**Fix.** The client sends an entity above 16 MiB in parts of 1 MiB. The shard stores them under the writer's key, and imports the entity
atomically with the last. A transfer also limits its pending imports by bytes, since a page of a Valkey backup could exceed the write queue.
An entity could grow to 256 MiB, while a node sends at most 128 MiB at once. So no change may now enlarge one past 126 MiB.

**Rejected.** Limiting entities to 20 MiB leaves existing backups unusable. Larger batches need larger Raft buffers, and block heartbeats.

**Test.** `FeatureStoreContract.importAndScanTakeAnEntityThatIsLargerThanAnyWrite` and `ChangeRuleTest.entityCannotGrowPastItsLimit`.

**Cost.** A new kind of change in [rule version 2](../rule-versions.md), and the new limit. An existing entity above 126 MiB can be restored
only into SQLite or Valkey, and the replicated store refuses it by its ID.
