# K328: a loss that a root could not note in Valkey raised no alert

**Found by** an independent test of the fixes. Valkey had an old disk and was at `maxmemory`. Reads failed as they should, but the store was `unproven`, so `TrimfanStoreLostWrites` stayed silent.

**Cause.** The rejected note threw before the comparison returned the loss.

**Fix.** The comparison returns both. The store is `regressed`, and the poll still counts as failed, which [commands rely on](k282-unwritable-note-hides-loss.md).

**Test.** `ValkeyStandaloneSafetyTest.serverThatRejectsTheNoteOfItsLossIsReportedAsRegressed`.

**Cost.** None.
