# K171: a slow store after a rollback gave wrong scores

**Found by** an independent test of the engine's fixes. With row reuse, 40 scores of a complete response used values that had
been superseded 39 s earlier, under the newest revisions. No release had this bug.

**Cause.** [K77's fix](k77-canary-failed-cached-rows.md) keeps a row whose newly required group is stale if its fetch fails. A later load of
that row's values, for another partition, replaced it with a row of the same revision and no stale group. The candidate became scorable in
the middle of the fan-out, whose keys still named the old values, and the leaf held those.

**Fix.** `FetchedRows.mergeValues` keeps the earlier row's stale groups, and takes a loaded row only if its readable layouts are the same.
Any other row counts as changed, which restarts the request. That also covers a group that expires between the two fetches.

**Test.** `ProjectorTest.loadedValuesChangeNoProjection`. The simulation's schedules did not find this, and still lack the case.

**Cost.** Such a candidate stays `FETCH_FAILED` in that response.
