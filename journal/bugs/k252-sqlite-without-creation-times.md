# K252: without creation times, a restored SQLite file got the old log

**Found by** an independent test of the fixes to files and connectors. On ext4 with 128-byte inodes, even a rename was not
noticed.

**Cause.** Java then reports the modification time, so [K201's record](k201-restored-sqlite-file-reuses-inode.md) stopped applying at the
first write.

**Fix.** The record has times only if its own file shows that the file system keeps them.

**Test.** `WalOwnerTest.recordWithoutCreationTimesComparesInodeNumbers`. Only the reproduction script used such a file system.

**Cost.** There, a reused inode number was still not noticed ([K286](k286-reused-inode-without-creation-times.md)).
