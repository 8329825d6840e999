# K13: a member killed as the quorum formed started no epoch

**Found by** an independent tester (a model) of recovery. After the loss of two disks, the member that had voted was killed before it was ready. The
leaf kept serving a version that the registry had lost, ignored a rollback, and was reported as converged.

**Cause.** The need for an epoch was a flag in that member's memory. Separately, a leaf compared its record with what it had last written, not with
what the registry held, and a session can survive a loss of changes.

**Fix.** Every ZooKeeper leader gets a new epoch. Each member compares the leader's number with the one in the cluster record's zxid, so there is no
decision to lose. A marker file on the voter was the first idea. It fails if that member never returns, and when every disk is equally old, as after
restoring machine snapshots, because then no member sees a loss. A node now compares its record with the stored bytes, and reads everything again when
the epoch changes.

A node also watches its own record. A killed leaf's delayed registration could replace its successor's and then expire, which left a running leaf
offline at the wrong address. And `admin deregister-leaf` could delete the address of a leaf that had just returned; its commit now fails in that case.

**Tests.** `RecoveryAdminTest.oldDiskSupersedesWhatNodesRemember`, `RegistryFaultTest.leaderStartsNewEpochWithoutMemberThatSuspectedLoss`,
`NodeRegistrationTest.leafRegistersAgainAfterDelayedRegistrationOfPredecessor` and `leafThatReturnsDuringItsDeregistrationIsKept`.

**Cost.** Each election rewrites the topology and every deployment, and each node reads its view again. A member whose clock is ahead now raises the epoch at
any election, which [K110](k110-epoch-from-slow-clock.md) makes harmless.
