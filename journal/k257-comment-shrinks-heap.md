# K257: a comment in a root's file could set its heap

**Found by** an independent tester (a model) of the fixes to files and connectors. A comment that named `cache_megabytes`, a byte order
mark, or a value on the next line gave too small a heap, and the root did not start.

**Cause.** That of [K223](k223-cache-size-shrinks-heap.md).

**Fix.** `bin/trimfan` skips comments, and accepts the other two.

**Test.** `ReleaseArchiveTest.demoRunsFromTheArchiveAndPrintsWorkingCommands`.

**Cost.** None. A hexadecimal value or one with an anchor is still misread, and the root then names both sizes in its error.
