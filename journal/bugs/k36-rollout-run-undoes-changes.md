# K36: `rollout run` undid another person's rollback or lowered share

**Found by** independent tests of the operator's tools and of recovery. A rollback during the checks of a resuming run was followed by a
new canary and its promotion. A share lowered from 50% to 1% was raised to 80% and promoted.

**Cause.** The run read the canary before its checks, and wrote that share afterwards without a condition. Its later changes required only the same
trial, which a change of share preserves.

**Fix.** Every transaction of the run, the first included, and every poll compare the history with the last entry that the run knows. Anything
since then but a larger share of users stops it. Comparing shares alone would miss a share that was raised and lowered again between two polls.

`rollout promote` had a similar race: having read no canary, it promoted without a verdict whichever one had started meanwhile. It now writes nothing
in that case. A retry after a lost response could also undo a rollback; see [K46](k46-lost-commit-response.md).

**Tests.** `CanaryCommandsTest.resumingRunDoesNotUndoRollbackDuringItsChecks` and `runStopsWhenShareIsLowered`.

**Cost.** One more read per poll. Of two runs that start a canary at the same moment, one now stops.
