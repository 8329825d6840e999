# K193: `retire --undo` during an outage of the store failed every cached row

**Found by** an independent test of the core. Four seconds into an outage, undoing the retirement of a feature that no model read made all 40 cached candidates `FETCH_FAILED`.

**Cause.** Cached rows had been converted by the earlier list of retired features, so a root emptied its cache.

**Fix.** A cached row [no longer depends on that list](k191-retained-values-listed-as-absent.md), and the invalidation is deleted.

**Test.** `OmissionResolverTest.cachedRowsStayReadableWithAndWithoutTheirValues` reads retired features from rows that were cached while they were retired.

**Cost.** That of K191.
