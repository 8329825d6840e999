# K202: an intact copy of a SQLite directory was refused

**Found by** an independent test of clients and connectors. On a new volume, the copied log got its old inode number and the
database another. The error advised deleting the log, which held acknowledged writes.

**Cause.** That of [K201](k201-restored-sqlite-file-reuses-inode.md).

**Fix.** The same: the copied log has another creation time, so the record does not apply.

**Test.** `WalOwnerTest.copyWhoseLogHasTheSameInodeNumberIsAccepted`.

**Cost.** None.
