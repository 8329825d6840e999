# K173: in an outage, the expiry of an unread group fails the whole row (open)

**Found by** an independent tester (a model) of the engine's fixes. [K21's fix](k21-expired-row-scored.md) causes it, and had recorded it as a cost. It stays, because the
bug that it replaced scored expired values.

**Cause.** A read returns one expiry time per row, so a root cannot tell which group has expired.

**Not fixed, and not yet attempted.** A read should name the groups that have a TTL, and the root should treat only those as stale.

**Test.** `RowCacheTest.expiryOfAnUnreadGroupKeepsTheRowInAnOutage` is marked as expected to fail.
