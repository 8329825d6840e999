# K511: a leaf that was moved after a restore scored a lost file

**Found by** an independent test of the last fixes to replicas. Its partition got another model after the epoch had begun, and
the lost version's name was then reused.

**Cause.** [K484](k484-moved-leaf-scores-lost-file.md)'s fix acted only at the start of an epoch.

**Fix.** A leaf stops a version of another model whenever the current epoch has not confirmed it.

**Test.** `NewEpochTest.versionOfAnEarlierEpochStopsWhenItsPartitionGetsAnotherModel`.

**Cost.** As for K484.
