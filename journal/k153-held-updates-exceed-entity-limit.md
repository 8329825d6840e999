# K153: held updates took an entity past its limit

**Found.** An independent tester (a model) of the store set 105 MiB of an entity by updates with event times. After an expiry or an older deletion,
the entity had 140 MiB, and every backup failed.

**Cause.** A removal turns newer updates into held ones, which are stored in Base64. Only writes and updates are checked against the limit.

**Fix.** With rule version 2, that check counts each value that a timed update has set at an upper bound of its held size.

**Rejected.** Dropping the held updates that do not fit would refuse nothing, but would silently lose acknowledged updates.

**Test.** `ChangeRuleTest.entityStaysWithinItsLimitWhenADeletionHoldsItsUpdates`. The tester's set-up now gets `TOO_LARGE` for its last update,
so its script was rerun with that answer accepted.

**Cost.** Timed updates can fill about 94 MiB of an entity instead of 126. A change of an entity above 63 MiB decodes it once more.
An entity that rule version 1 filled past that bound was never checked, and can still outgrow the limit on a removal.
