# K153: held updates took an entity past its limit

**Found.** An independent test of the store set 105 MiB of an entity by updates with event times. After an expiry or an older deletion,
the entity had 140 MiB, and every backup failed.

**Cause.** A removal turns newer updates into held ones, which are stored in Base64. Only writes and updates are checked against the limit.

**Fix.** With rule version 2, that check counts each value that a timed update has set at an upper bound of its held size.

**Rejected.** Dropping the held updates that do not fit would refuse nothing, but would silently lose acknowledged updates.

**Test.** `ChangeRuleTest.entityStaysWithinItsLimitWhenADeletionHoldsItsUpdates`. The reproduction's set-up now gets `TOO_LARGE` for its last update,
so its script was rerun with that answer accepted.

**Cost.** Timed updates can fill about 94 MiB of an entity instead of 126. A change of an entity above 63 MiB decodes it once more.

## Entities that rule version 1 filled

Those were never checked, so a removal could still take one past a frame. Backups then failed, as did every fetch that named it.

**Fix.** The limit remains for writes and updates. A scan and an import now take an entity of up to 240 MiB, and a fetch counts one
above the limit as if it were at it. The larger import is part of rule version 3.

**Rejected.** Dropping the excess updates, as 0.2.0 drops all of them, or storing them without Base64. Neither helps an entity that has already grown.

**Test.** `OutgrownEntityTest`. With default heaps, entities of 124 and 170 MiB that 729a25e9 had filled also grew to 166 and 228 MiB after the upgrade, and were backed up and restored.

**Cost.** A node and a command need heap for a few copies of such an entity. An entity above 180 MiB, which 0.2.0 could neither fetch nor back up, can still pass 240.
