# K191: a root that had missed `retire --undo` listed stored values as absent

**Found by** an independent test of the core. A root was paused while a retirement was undone and a model that reads the feature was deployed. Without the registry, it then
listed all 40 candidates as `GROUP_NOT_WRITTEN`, although their rows had the value. [K192](k192-limit-on-omission-sets.md) and [K193](k193-undo-empties-cache.md) have the same cause.

**Cause.** [K131's fix](k131-updated-feature-stays-absent.md) converted a row when it was fetched, by the catalog's list of retired features. That list changes, and can be out of date.

**Fix.** Retirement no longer affects reads. A fetched row keeps its bytes and layout, and records which of the features that the layout makes nullable have a value. That record is part of the row's
shape, so it survives the eviction of the values. A projection reads such a feature where the row has it, and `OmittingGroupConverter` throws rather than write a missing value. The record
depends only on definitions, from the catalog or a leaf's signature. A row with a nullable feature that neither has is [fetched again](k243-unknown-group-hidden-for-27-seconds.md) when that matters.

Other options:

- Reading the presence bit during the projection needs the values, which a root often lacks. Loading them later would change a projection in the middle of a fan-out, as in K171.
- Converting to the full layout, with a list of placeholders, scores zeros wherever that list is lost. A lost record here only makes a value absent.

**Tests.** `OmissionResolverTest`, which compares plain and reuse payloads with those of complete rows, and `OmittedFeatureTest.conversionOfAnOmittingLayoutEqualsARowThatWasWrittenInTheTargetLayout`.

**Cost.** A model that reads such a feature has those rows converted feature by feature in each request, until they are written again. That was not measured. Each set of omissions is a shape in the root's cache,
which [holds 65,535 shapes](k244-omission-sets-empty-cache.md). That takes at least 16 retired features that rows lack independently.
