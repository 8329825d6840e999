# K13: a member killed as the quorum formed started no epoch

**Found by** an independent test of recovery. After the loss of two disks, the member that had voted was killed before it was ready. The
leaf kept serving a version that the registry had lost, ignored a rollback, and was reported as converged.

**Cause.** The need for an epoch was a flag in that member's memory. Separately, a leaf compared its record with what it had last written, not with
what the registry held, and a session can survive a loss of changes.

**Fix.** The voter syncs a marker file before it acknowledges the leader, and deletes it once the epoch is committed (`LossMarker`). That does not help
if the member never returns, or if every disk is equally old, as after restoring machine snapshots. There the nodes notice: after a reconnection they read
their deployments again, and [report](k110-epoch-from-slow-clock.md) a revision that has gone back. A node also compares its record with the stored bytes,
and reads everything again when the epoch changes.

The first fix started an epoch after every election, which needs no decision at all. It passed the reproduction script, and failed the promise check: a leaf
loads its models again in a new epoch, so after each restart of the registry some users of a canary got the stable version.

A node also watches its own record. A killed leaf's delayed registration could replace its successor's and then expire, which left a running leaf
offline at the wrong address. And `admin deregister-leaf` could delete the address of a leaf that had just returned; its commit now fails in that case.

**Tests.** `RecoveryAdminTest.deploymentsBeyondOneRequestAreRestoredAndMovedToNewEpoch` starts a member with the marker. Also
`oldDiskSupersedesWhatNodesRemember`, `RegistryFaultTest.ordinaryElectionStartsNoEpoch`,
`NodeRegistrationTest.leafRegistersAgainAfterDelayedRegistrationOfPredecessor` and `leafThatReturnsDuringItsDeregistrationIsKept`.

**Cost.** A node reads the topology and its deployments after each reconnection.
