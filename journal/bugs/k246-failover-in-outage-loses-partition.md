# K246: in an outage of the store, a paused leaf cost its whole partition

**Found by** an independent test of the root's and the registry's fixes. The healthy replica lacked 5 of 85 rows, whose values the root had dropped. The partition was missing in 5 and 6 of 8 pauses.

**Cause.** Since [K172's fix](k172-outage-fails-rows-that-leaves-hold.md), the frame for the other replica needs those values. The call then waited for the paused leaf, and counted the replica as tried.

**Fix.** A failover continues without those candidates. A hedge still waits for the late leaf, but leaves its replica eligible for a failover.

**Test.** `ReuseScenarioTest.failoverInAnOutageScoresTheRowsWhoseValuesTheRootHas`.

**Cost.** If the suspected leaf answers first after all, its result lists those candidates too.

**Undone.** The attempt to fix [K172](k172-outage-fails-rows-that-leaves-hold.md), which caused this bug, is undone, and this fix and its test with it. That was [a mistake](k326-failover-in-outage-returns.md), and both are back.
