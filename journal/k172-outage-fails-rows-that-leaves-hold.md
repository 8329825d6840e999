# K172: in an outage, a rollout failed rows that another partition's leaf held

**Found by** an independent tester (a model) of the engine's fixes. With the store down, a deployment on one partition left all 80 candidates unscored for another
partition's unchanged model, whose leaf had them cached.

**Cause.** A leaf without a mirror makes the request need every row's values. `ScopeCache` dropped a cached revision before it fetched the values, and `FanOut` applied a
failed load to every partition.

**Fix.** An unchanged candidate's row stays in the snapshot without its values, marked as failed. A call that needs them continues without that candidate, at once, and only the results of
its version list it. The snapshot's projections never change during a fan-out, which is the rule that [K171](k171-loaded-values-change-projection.md) broke. Debug and logged requests report values, so they still drop the row.

The first version kept users' rows too. `ReuseScheduleTest` failed at once, because leaves cache no users.

**Tests.** `RowCacheTest.revisionOutlastsAFailedFetchOfItsValues` and `ReuseScenarioTest.rowsWhoseValuesCannotLoadFailOnlyTheVersionWhoseLeafLacksThem`. The simulation's checker required one snapshot to explain
every result. It now also accepts `FETCH_FAILED` for a row without values after a failed fetch, if all results of the version agree.

**Cost.** A response can name a revision for a candidate that is `FETCH_FAILED`. During an outage, each set of missing values is projected separately, and a canary with a cold cache
has more unscored candidates than the stable version, which can fail its verdict.
