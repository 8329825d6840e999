# K426: a root scored what a killed restore had left

**Found by** an independent test of the operator's tools. `features restore` into a SQLite file got SIGKILL. A root then gave 75 of 100
entities the cold-start row, with `complete: true`.

**Cause.** Nothing marked a target whose import had not finished.

**Fix.** `restore` and `copy` set an empty SQLite target's schema version to -1 before the first row, and set it back after the verification. Meanwhile, every
other process fails its reads, writes and scans, and earlier releases refuse to open the file. Filling a temporary file and renaming it would not do: after a kill,
a root would create an empty store at the path, and a running root refuses a replaced file.

**The replicated store** has a mark in each shard's replicated state, which the changes `START_IMPORT` and `FINISH_IMPORT` of rule version 4 set and remove.
The write fence could not serve, since it stops imports and allows reads, and every ID belongs to users, so no entity could.

- A marked shard refuses fetches, samples, scans and every change but an import, also for clients of earlier releases. Only the importer's own scan passes.
- It refuses the change feed too. A root that was running against the empty store would otherwise keep its cached absences.
- It reports that it is neither readable nor writable, with the reason.
- The importer marks the shards in order, so the first shard decides between two commands. It then checks again that the store is empty, and removes its marks if not.
- A fetch fails once every replica has refused it, and not at the first refusal, since a replica may not have applied the mark's removal yet.

A command that is killed while it removes the marks leaves some shards unreadable, although their rows are verified. A `restore` or `copy` of an earlier release sets no mark.

**Test.** `StoreTransferTest.unfinishedTargetIsNeitherReadNorWritten` and `unreadableSourceLeavesTheTargetUsable`. In `ReplicatedStoreTest`,
`unfinishedImportIsNotRead`, `onlyTheImporterUsesAStoreUntilItsImportFinishes` and `storeWithARowIsNotMarkedForAnImport`.

**Cost.** One `PRAGMA` per SQLite read and commit. A running root neither reads nor writes the target during a restore. The target of one that fails must be deleted, or emptied if it is replicated.
