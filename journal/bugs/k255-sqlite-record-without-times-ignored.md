# K255: the record of a SQLite log from an earlier build was ignored

**Found by** an independent test of the fixes to files and connectors. A file that was restored after a kill of commit 0b1c321a
got the old log.

**Cause.** [K201's fix](k201-restored-sqlite-file-reuses-inode.md) changed the record's format.

**Fix.** That of [K252](k252-sqlite-without-creation-times.md): a record without times is compared by inode numbers.

**Test.** `WalOwnerTest.recordWithoutCreationTimesComparesInodeNumbers`.

**Cost.** None.
