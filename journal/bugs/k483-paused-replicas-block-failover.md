# K483: two paused replicas blocked the failover to a stale one

**Found by** an independent test of the fixes to versions and replicas. Every response missed its partition during the pause. No
release had this bug.

**Cause.** [K433](k433-cut-off-leaf-keeps-rolled-back-version.md)'s preference selected the second paused replica, and the call gave up
since that was ejected.

**Fix.** After the first attempt, a replica that answers goes before a preferred one that is ejected.

**Test.** `FaultScenarioTest.callFailsOverToAStaleLeafIfTheCurrentOnesArePaused`.

**Cost.** If the only current replica is silent for about 40 ms, a stale one answers, until [its version is refused](withdrawn-versions.md). Pauses of 60 to 300 ms gave 6 to 30 such responses at 100 requests per second.
