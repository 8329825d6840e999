# K25: a write was acknowledged without a disconnected replica

**Found.** An independent test of the connectors cut a replica off, and then restarted the primary, let its backlog expire, or connected another
replica. A write got 200 at once, and the failover lost it.

**Cause.** The history held only a count of replicas, and reset it whenever the replication ID changed, which the same primary does too.

**Fix.** `KnownReplicas` stores the replicas' addresses in the server. Writers and the roots' monitors add to them, and only a promotion or the operator clears
them. A promotion shows in `master_replid2`; a restart from the append-only file leaves that at zero, on Valkey 9.1 and Redis 7.0. `WAIT` returns a
count, so it is accepted only if the same replicas are connected before and after it. Concurrent writers could also move the history's `replicated`
field backwards, so a script now keeps the maximum.

**Test.** `ValkeyStandaloneSafetyTest.disconnectedReplicaIsWaitedForAfterRestartOfPrimary` and `otherReplicaDoesNotReplaceDisconnectedOne`.

**Cost.** A round trip per commit. A replica that returns at another address cannot be told from a new one, so it stops writes until `forget-store-replicas`. So
does a promoted replica that restarts before any root or writer has seen it, and a backup that runs on a server without its replicas.
