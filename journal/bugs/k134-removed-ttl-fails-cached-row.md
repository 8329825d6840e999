# K134: a cached row whose TTL was removed failed in an outage

**Found by** an independent test of the root's fixes. A row was written again with the same values and no TTL. The store was
down at its former expiry time, and the root listed it as `FETCH_FAILED`.

**Cause.** The root advanced the cached row to the new revision without a fetch, and kept the old expiry time. That was a harmless lower
bound until [K21's fix](k21-expired-row-scored.md) made it final.

**Fix.** A row with a TTL is fetched again after any change.

**Test.** `RowCacheTest.rowWhoseTtlWasRemovedIsServedAfterThatTimeWhenItsFetchFails`.

**Cost.** A backfill of an unread group makes roots read the rows that have a TTL again. Leaves keep their rows.
