# K172: in an outage, a rollout fails rows that another partition's leaf holds (open)

**Found by** an independent tester (a model) of the engine's fixes. With the store down, a deployment on one partition left all 80 candidates unscored for another
partition's unchanged model, whose leaf had them cached.

**Cause.** A leaf without a mirror makes the request need every row's values. `ScopeCache` then drops a cached revision before it fetches the values, so the
failure reaches every partition.

**Not fixed, and not yet attempted.** The row should stay in the snapshot without its values, and be excluded only from the calls that need them.

**Test.** `RowCacheTest.revisionOutlastsAFailedFetchOfItsValues` is marked as expected to fail.
