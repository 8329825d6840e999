# K111: garbage collection failed a running backup

**Found by** an independent test of the operator's tools. `admin backup` exited with 1 and said that a version was garbage-collected.

**Cause.** The backup read its index first, and assumed that the artifacts would still exist.

**Fix.** If a read fails and a manifest has changed, the backup starts again. It also syncs its directory after the rename, which no test checks.

**Test.** `RecoveryAdminTest.backupSurvivesGarbageCollection`.

**Cost.** The download is repeated after such a race.
