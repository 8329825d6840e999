# K76: failed writes evicted cached rows

**Found by** an independent test of the cluster under faults. 20 s into an outage of the store, a stream of refused updates had
made 98 of 100 cached candidates `FETCH_FAILED`.

**Cause.** A root dropped the rows of a failed call too, because some of it may have applied.

**Fix.** It drops rows only after success. Nothing is promised for a change that was not acknowledged, and the change feed reports any part
that applied, as it does to other roots. Marking the rows as changed was rejected: a changed row without its values must be fetched again,
which is an eviction.

**Test.** `FeatureWriteApiTest.failedWriteKeepsCachedRows`.

**Cost.** After a failed call, its root may use the old row for as long as any other root.
