# K9: deployments above 1 MiB in all could not be restored or moved to a new epoch

**Found by** an independent test of the operator's tools. With long histories, `admin backup` succeeded and `admin restore` always failed
with "the registry is unavailable". After the loss of two disks, a member never became ready.

**Cause.** Both wrote every deployment in one `multi`, and ZooKeeper closes the connection at a request of 1 MiB. One model could reach that alone,
with 200 changes of incompressible non-ASCII text, and then not even be rolled back.

**Fix.** Each deployment has its own transaction.

- A new epoch writes the cluster record and the topology first. Every member then moves the deployments that are behind, so any of them finishes
  what another has begun.
- A restore (`BackupRestorer`) writes a marker with its run's ID, then the deployments, and last the cluster ID and the topology, which is what nodes
  follow. A repeated run takes over the marker. Changes to deployments and backups are refused while it exists.
- A history that would not fit loses its oldest changes. Any other oversized change gets an error that names the limit.

Raising `jute.maxbuffer` was rejected: it moves the limit, and neither an existing ensemble nor a member of the previous release would have it.

**Tests.** `RecoveryAdminTest.deploymentsBeyondOneRequestAreRestoredAndMovedToNewEpoch`, `historyBeyondOneRequestLosesOnlyItsOldestChanges`, and
`restoreThatStopsAtAnyWriteIsInvisibleAndCanBeRepeated`, which stops one run at each of its writes and races it with a second.

**Cost.** The backup format is unchanged. There is one new znode, `/trimfan/restore`, which earlier releases ignore. Models enter a new epoch some
milliseconds apart.

**Concurrent uploads.** By a reading of the code, they could together exceed the registry's 512 MiB, and a backup of that would not restore. An upload now checks the limit
again after it has created its znode, whose name has its size (`BlobCapacityTest`). That costs one read, and near the limit both of two uploads may be refused.
