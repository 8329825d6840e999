# K205: a date with a sequence number was refused

**Found by** an independent test of clients and connectors. `posts-2027-01-08-23` and `-24` counted as unordered, which 0.2.0
loads.

**Cause.** Since [K139's fix](k139-partition-order.md), `-23` was an hour and `-24` was not, and the longer timestamp counted as later.
`-100` passed for 1:00.

**Fix.** Only the units that both timestamps have are compared, and three digits are no time.

**Test.** Four cases of `DirectoryLoadTest.laterFileWinsWithNumbersComparedByValue`.

**Cost.** None known.
