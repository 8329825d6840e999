# K321: the node token can exhaust a registry member's heap with watches (open)

**Found** as a gap of the [limit on registrations](registrations-fill-heap.md), and then run on three members with heaps of 1.5 GiB. A stock client with the node token watched
paths of 1 MB. Its member ran out of memory after 1,586 watches, and the other two went on serving. No node of trimfan sets such watches.

Creating and deleting 600 znodes of 1 MB, one at a time, ended no member. Concurrent large requests were not run.

**Cause.** ZooKeeper keeps each watched path until the watch fires or the connection ends, also if no such znode exists, and has no limit for that.

**Why it is open.** No fix was built. A watch is set on the client's own member, so the leader's guard on writes never sees it. A limit needs a watch manager of our own
that counts bytes per connection, for both kinds of watch and for those that a reconnection restores. A mistake there loses an ordinary node's watch, and so a rollback, which is worse than this bug.

**Test.** `RegistrySecurityTest.watchesAreLimitedInSize`, which is expected to fail.
