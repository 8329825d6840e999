# K224: a new epoch made a leaf without the registry drop its rollback target

**Found by** an independent test of the operator's tools. After `admin force-quorum`, a cut-off leaf got the rollback from a
root, but could not load the version.

**Cause.** In a new epoch a version's name may have other content, so the leaf dropped its versions before it had fetched them again.

**Fix.** The leaf keeps each version whose digest equals the one that [comes with the deployment](k325-lost-active-version-under-reused-name.md).

**What failed.** Keeping the old versions by name for when the registry is unavailable passed the reproduction script, but [gave wrong
scores](k242-lost-version-under-reused-name.md). It is undone.

**Tests.** `FaultScenarioTest.leafWithoutRegistryRollsBackInNewEpoch`, and in `NewEpochTest`, `leafWithoutTheRegistryRollsBackToAnUnchangedVersion` and
`changedRollbackTargetIsNotUsedUntilItIsLoadedAgain`. These two replace a test that expected a rollback to a version whose content had changed.

**Cost.** That of K325. A leaf that first hears of the epoch from a node before protocol 7 still drops its rollback target.
