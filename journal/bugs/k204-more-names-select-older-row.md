# K204: rotated, zoned and 12-hour names selected the older row

**Found by** an independent test of clients and connectors. A load stored the older row for `posts.jsonl.2` and `.1`, for times
with different UTC offsets or with PM, and for a day above the name of a month.

**Cause.** `NameAge` took each of these numbers for ascending.

**Fix.** These names show no order. Different offsets still do if the dates are two days apart, so that a table across the end of summer
time loads.

**Rejected.** Trusting no name, which would break the documented order of `part-9` and `part-10`.

**Test.** Seven cases of `DirectoryLoadTest.numbersThatShowNoAgeOrderNoFiles`.

**Cost.** Such files need `--last-file-wins` if they disagree.
