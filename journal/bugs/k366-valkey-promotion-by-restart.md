# K366: a Valkey replica that is promoted by a restart waits for itself (open)

**Found by** an independent test of the clients and connectors. After a restart without `replicaof`, every write failed after 30
s, until `admin forget-store-replicas`, which the error names. No write was lost.

**Cause.** The list of replicas is among the rows, so the replica inherits it. `REPLICAOF NO ONE` leaves a second replication ID, on which
the list is dropped. A restart leaves none, and looks like a restart of the primary, where the list must stay
([K25](k25-replica-forgotten-by-primary.md)).

**Fix.** None. Dropping the server's own address was considered and not built: behind a sidecar proxy, the primary and a replica can both
appear as `127.0.0.1:6379`, and a write that skips a real replica can be lost in the next failover. That is worse than one command after
such a promotion.

**Test.** `ValkeyStandaloneSafetyTest.replicaThatIsPromotedByARestartDoesNotWaitForItself`, expected to fail. It waits for the
replica's first rewrite of its append-only file: a Redis 7 replica that is killed earlier restarts empty, and so without the list.

**Cost.** None.
