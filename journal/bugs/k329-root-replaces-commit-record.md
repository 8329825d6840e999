# K329: a root on an unfinished restore replaced the registry's commit record

**Found by** an independent test of the fixes for K327 and K328. Valkey returned empty, and `features restore` failed at `maxmemory`. The first root reported `regressed`. A second one reported `proven`, and gave 19 of 100 acknowledged entities the cold-start row. In another variant, the intact disk returned and counted as regressed.

**Cause.** A process polls the server before it reads the registry, so it remembered the unfinished restore's epoch. `CommitWitness` reported that later epoch although the server was regressed, which dropped the lost one.

**Fix.** `CommitHistory.getLatestPosition` returns the registry's position until a comparison that began after `requirePosition` finds no loss. Roots and commands share this code.

**Test.** `ValkeyStandaloneSafetyTest.laterEpochOfARegressedServerDoesNotReplaceTheRequiredPosition`. It fails without the fix. The original reproduction passes in both variants.

**Cost.** None in formats or speed.

A root that still ran when the intact disk returned found it regressed, which is [K425](k425-unfinished-restore-regresses-intact-disk.md).
