# K263: an expiry sweep on an old disk made the intact disk look regressed

**Found** by an independent test of the store, in the fix of [record 18](record-18-loss-without-a-running-root.md). Valkey started from an old disk
with a row past its TTL, and a root started before the registry. The root rightly refused that disk, but then also the intact one, even after a restart.

**Cause.** Every open store swept after 500 ms, before any comparison with the registry. The sweep committed in a new epoch on the old disk. The root reported
that commit, which replaced the true record, and the intact disk lacked it. A backup of the old disk could make the same commit.

**Fix.** A client of a durable Valkey or Redis server sweeps only after `CommitTracker.enableSweeps`, which `CommitWitness` calls after its comparison.

**Rejected.** Withholding reports while the server is regressed. Without sweeps, a new epoch on an old disk holds a client's acknowledged writes, so the alarm
is true. Writers of earlier releases still sweep at once.

**Test.** `ValkeyStandaloneSafetyTest.expiryOnAnOldDiskDoesNotMakeTheIntactDiskRegressed`. `FeatureStoreContract` now enables sweeps, as a root does.

**Cost.** Only roots, and loads without `--catalog`, remove expired rows from such a server. Reads omit them either way.
