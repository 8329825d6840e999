# K484: a leaf of a partition's previous model scored a lost file under its reused name

**Found by** an independent test of the fixes to versions and replicas. A restore lost a version and its deployment to a cut-off
leaf. After the name's reuse, responses had two different scores for it.

**Cause.** The digests of [K325](k325-lost-active-version-under-reused-name.md)'s fix cover only the assigned model.

**Fix.** A leaf stops a version of any other model when an epoch begins.

**Test.** `NewEpochTest.versionOfThePreviousModelServesOnlyUntilANewEpoch`.

**Cost.** Such a leaf serves nothing until it has loaded its model.
