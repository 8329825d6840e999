# K201: a restored SQLite file with the old inode number got the old log

**Found by** an independent test of clients and connectors, and separately by one of the operator's tools. After a kill, `tar
-x` or `rm` and `cp` put a backup in place. The root then served the replaced rows, or a corrupt file.

**Cause.** [K166's fix](k166-restored-sqlite-file-gets-old-log.md) identified files by inode number, which ext4 reuses at once.

**Fix.** The record also has each file's creation time.

**Rejected.** An ID in the database, since a backup of the same database has it too.

**Test.** `WalOwnerTest.databaseThatIsDeletedAndRestoredIsRefused`.

**Cost.** None, but it needs [creation times](k252-sqlite-without-creation-times.md).
