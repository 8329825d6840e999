# K21: an expired row was scored during a fault

**Found by** an independent test of the cluster under faults. With two voters down, a root scored a row 26.6 s after an expiry
time that it had cached with the row.

**Cause.** At its expiry an entry only became `CHANGED`, and a changed entry stands in for a failed fetch until it is 29 s old. A row from a
lagging replica was not compared with its expiry time at all.

**Fix.** `CacheEntry.isExpired` also holds from 1.8 s after the expiry time, for cached and for newly fetched rows. The 1.8 s remain because
the cached time is a lower bound: without them a healthy store's answer could count as expired. `EventCheck` no longer excuses an expired
read by a fault.

**Test.** `RowCacheTest.rowIsNotServedAfterItsTtlWhenItsFetchFails` and `rowFromALaggingReplicaIsNotServedAfterItsTtl`.

**Cost.** A root knows only a row's earliest expiry, and not its group. So during an outage all groups of such a row are `FETCH_FAILED`,
also those that have not expired.
