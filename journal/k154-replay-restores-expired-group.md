# K154: a replayed stream restored an expired group

**Found.** An independent tester (a model) of the store delivered two writes with one event time and a TTL, and again after the expiry. Both applied again.

**Cause.** The fix of [K96](k96-skipped-rows-misreported.md) kept only the last write's hash, so the first write counted as a new one.

**Fix.** `WriteFingerprints` keeps the hashes of up to 16 writes at the group's event time. Past that, or after a tie with a write that has no hash
(it had no TTL, or rule version 1 applied it), it keeps none, and every write with that event time is skipped after the expiry, as in 729a25e9.

**Test.** `ChangeRuleTest.redeliveredWritesWithOneEventTimeDoNotRestoreAnExpiredGroup`.

**Cost.** 26 bytes for each further write with the same event time. The hash includes the TTL, so a redelivery after the catalog's default TTL
has changed still counts as a new write.
