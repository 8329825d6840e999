# K104: a leaf scored the zeros of a feature that was retired while it served

**Found by** an independent test of the operator's tools. A leaf without the registry kept serving a replaced model. `catalog
retire` accepted a feature of that model, a writer omitted it, and the leaf scored 0 for it.

**Cause.** `catalog retire` judges use by the deployment records, and the row held a placeholder.

**Fix.** The row [records the absence](k34-placeholder-zeros-scored.md), so the leaf's partition lists the candidate as unscored. The
command cannot know what a leaf without a session serves.

**Test.** `OmittedFeatureTest.omittedFeatureIsAbsent`.

**Cost.** See K34.
