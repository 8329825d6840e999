# K10: garbage collection during a restore deleted the stable version

**Found by** an independent test of recovery. `admin gc` ran during `admin restore`. Both exited with 0, and the stable version had no artifact.

**Cause.** A restore stores the artifacts before the deployments, and until then no version is in use.

**Fix.** Once the deployments are stored, and before they take effect, the restore uploads again every version in use that has lost its artifact.
Collection cannot take it a second time. A lock against collection was rejected, because an earlier release's `gc` would ignore it, and a scheduled
one would fail. Checking in the last transaction and retrying could be starved by repeated collections.

**Test.** `RecoveryAdminTest.garbageCollectionAtEveryWriteOfRestoreKeepsVersionsInUse`.

**Cost.** None without the race.
