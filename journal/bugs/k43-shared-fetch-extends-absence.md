# K43: a shared fetch extended an absence

**Found by** an independent test of the scoring path. A request that started 1.55 s after an entity's first write got the
cold-start row. The bound is 1 s.

**Cause.** A lookup joins a fetch that is up to 1 s old, and measured the answer's age of up to 1 s from that fetch's start.

**Fix.** `RowLookup` measures it from its own start.

**Test.** `RowCacheTest.sharedFetchDoesNotExtendTheAgeOfAnAbsence`.

**Cost.** Such a candidate is `FETCH_FAILED`.
