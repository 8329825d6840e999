# K77: a canary failed the stable version's cached rows

**Found.** The documents disclosed it, and an independent test of the cluster under faults showed it. With the store down, a canary that read a backfilled group made all 100
cached candidates `FETCH_FAILED` for the stable version too.

**Cause.** A root keeps a row past changes of groups that no model reads. Once any model read such a group, `ScopeCache` treated the whole row as absent.

**Fix.** The row is fetched again, and stays in the request as an earlier copy, like a row that lacks a group. A snapshot already hides skipped groups, so only the versions that
read one list the candidate.

**Tests.** `BackfillTest.readerOfASkippedGroupFailsOnlyItsOwnPartitionWhileTheStoreIsDown` and `RowCacheTransitionTest`. Two of the latter's tests asserted the old behavior, and now assert that
the row is kept, marked as failed, and hides the group.

The simulation's checker allowed a debug response to omit skipped groups at any time after the schedule's first failed fetch. It now allows that only for a row whose own fetch failed in
that request. The exemption cannot go: only the store has those values, and naming the revision that the root does have could break the bound of 30 s.

**Cost.** None.
