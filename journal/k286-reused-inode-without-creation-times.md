# K286: without creation times, a reused inode number hides a restored SQLite file (open)

**Found by** an independent tester (a model) of the later fixes. It is [K201](k201-restored-sqlite-file-reuses-inode.md) on ext4 with
128-byte inodes.

**Cause.** The record has only inode numbers there ([K252](k252-sqlite-without-creation-times.md)).

**Fix.** None yet. A hard link to the database would keep its number from being reused, and has not been tried.

**Test.** `WalOwnerTest.restoredFileWithTheSameInodeNumberIsRefusedWithoutCreationTimes`, which is expected to fail.

**Cost.** None.
