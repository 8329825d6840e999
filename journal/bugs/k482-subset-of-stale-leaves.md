# K482: a root never left a subset of stale leaves

**Found by** an independent test of the fixes to versions and replicas. All three leaves of its subset had a rolled-back
version, and the fourth replica was never used.

**Cause.** Every serving leaf counted towards the subset.

**Fix.** One with a withdrawn version does not.

**Test.** `FaultScenarioTest.rootLeavesASubsetOfStaleLeaves`.

**Cost.** While leaves load an older rollback target, roots connect to more of them.
