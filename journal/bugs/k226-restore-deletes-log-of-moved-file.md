# K226: a restore deleted the log of a SQLite file that had been moved aside

**Found by** an independent test of the operator's tools. The operator renamed the file under a running root and ran `features
restore`. The renamed file lost every write since its last checkpoint.

**Cause.** [K166's check](k166-restored-sqlite-file-gets-old-log.md) passed a missing or empty database, and SQLite then deleted the log.

**Fix.** Opening the store fails in that case too. The runbook stops the roots first.

**Test.** `WalOwnerTest.logOfAMovedDatabaseIsNotGivenToANewOne`.

**Cost.** Whoever deletes the database after a kill must delete its log too, as the error says.
