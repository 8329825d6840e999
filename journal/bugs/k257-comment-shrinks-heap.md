# K257: a comment in a root's file could set its heap

**Found by** an independent test of the fixes to files and connectors. A comment that named `cache_megabytes`, a byte order
mark, or a value on the next line gave too small a heap, and the root did not start.

**Cause.** That of [K223](k223-cache-size-shrinks-heap.md).

**Fix.** `bin/trimfan` skips comments, and accepts the other two.

**Test.** `ReleaseArchiveTest.demoRunsFromTheArchiveAndPrintsWorkingCommands`.

**Cost.** None. A value with an anchor is still misread, and the root then names both sizes in its error.

**A second fix.** A retest found that the first took `-#` in a JSON string for a comment, and misread `0x800`. A comment now needs a space before it, outside
double quotes, and hexadecimal values are read. The same test has both cases. A string that has a space and a hash sign, in single quotes or after an escaped quote, still hides the rest of its line.
