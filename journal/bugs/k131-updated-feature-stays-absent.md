# K131: an update of one of several omitted features was never scored

**Found by** an independent test of the root's fixes. A row omitted two retired features. One was reloaded by an update and
restored, but the candidate stayed `GROUP_NOT_WRITTEN`.

**Cause.** The update stored its value in the omitting layout. The layout that omits only the other feature did not exist in the store, and
a change's rule cannot add one.

**Fix.** A root's `OmissionResolver` converts a fetched row whose omitting layout has a value for a feature that is not retired. If it has
passed on such values while the feature was retired, the root clears its cache when the retirement is undone.

That conversion, and its limit of 64 layouts, caused K191 to K193. [Their fix](k191-retained-values-listed-as-absent.md) replaced it.

**Test.** `OmissionResolverTest.featureIsReadableInEveryRowThatHasItsValueWhetherOrNotItIsRetired`.
