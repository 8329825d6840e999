# K481: a shadow of a rolled-back version put a stale leaf back in use

**Found by** an independent test of the fixes to versions and replicas. Half of all responses had that version again.

**Cause.** [K433](k433-cut-off-leaf-keeps-rolled-back-version.md)'s fix took any canary's version for current.

**Fix.** A canary counts only on a leaf that the deployment selects for it.

**Test.** `FaultScenarioTest.shadowOfARolledBackVersionDoesNotPutAStaleLeafBackInUse`.

**Cost.** None.
