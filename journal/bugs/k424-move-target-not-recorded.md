# K424: a move to another store recorded no commit for its target

**Found by** an independent test of the operator's tools. The new Valkey server came back empty before the roots had moved to
it. They scored every entity with the cold-start row.

**Cause.** `copy` and `restore` recorded only the store in `cluster.yaml`, which the runbook changes afterwards.

**Fix.** With a cluster selected, they record any Valkey or Redis target under its own name.

**Test.** `ValkeyLossTest.targetOfACopyIsRecordedAndDoesNotHideLaterWritesOfItsSource`.

**Cost.** One small znode per target's address. With the registry down, the command warns after about 6 s.
