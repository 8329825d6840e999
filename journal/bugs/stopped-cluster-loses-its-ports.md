# A parallel test took the ports of a stopped cluster

**Found by** a run of CI. `ClusterLifecycleTest` restarted a cluster, and a registry member failed with "Address already in use".

**Cause.** A block of ports is reserved only while the process that allocated it, or one of its nodes, runs. The test created its cluster
with `cluster start` and then stopped it. The manifest of another test's cluster from that run lists the same port.

**Fix.** `TestCluster` reserves the blocks of the cluster that it opens. `cluster start` does not do so itself, because the first port of a
block may be a node's in an edited manifest. A user's new cluster can still take the ports of a stopped one, whose start then names the
port.

**Test.** `ClusterLifecycleTest.clusterRestartsWithItsData` checks that the block stays reserved.

**Cost.** None.
