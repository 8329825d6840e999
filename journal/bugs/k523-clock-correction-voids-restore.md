# K523: a correction of Valkey's clock made a verified restore regressed

**Found by** an independent test of the last fixes. Writes got 503. No release had this bug.

**Cause.** [K503](k503-restore-voided-by-mistake.md)'s fix computed the import's age again in every poll.

**Fix.** A process judges an import once.

**Test.** `ValkeyStandaloneSafetyTest.acceptedImportIsNotJudgedAgainAfterTheClockChanges`.

**Cost.** None.
