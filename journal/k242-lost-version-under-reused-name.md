# K242: a leaf without the registry scored a lost version under its successor's name (partly open)

**Found by** an independent tester (a model) of the root's and the registry's fixes. The registry lost a canary's publication, and another file was deployed under that version, which the runbook warns against. A leaf that
reached only a root served the old content under that name.

**Cause.** [K224's fix](k224-epoch-drops-rollback-target.md) keeps the previous epoch's versions by name.

**Partly fixed.** It keeps only the stable version and the rollback targets, and nothing if the new epoch's record has fewer changes than the leaf's last one.

**Still open.** If a stable version's publication is lost, and the operator reuses its name and makes at least as many changes before the leaf sees any, the leaf cannot tell. The same has always held
for its active version. Closing both needs a digest in the deployment, which is a new record and protocol version. Undoing K224's fix would leave the active version's case, and break rollbacks after every epoch.

**Tests.** `NewEpochTest.canaryOfThePreviousEpochIsNotUsed` and `versionIsNotUsedIfTheNewEpochHasFewerChanges`. `lostVersionIsNotUsedAfterAsManyChangesWereRepeated` is expected to fail.

**Cost.** After an epoch, a leaf without the registry no longer serves a canary by user.
