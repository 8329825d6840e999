# K512: a root never left a subset of leaves with the partition's previous model

**Found by** an independent test of the last fixes to replicas. Every response had the old model, although a fourth replica had
the new one.

**Cause.** [K482](k482-subset-of-stale-leaves.md)'s fix checked only the version.

**Fix.** A leaf with another model does not count towards the subset either.

**Test.** `FaultScenarioTest.rootLeavesASubsetWithThePreviousModel`.

**Cost.** While a partition's leaves load a new model, roots connect to more of them, and to all if none can.
