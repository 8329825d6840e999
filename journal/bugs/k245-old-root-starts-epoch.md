# K245: a root of 0.1 made a canary by user start an epoch

**Found by** an independent test of the root's and the registry's fixes. All leaves then loaded their versions again.

**Cause.** Such a root passes on record version 1, which has the same revision and no canary. A leaf that got it before the registry's record reported a lost change.

**Fix.** An adopted record without a canary matches a stored one whose canary is by user.

**Test.** `AdoptedRecordsTest.recordVersion1OfACanaryByUserIsNoLostChange`.

**Cost.** If a lost change kept the stable version and had no canary, and a canary by user took its revision, no epoch starts. The stored record supersedes it anyway.
