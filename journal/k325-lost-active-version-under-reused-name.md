# K325: a leaf without the registry scores its lost active version under the successor's name (open)

**Found by** an independent tester (a model) of the fixes. The registry lost the stable version 2, and another file was deployed as 2, which the runbook warns against. A leaf that reached only a root
kept scoring the old file as version 2. This is the part of [K242](k242-lost-version-under-reused-name.md) that its fix left, and whose known issue was removed by mistake.

**Cause.** In a new epoch a leaf loads its versions again, but serves the active one until then. A deployment has only names, so a leaf without the registry cannot tell whether the content differs.

**Why it is open.** No fix was built. Stopping the active version at a new epoch is one line, but stops every leaf at once after each forced quorum or restore, and a cut-off one until the registry returns, although
names are almost never reused. The real fix is that of [K224](k224-epoch-drops-rollback-target.md): a digest per version in the deployment, which needs a new version of the record and of the leaves' protocol.

**Test.** `NewEpochTest.lostActiveVersionIsNotServedUnderItsReusedName`, which is expected to fail.
