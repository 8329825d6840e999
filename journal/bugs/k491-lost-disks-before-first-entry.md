# K491: two lost disks before a shard's first entry stopped it for good

**Found by** an independent test of the fixes to voters. Overrides did not help. No write was lost, and no release had this bug.

**Cause.** K402's fix lets only an original disk start a log, and one is no majority.

**Fix.** An override also starts it if every voter answers, and no node has or loads a log.

**Test.** `VoteGuardTest.overrideStartsTheLogIfNoNodeHasOrLoadsOne`.

**Cost.** None.
