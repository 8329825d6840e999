# K513: a canary user's failover went to a rolled-back version

**Found by** an independent test of the last fixes to replicas. Both leaves with the canary were paused, and a third had the
stable version.

**Cause.** [K483](k483-paused-replicas-block-failover.md)'s fix skipped the middle one of three preferences.

**Fix.** Each preference is tried in order.

**Test.** `FaultScenarioTest.failoverFromPausedCanaryLeavesPrefersTheStableVersionToAStaleOne`.

**Cost.** None.
