# K102: a first `cluster start` that ended late deleted a cluster in use

**Found.** An independent test of the operator's tools suspended the first command, repeated it and loaded rows. When the first got SIGHUP, it killed
the nodes and deleted `state/`.

**Cause.** Its clean-up depended only on its own memory.

**Fix.** A start cleans up only while it holds the `StartClaim`, which any later start takes over under a file lock. It deletes nothing once `cluster.yaml`
exists.

**Rejected.** One lock for the whole command, with which a suspended start would block every other command.

**Test.** `ClusterLifecycleTest.firstStartThatEndsLateSparesTheClusterThatAnotherHasStarted`.

**Cost.** None.
