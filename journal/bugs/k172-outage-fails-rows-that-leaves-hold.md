# K172: in an outage, a rollout failed rows that another partition's leaf held (open)

**Found by** an independent test of the engine's fixes. With the store down, a deployment on one partition left all 80 candidates unscored for another
partition's unchanged model, whose leaf had them cached.

**Cause.** A leaf without a mirror makes the request need every row's values. `ScopeCache` dropped a cached revision before it fetched the values, and `FanOut` applied a
failed load to every partition.

**What failed.** Keeping an unchanged candidate's row in the snapshot without its values let only the version whose leaf lacked them list it. That caused
[K246](k246-failover-in-outage-loses-partition.md), and needed a weaker check in the simulation. It also made a response name a revision for a candidate that is
`FETCH_FAILED`, which `bin/check-promises` reported 1,446 times. It is undone.

No rollout is needed: a later test showed it with one replica that lacked 5 rows.

**Test.** `ReuseScenarioTest.rowsWhoseValuesCannotLoadFailOnlyTheVersionWhoseLeafLacksThem`, which is expected to fail. It replaced a test of `RowCache` that demanded a revision after a failed fetch, which was that attempt's mistake.
