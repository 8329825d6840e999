# K306: a deletion without an event time counted expired entities

**Found by** an independent test of the core. After a mass expiry, `deleted_count` included up to 495 of 1,000 entities that had
expired seconds before.

**Cause.** The outcome came from the stored row, which stays until the sweep reaches it.

**Fix.** Under rule version 3 it comes from the row as a read at the commit time would see it. The stored result is the same.

**Test.** `ChangeRuleTest.deletionWithoutATimeDoesNotCountAnExpiredEntity`.

**Cost.** Such a deletion decodes the entity's metadata.
