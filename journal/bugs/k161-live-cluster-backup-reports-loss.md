# K161: a live backup of a healthy Cluster reported lost writes

**Found.** An independent test of the operator's tools backed up a Cluster of release 0.1 that took 30 writes a second. Each attempt failed, and advised a restore.

**Cause.** The check of [K37](k37-migration-copies-stale-primary.md) read the histories before the witnesses, so a commit between the two looked lost.

**Fix.** `ShardHistories` reads the witnesses first.

**Test.** `ValkeyShardHistoriesTest.commitsDuringTheReadAreNotReportedAsLost` commits before each command of the read.

**Cost.** None.
