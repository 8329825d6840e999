# Record 18: only a running process noticed that Valkey had lost writes (partly open)

**Found.** The documents recorded it, and an independent tester (a model) of the connectors confirmed it: a root that starts after the loss scores the old rows.

**Cause.** The commit counts were in the server and in the memory of running processes. A server with an old disk is, byte for byte, one that never had the later
writes. [K26](k26-valkey-write-before-fsync.md) removes the losses that need no operator. An old disk, `FLUSHALL` or a forced failover needs a durable witness elsewhere.

**Fix.** `CommitWitness` keeps the latest commit in the registry, as the name of a znode that the node token may create, so older members take it too. A root reads it
before any row, and a load before any write. Both then treat it as a commit that they have seen themselves.

Three false alarms had to be excluded:

| Case | Why there is none |
| --- | --- |
| A power loss drops a commit that was visible but not synced, with `aof_directory`. | The reporter syncs the files first. |
| A restore or copy fills a new server at the old address. | The first import into a server without a history accepts all earlier losses. |
| The registry is restored, or the cluster moves to another address. | A backup omits the reports, and each belongs to one address. |

**Rejected.** A report before each acknowledgement would close the rest. But every write would wait for ZooKeeper, 150 roots would send it up to 15,000
conflicting transactions per second, and its outage would stop all writes.

**Tests.** `ValkeyLossTest`, with a real root. `ValkeyStandaloneSafetyTest.lossIsNoticedByAProcessThatStartsAfterIt` has no registry, and is still expected to fail.

**Cost.** Up to four registry writes per second and root while a Valkey store is written. Such a root warms up only once it has read the registry. A server that is emptied and
loaded again needs `accept-store-restore`, as it already did under running roots. A holder of the node token can forge a report, which stops the store until that command.

**Open.** A loss of only unreported writes: those of the last 0.25 s before every root is killed, of a registry outage that no root outlives, or of a command
without a registry while no root runs. A command that cannot [read the record](k262-commands-ignore-commit-record.md) notices a loss only after another process has.
