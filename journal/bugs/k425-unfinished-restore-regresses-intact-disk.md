# K425: a root that had seen an unfinished restore found the intact disk regressed

**Found by** an independent test of the operator's tools. The store stayed unavailable until `accept-store-restore`. No score
was wrong.

**Cause.** The root's first poll came before its comparison with the registry, and remembered the restore's epoch as required.

**Fix.** When the server lacks the registry's position, the process forgets later epochs, unless it has acknowledged a write in them.

**Test.** `ValkeyStandaloneSafetyTest.epochOfAnUnfinishedRestoreDoesNotMakeTheIntactDiskRegressed`.

**Cost.** None.
