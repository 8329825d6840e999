# K373: two kinds of ordered file name were refused

**Found by** an independent test of the fix of [K368](k368-more-names-select-older-row.md). `features load` refused files that disagreed on an ID under
`20270109_103000-0029` and `20270109_113000-0030`, and under `year=2027/day=001` and `year=2027/day=020`. Both pairs had loaded before. Nothing wrong was stored.

**Cause.** After a timestamp, `NameAge` took any four digits that end in 00, 30 or 45 for a negative UTC offset. It also took any day directly below a year for
a day of the month, which wraps around.

**Fix.** Such an offset has an hour from 01 to 12, and a number of three or more digits below a year does not wrap around.

**Test.** Both pairs are among the ordered names of `DirectoryLoadTest`.

**Cost.** None. A sequence number such as `-0130` still reads as an offset, so those files can need `--last-file-wins`.
