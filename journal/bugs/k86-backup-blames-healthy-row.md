# K86: a live Valkey backup failed at a group's first write

**Found.** An independent test of the operator's tools began a backfill during a backup, which then advised deleting a healthy entity.

**Cause.** A backup begins with the layouts, and a Valkey scan has no snapshot, so later rows can have others.

**Fix.** The backup reads the layouts again at its end, and if there are more, writes its file again with all of them. A copy's verification also reads them
again before it calls a row malformed.

**Test.** `BackupDirectoryTest`.

**Cost.** In that case only, twice the disk space for a moment. The format is unchanged.
