# K40: a root kept using a replaced SQLite file

**Found.** An independent test of the connectors removed the store's files and restored a backup under a running root. It scored a superseded row for
45 s, and acknowledged a write into the unlinked file.

**Cause.** Connections keep their files, and nothing compared those with the path.

**Fix.** `SqliteFiles` compares the identity of the database, its log and its shared memory with the path's, at each read, commit and proof. After a change
they fail until the process restarts. A file with a rollback journal, as from `VACUUM INTO`, is now switched to WAL too.

**Rejected.** Reopening: the new file may be half restored, or lie beside the old one's log, which would corrupt it.

**Test.** `SqliteStoreTest.replacedFileIsNeitherReadNorWrittenNorProven`.

**Cost.** Three `stat` calls per fetch, and a restart of the roots after such a restore.
