# K133: writes that omitted different features ended a store node

**Found by** an independent test of the root's fixes. With 20 retired features in a group of 1,400, which rows lacked
independently, 52 small writes exhausted a node's heap, and so did its restart.

**Cause.** [K34's first fix](k34-placeholder-zeros-scored.md) made a layout for each set of omitted features. Its limit of 64 was per call,
and a store keeps every layout for good. My first answer to K132 kept that mistake, since it only added a fallback after 64 sets.

**Fix.** A row that omits any retired feature gets the one layout in which all retired features of its group are nullable. The catalog
bounds the layouts, and not the data.

**Test.** `OmissionResolverTest.allSetsOfOmittedFeaturesShareOneLayout`.

**Cost.** The values that such a row does have need [a conversion](k131-updated-feature-stays-absent.md) once their retirement is undone.
