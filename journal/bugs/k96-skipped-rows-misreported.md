# K96: `skipped` was wrong in two cases

**Found.** An independent test of the connectors saw that a write whose every feature had a newer update got a revision and was not
listed. Also, after a group had expired, a different write with the same event time was `STALE_EVENT`.

**Cause.** The outcome counted groups, not values. And an expiry advances the group's event time by 1 ms, so that a redelivery does not restore it.

**Fix.** With [rule version 2](../rule-versions.md), the first write is `STALE_EVENT` unless it changes the expiry time, of which roots must hear.
Its event time still counts against older deletions. For the second, a write with an event time and a TTL stores a hash of its values and TTL.
After the expiry, only a write with that hash is skipped.

**Rejected.** Dropping the extra millisecond is simpler, but a replayed stream would then restore its expired posts.

**Test.** `ChangeRuleTest.writeIsSkippedIfUpdatesKeepAllOfItsValues` and `afterAnExpiryOnlyARedeliveryOfTheSameEventTimeIsSkipped`.

**Cost.** About 50 bytes and a hash for each group that has both an event time and a TTL. Groups that 729a25e9 wrote have no hash, so they
still skip every write with their event time after they expire.
