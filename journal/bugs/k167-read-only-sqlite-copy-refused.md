# K167: a read-only SQLite snapshot could not be opened

**Found.** An independent test of the operator's tools ran `features copy` on a snapshot from `VACUUM INTO` on a read-only mount. 729a25e9 reads it.

**Cause.** Since [K40](k40-sqlite-file-replaced.md), every open switched the file to WAL, which is a write.

**Fix.** A read-only file keeps its rollback journal, and only the files that exist are watched for replacement.

**Test.** `SqliteStoreTest.readOnlyCopyWithARollbackJournalIsRead`.

**Cost.** None.
