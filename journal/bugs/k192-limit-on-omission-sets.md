# K192: rows past the 64th set of omissions lost the values that they had

**Found by** an independent test of the core. After the retirement of nine features was undone, 191 of 256 rows were `GROUP_NOT_WRITTEN` for a feature that all of them had.

**Cause.** A root made a layout for each set of omitted features, and stopped at 64 to bound its heap.

**Fix.** It [makes no layouts](k191-retained-values-listed-as-absent.md), so the limit is gone.

**Test.** `OmissionResolverTest.featureIsReadableInEveryRowThatHasItsValueWhetherOrNotItIsRetired`, with 256 sets. It replaced a test that asserted the limit.

**Cost.** That of K191.
