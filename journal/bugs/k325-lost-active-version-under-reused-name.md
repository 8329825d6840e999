# K325: a leaf without the registry scored its lost active version under the successor's name

**Found by** an independent test of the fixes. The registry lost the stable version 2, and another file was deployed as 2, which the runbook warns against. A leaf that reached only a root
kept scoring the old file as version 2. This is the part of [K242](k242-lost-version-under-reused-name.md) that its fix left.

**Cause.** In a new epoch a leaf loaded its versions again, but served the active one until then. A deployment has only names, so a leaf without the registry could not tell whether the content differed.

**Fix.** A node that reads a deployment also reads the manifests of its versions, and relays their digests with it. No stored record changes. A leaf stops a version whose digest differs, without a
drain period, and serves the stable version or a rollback target if it holds one. A version with an equal digest stays loaded, which fixes [K224](k224-epoch-drops-rollback-target.md).

**What failed.** Stopping the active version at each new epoch was rejected, since it stops every leaf at once although names are almost never reused. The digests alone passed the reproduction script, but
not a copy that also restarts the root. Only the cut-off leaf then remembered the lost change, so no epoch began, and both files had the same revision. A root now checks its leaves'
records against the registry, as a leaf checks a root's, and reports a lost one.

**Tests.** `NewEpochTest.lostActiveVersionIsNotServedUnderItsReusedName`, `FaultScenarioTest.leafWithoutRegistryStopsScoringUnderReusedName`, `DigestRelayTest`, and in `RecoveryAdminTest`,
`reusedNameUnderTheSameRevisionStartsAnEpoch` and `lostDigestOfOneLeafStartsAnEpochAlthoughAnotherLeafIsCurrent`. The first used to give the leaf no digests, so that only stopping every version could pass it.

**Limits.** The lost file scores until the leaf gets the new deployment: one exchange after a root connects, or after the reported epoch has begun, which on an existing ensemble takes the next change.
The digests cover the versions that the deployment uses. A cut-off leaf that holds none of those keeps serving its lost version, also if that name is published again but not in use.

**Cost.** Root-leaf protocol 7. Each read of a deployment takes one more round trip to the registry, as does each load. A root that hears of a change from a leaf first reads the deployments again.
A leaf whose active version was replaced, and that holds no other, serves nothing until it has loaded one.
