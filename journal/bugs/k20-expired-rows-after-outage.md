# K20: the store returned expired rows after an outage

**Found.** An independent test that checked clients' histories paused all store nodes for 50 s. Rows that had expired meanwhile
were scored again, 45 s after their expiry.

**Cause.** A read judged expiry by the last applied entry's time, and assumed that it was at most a tick older than the proof. After an outage,
the first proof precedes the first new entry.

**Fix.** A read uses the [shard's clock](k17-wrong-leader-clock.md) at the time of its proof, unless the last entry is later.

**Rejected.** Withholding proofs until the term has an entry misses a leader that resumes in its old term. Requiring a recent entry would
end reads whenever the disks are slow or full.

**Test.** `ClockFaultTest.readsOmitExpiredRowsBeforeAnEntryHasTheNewTime`.

**Cost.** Two replicas at one index may disagree about a group around its expiry time, as their proofs differ in age.
