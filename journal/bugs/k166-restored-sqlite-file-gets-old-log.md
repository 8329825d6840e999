# K166: a restored SQLite file got the log of the file that it replaced

**Found.** An independent test of the operator's tools moved a restored file over a running root's, and restarted the root as documented. It served the replaced rows.

**Cause.** SQLite neither checkpoints nor deletes the log of a moved database, and applies a log to any file of the right name.

**Fix.** A process that closes a replaced store checkpoints the log into the file that it had opened, and deletes the log. For a process that is killed or still
runs, `WalOwner` keeps the inode numbers of the log and its database in `FILE-wal-owner`, and an open fails if that log lies beside another database.

**Rejected.** Recording only the database's file key, which would refuse a copy of the directory, or a volume with a new device number. Discarding the log on
open, since it may hold the last writes of a file that was moved by mistake.

**Test.** `SqliteStoreTest.logOfAReplacedFileGoesToItsOwnDatabase` and `copyOfTheWholeDirectoryKeepsItsLog`.

**Cost.** One more small file while the store is open. A file that is overwritten in place or gets the same inode number is not noticed, nor is a log that only
earlier releases have opened.
