# K303: the two-failure runbook emptied a shard whose survivor was still loading

**Found by** an independent test of the operator's tools. Two disks were lost, and the operator overrode the two empty voters
while the third opened its replica. They elected each other, and a backup verified 0 of 1,000 rows.

**Cause.** A loading node reports no log, so the override ignored it as missing. The new log started again at term 1, so its entries had the
terms and indexes of the survivor's.

**Fix.** An override does not ignore a voter that responds and has a log or is loading one. It also needs one log with entries, so empty
voters never start a second log.

**Test.** `DiskFaultTest.anOverrideWaitsForAVoterThatIsLoading` and `VoteGuardTest.overrideNeedsOneLogWithEntries`.

**Cost.** A voter whose load hangs must be stopped before an override takes effect. A shard without any log cannot be overridden, and needs
a restore into a new store.
