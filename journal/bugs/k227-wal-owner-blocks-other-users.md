# K227: the record of a SQLite log kept other users out

**Found by** an independent test of the operator's tools. After a process with umask 077 had opened a shared store, another
user's backup failed.

**Cause.** `FILE-wal-owner` was created with the process's umask.

**Fix.** It gets the database's permissions, and is readable by all, since it holds only inode numbers and times.

**Test.** `WalOwnerTest.recordHasThePermissionsOfTheDatabase`.

**Cost.** None.
