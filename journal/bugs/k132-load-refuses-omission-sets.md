# K132: a load stopped at its 65th set of omitted features

**Found by** an independent test of the root's fixes. A file with eight retired features, which rows lacked independently, was
refused at line 75.

**Cause.** [K34's fix](k34-placeholder-zeros-scored.md) made a layout for each set, and limited their number.

**Fix.** There is [one layout for all sets](k133-omission-sets-exhaust-heap.md), and no limit.

**Test.** `OmissionResolverTest.allSetsOfOmittedFeaturesShareOneLayout`.

**Cost.** None known.
