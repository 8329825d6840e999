# K224: a new epoch makes a leaf without the registry drop its rollback target (open)

**Found by** an independent tester (a model) of the operator's tools. After `admin force-quorum`, a cut-off leaf got the rollback from a
root, but could not load the version.

**Cause.** In a new epoch a version's name may have other content, so the leaf drops its versions before it has fetched them again.

**Fix.** None. It needs each version's digest in the deployment, which is a new record and protocol version.

**What failed.** Keeping the old versions for when the registry is unavailable passed the tester's script, but [gave wrong
scores](k242-lost-version-under-reused-name.md). It is undone.

**Test.** `NewEpochTest.leafWithoutTheRegistryRollsBackAndLoadsTheVersionAgainLater`, which is expected to fail.

**Cost.** None.
