# K223: a root did not start with `cache_megabytes: 2_048`

**Found by** an independent test of the operator's tools. The root refused a cache that was larger than its heap.

**Cause.** `bin/trimfan` sizes the heap before Java starts, and its pattern ended at the underscore and missed single quotes.

**Fix.** The pattern accepts both.

**Test.** `ReleaseArchiveTest.demoRunsFromTheArchiveAndPrintsWorkingCommands`.

**Cost.** None.
