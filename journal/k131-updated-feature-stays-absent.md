# K131: an update of one of several omitted features was never scored

**Found by** an independent tester (a model) of the root's fixes. A row omitted two retired features. One was reloaded by an update and
restored, but the candidate stayed `GROUP_NOT_WRITTEN`.

**Cause.** The update stored its value in the omitting layout. The layout that omits only the other feature did not exist in the store, and
a change's rule cannot add one.

**Fix.** A root's `OmissionResolver` converts a fetched row whose omitting layout has a value for a feature that is not retired. If it has
passed on such values while the feature was retired, the root clears its cache when the retirement is undone.

**Test.** `OmissionResolverTest.featureThatIsNoLongerRetiredIsReadableWhereARowHasItsValue` and
`RowCacheTest.invalidatingAllRowsAlsoDiscardsTheFetchesInProgress`.

**Cost.** That conversion goes value by value, until the group is written again. A root creates at most 64 layouts for rows that also lack a
feature which is not retired. In further such rows, all features that were retired at their write are absent.
