# K6: the node token could write ZooKeeper's own znodes

**Found by** an independent test of responses. With only a leaf's token, a stock client created a quota for `/trimfan` and set its
statistics to malformed text. The next write ended all three members, with exit code 0, and each failed again when it replayed its log.

**Cause.** The access policy covered only the znodes that trimfan creates. `/`, `/zookeeper` and `/zookeeper/quota` are open to every client
that has logged in. A member also took any end of ZooKeeper's thread for a shutdown.

**Fix.** `WriteGuardedLeaderServer` authorizes writes by role on the leader, through which all of them pass. The node token may create and delete
direct children of the three directories of registrations, and nothing else. `QuotaFreeDatabase` ignores quotas, so a registry that already has the
malformed one starts again. A member whose ZooKeeper thread ends by itself exits with an error.

Setting ACLs on the three znodes was the first idea. It leaves a gap between the first quorum and the ACLs, in which a node could create `/trimfan`
itself, and a node could still nest znodes under its registration or change that ACL. ZooKeeper's `deleteContainer` has no ACL check at all, but
3.9.6 refuses it from clients.

**Tests.** `RegistrySecurityTest.tokenMayOnlyWriteWhatItsRoleAllows` tries four writes with each token on 16 znodes. `QuotaFreeDatabaseTest`
covers the damaged registry. `RegistryServerTest` covers the failure that sets the exit code.

**Cost.** None measured. A registry is protected while its leader has this release. The size of the registrations was [limited later](registrations-fill-heap.md).
