# K195: `debug_inputs` listed a stored value as absent

**Found by** an independent test of the core. A row that omitted one retired feature had every retired feature of the group under `_absent`.

**Cause.** `InputWriter` decided by the layout, which is the same for all sets of omissions.

**Fix.** It reads the row's [record of retained values](k191-retained-values-listed-as-absent.md), as scoring does. The feature log has the same writer.

**Test.** `OmissionResolverTest.debugInputsListOnlyTheOmittedFeaturesAsAbsent`.

**Cost.** None.
