# K154: a replayed stream restored an expired group

**Found.** An independent test of the store delivered two writes with one event time and a TTL, and again after the expiry. Both applied again.

**Cause.** The fix of [K96](k96-skipped-rows-misreported.md) kept only the last write's hash, so the first write counted as a new one.

**Fix.** `WriteFingerprints` keeps the hashes of up to 16 writes at the group's event time. Past that, or after a tie with a write that has no hash
(it had no TTL, or rule version 1 applied it), it keeps none, and every write with that event time is skipped after the expiry, as in 729a25e9.

**Test.** `ChangeRuleTest.redeliveredWritesWithOneEventTimeDoNotRestoreAnExpiredGroup`.

**Cost.** 26 bytes for each further write with the same event time.

## After a change of the default TTL

The hash has the TTL that the root resolved, so a redelivery after a change of the catalog's default counted as a new write.

**Fix.** A write now says whether its TTL is a default, in a trailing byte that earlier releases ignore. With [rule version 3](../rule-versions.md), the record also has a hash of the values
alone for such a write. If a recorded write has no such mark, every write with its event time and a default TTL counts as a redelivery.

**Rejected.** Leaving the TTL out of the hash would skip a client's deliberate second write with another `ttl_s`, and roots of the earlier release that
share a SQLite or Valkey store would not find their hashes.

**Tests.** `FeatureWriteApiTest.writeThatIsRedeliveredAfterItsDefaultTtlHasChangedRestoresNothing`, and three in `ChangeRuleTest` for mixed versions.

**Cost.** A new rule version, and 27 to 42 more bytes for each group with an event time and a TTL.
