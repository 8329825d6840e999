# K165: one group's expiry deleted an entity's other groups

**Found.** An independent test of the operator's tools let a group of 100,000 entities expire in one second, on a `rebuildable` store with `allkeys-lru` and no memory
limit. 75,104 entities lost their permanent group too.

**Cause.** The fix of [K117](k117-eviction-splits-entities.md) made the server delete a row's key a second after its first expiry, unless a sweep came sooner.

**Fix.** The time to live of that key is now only a mark, and never elapses. On such a server a read is a script, which omits a marked row that has no metadata.

**Rejected.** Leaving those rows to the sweep, whose index can be evicted too. A second round trip for the marks, which races with writes.

**Test.** `ValkeyEvictionTest.unsweptExpiryKeepsTheOtherGroups`. `rowExpiresWithoutItsMetadata` still passes unchanged.

**Cost.** Reads of a `rebuildable` store with an `allkeys-*` policy use `EVAL` in place of `MGET`, which was not timed. A backup or a copy of such a store still
includes a row whose metadata was evicted, without its expiry, if no sweep has removed it.
