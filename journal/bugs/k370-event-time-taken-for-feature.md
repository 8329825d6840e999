# K370: a new feature named `event_time_ms` took over a writer's event times (partly open)

**Found by** an independent test of the core. A stream sent JSON updates with an event time per row and without `groups`. After
someone added a group with a feature of that name, its updates were skipped or applied out of order, all with status 200.

**Cause.** An update without `groups` has every group of its scope, so the key became the feature.

**Fix.** Such an update is refused if its scope has several groups, and the error says to set `groups`.

**Still open:** nothing is lost, but the new group does break that writer. The same request has always been the way to update the feature
itself, so either reading would silently change some writer's data.

**Test.** `FeatureWriteApiTest.updateWithoutGroupsRefusesAnEventTimeThatMayBeAFeature`.
`updateWithoutGroupsKeepsWorkingBesideAFeatureNamedLikeItsEventTime` is expected to fail.

**Cost.** A writer that updates that feature without `groups` must now name them.
