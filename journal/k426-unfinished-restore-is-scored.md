# K426: a root scored what a killed restore had left (open for the replicated store)

**Found by** an independent tester (a model) of the operator's tools. `features restore` into a SQLite file got SIGKILL. A root then gave 75 of 100
entities the cold-start row, with `complete: true`.

**Cause.** Nothing marked a target whose import had not finished.

**Fix.** `restore` and `copy` set an empty SQLite target's schema version to -1 before the first row, and set it back after the verification. Meanwhile, every
other process fails its reads, writes and scans, and earlier releases refuse to open the file. Filling a temporary file and renaming it would not do: after a kill,
a root would create an empty store at the path, and a running root refuses a replaced file.

**Still open** for the replicated store, where no mark was built. The write fence cannot serve, since it stops imports and allows reads, and
every ID belongs to users, so no entity can. A mark needs a new kind of log entry and a field in snapshots and replies, with a rule version for rolling upgrades.
That was not attempted.

**Test.** `StoreTransferTest.unfinishedTargetIsNeitherReadNorWritten` and `unreadableSourceLeavesTheTargetUsable`.
`ReplicatedStoreTest.unfinishedImportIsNotRead` is expected to fail.

**Cost.** One `PRAGMA` per SQLite read and commit. A running root neither reads nor writes the target during a restore. The target of one that fails must be deleted.
