# K253: a SQLite database that came back from another volume was refused

**Found by** an independent test of the fixes to files and connectors. The error's only remaining advice was to delete the log,
which held acknowledged writes.

**Cause.** Such a move makes a copy, which cannot be told from a restored backup.

**Fix.** The error says to delete only the record in that case.

**Test.** `WalOwnerTest.refusalSaysHowToKeepTheLogOfACopiedDatabase`. The reproduction script follows the old advice, so it still reports the
bug.

**Cost.** None.
