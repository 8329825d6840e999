# K368: three more kinds of file name selected the older row

**Found by** an independent test of the fix of [K254](k254-further-names-select-older-row.md). They were negative UTC offsets
after a time with other separators (`20261101_013000-0400`), an hour in a directory above `30PM`, and `year=2027/day=31` before the next
month's `day=1`.

**Cause.** Each check knew too few spellings. Offsets were found by the separator before them, AM and PM only in the first name that
differs, and a year counted as the month above a day.

**Fix.** An offset is also found directly after any timestamp. A plain number above a name with AM or PM shows no order, nor do hours or
distant days directly below a year.

**What failed.** The first fix took the sequence number in `20270109_113000-0030` for an offset, and `day=020` for a day of the month, so an
independent test got ordered files refused. An offset now has an hour from 1 to 12, and three digits are a day of the year.

**Test.** `DirectoryLoadTest.numbersThatShowNoAgeOrderNoFiles`.

**Cost.** Those names need `--last-file-wins` if their files disagree on an ID. The rule remains a heuristic: see
[K139](k139-partition-order.md).
