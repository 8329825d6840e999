# Record 18: only a running process noticed that Valkey had lost writes (partly open)

**Found.** The documents recorded it, and an independent test of the connectors confirmed it: a root that starts after the loss scores the old rows.

**Cause.** The commit counts were in the server and in the memory of running processes. A server with an old disk is, byte for byte, one that never had the later
writes. [K26](k26-valkey-write-before-fsync.md) removes the losses that need no operator. An old disk, `FLUSHALL` or a forced failover needs a durable witness elsewhere.

**Fix.** `CommitWitness` keeps the latest commit in the registry, as the name of a znode that the node token may create, so older members take it too. A root reads it
before any row, and a load before any write. Both then treat it as a commit that they have seen themselves.

Three false alarms had to be excluded:

| Case | Why there is none |
| --- | --- |
| A power loss drops a commit that was visible but not synced, with `aof_directory`. | The reporter syncs the files first. |
| A restore or copy fills a new server at the old address. | A [verified](k327-interrupted-restore-accepts-loss.md) import into a server without a history accepts all earlier losses. |
| The registry is restored, or the cluster moves to another address. | A backup omits the reports, and each belongs to one address. |

**Rejected.** A report before each acknowledgement would close the rest. But every write would wait for ZooKeeper, 150 roots would send it up to 15,000
conflicting transactions per second, and its outage would stop all writes.

**Tests.** `ValkeyLossTest`, with a real root. `ValkeyStandaloneSafetyTest.lossIsNoticedByAProcessThatStartsAfterIt` has no registry, and is still expected to fail.

**Cost.** Up to four registry writes per second and root while a Valkey store is written. Such a root warms up only once it has read the registry. A server that is emptied and
loaded again needs `accept-store-restore`, as it already did under running roots. A holder of the node token can forge a report, which stops the store until that command.

## Commands

`features delete` and `load --catalog` reported nothing, so a loss of their writes went unnoticed if no root ran. They now run a witness too, whenever the selected cluster's store has their
host, port and database. Both work without a registry in release 0.2, so they only warn if it is down. That delays `load --catalog` by about 6 s.

A backup or copy that [could not read the record](k262-commands-ignore-commit-record.md) warned, said "verified", and left a result that no later check compares. It is now refused, unless `--allow-unchecked`
is passed. The option still compares when the registry answers, so a scheduled backup can always pass it.

**Test.** `ValkeyLossTest.commandsWithoutARootRecordTheirWritesAndDuplicateNoUncheckedStore`.

## What stays open

| Lost writes | Why |
| --- | --- |
| Those of a registry outage, or of a command without a cluster, that no root outlives | No fix is possible while such writes are accepted, as the documents promise. Roots and commands keep no state on disk. With and without the lost write, every disk is the same afterwards, so a new root must act the same, and refusing both stops a healthy store after each power loss. |
| Any, if the registry is restored too | The same: the only record is gone. |
| Those of the last 0.25 s before every writer is killed | A fix is possible, and was measured but not adopted. |

That fix acknowledges a write only after its report. A prototype of the waiting ran `CommitReports.advanceReport` from one session per root, with one report in progress and at most 100 per second each,
against three real members with 800 leaves registered. All shared 3 cores of a busy machine, for 10 s per row, so the times are pessimistic.

| Roots | Added to each write: median | p99 | Reports per second |
| ---: | ---: | ---: | ---: |
| 2 | 6 ms | 48 ms | 131 |
| 20 | 31 ms | 66 ms | 615 |
| 150 | 105 ms | 248 ms | 958, which saturated the cores |

So the earlier estimate of 15,000 transactions per second was too high: the registry saturates first, and rollbacks then share it with the reports. Writes would also stall for each of its elections, or go
unreported as they do now. The gain is a disk that is older than the last write, yet has every write up to 0.25 s before all writers died. A power loss or a failover to a replica that writes waited for gives no such disk.
