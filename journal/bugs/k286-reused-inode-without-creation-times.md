# K286: without creation times, a reused inode number hid a restored SQLite file

**Found by** an independent test of the later fixes. It is [K201](k201-restored-sqlite-file-reuses-inode.md) on ext4 with
128-byte inodes: after a killed root, `rm` and `cp` restored a file, and the old log undid the restore.

**Cause.** The record has only inode numbers there ([K252](k252-sqlite-without-creation-times.md)), and the copy got the deleted file's
number.

**Fix.** On such a file system the record includes a hard link to the database, so the number stays in use. It goes with the record.

**Test.** `WalOwnerTest.databaseThatIsDeletedAndRestoredIsRefusedWithoutCreationTimes`. It replaces an expected failure that overwrote the
file in place, which no record of identity can notice and the docs forbid.

**Cost.** There, a deleted database keeps its disk space until the store is opened again, and `cp -r` of an open store copies the database
twice. A file system with neither creation times nor hard links gets a warning.
