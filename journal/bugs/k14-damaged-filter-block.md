# K14: a damaged Bloom filter hid rows

**Found.** An independent test of the store. After one zeroed sector on a running follower, it returned superseded values, and merged
later writes with them.

**Cause.** With memory-mapped reads, RocksDB verifies a filter or index block when it opens the file, and keeps using the mapped bytes.

**Fix.** No mapping. Filters and indexes are in the process's memory, and each data block is verified when it is read. An unreadable sector is now a
failed read, and no longer SIGBUS.

**Test.** `DatabaseTest.damageToTheFilterOrTheIndexNeverHidesARow` zeroes each 32 bytes of a table's end in turn. The reproduction script passes.

**Cost.** A row outside the row cache takes a system call and a copy, which was not measured again. Filters and indexes are no longer evictable.
Replicas still do not compare their rows, so one that diverged before this fix stays so until its directory is emptied.
