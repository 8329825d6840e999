# K56: a voter whose log ended before its snapshot never caught up

**Found.** An independent test of the store. After a kill during a snapshot's installation, or one damaged bit in the open segment, every
append failed with "gap between entries", also after restarts.

**Cause.** Ratis purges only closed segments that end before the snapshot, and does not report a rejected append as a failure of the log.

**Fix.** `LogFiles` deletes segments that the snapshot covers and that do not lead up to it, or that contradict its term. Ten appends in a row that
fail an assertion reopen the replica. By reading, a failed opening of the log also leaked Ratis's buffer of 22 MB at each attempt, so gaps are now
found before Ratis starts.

**Test.** `DamagedFileTest.aVoterWhoseLogEndsBeforeItsSnapshotCatchesUp`. Both of the reproduction scripts pass.

**Cost.** A start reads the log twice.
