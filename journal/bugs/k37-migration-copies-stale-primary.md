# K37: the migration copied a primary with an old disk

**Found.** An independent test of the operator's tools gave one primary of a 0.1 cluster an old disk. The migration exited with 0, and 283 of 870
rows had superseded values.

**Cause.** It chose servers by `nodes.conf` alone.

**Fix.** It starts every server that has data. `ShardHistories` takes from each shard the copy with the most witnessed commits, then the latest epoch, then the
most commits; the last role only breaks ties. If the chosen copies lack a commit that any server has witnessed, it refuses. `features copy` makes the
same check on a running Cluster, in place of a manual step.

**Test.** `ValkeyShardHistoriesTest` and `ValkeyClusterCopyTest.clusterThatLacksAWitnessedCommitIsNotCopied`.

**Cost.** The migration needs memory and disk for the replicas too, and fails if a replica's files cannot be loaded.
