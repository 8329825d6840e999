# K483: two paused replicas blocked the failover to a stale one

**Found by** an independent tester (a model) of the fixes to versions and replicas. Every response missed its partition during the pause. No
release had this bug.

**Cause.** [K433](k433-cut-off-leaf-keeps-rolled-back-version.md)'s preference selected the second paused replica, and the call gave up
since that was ejected.

**Fix.** After the first attempt, a replica that answers goes before a preferred one that is ejected.

**Test.** `FaultScenarioTest.callFailsOverToAStaleLeafIfTheCurrentOnesArePaused`.

**Cost.** A stale replica answers once the current one has been silent for half of the deadline. See [K514](k514-short-pause-selects-stale-leaf.md).
