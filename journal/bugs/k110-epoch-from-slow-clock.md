# K110: nodes ignored a registry that was restored with a slow clock

**Found by** an independent test of the operator's tools. The restoring machine's clock was 10 minutes behind the latest epoch, which the backup lacked. A
rollback was saved, and the leaf ignored it.

**Cause.** The clock was the only bound on a lost epoch, and nodes drop lower revisions.

**Fix.** A node that reads a lower revision than it has read before, or finds another cluster, reports its epoch (`EpochReports`). Members start an epoch
above any report within a second. On an existing ensemble, the restore and every change to a deployment do. A field in the node's record was rejected,
because earlier releases refuse unknown keys; they never list the directory that holds the reports.

**Test.** `RecoveryAdminTest.restoreSupersedesEpochOfClockThatWasAhead`, with and without a member that maintains the tree.

**Cost.** One more read-only transaction per change to a deployment. A holder of the node token can cause a new epoch, which changes no content. A node
reports only what it has read from the registry itself, and a node of an earlier release reports nothing.
