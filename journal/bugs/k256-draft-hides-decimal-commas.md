# K256: a column of decimal commas and words was drafted as a string without a note

**Found by** an independent test of the fixes to files and connectors. Half of its values were `inf` or `unknown`.

**Cause.** Since [K206's fix](k206-draft-fails-on-text-column.md), such a column's `0,5` counted as text.

**Fix.** It counts as a number, so the column gets the same note as with `0.5`.

**Test.** `CatalogInferrerTest.columnOfDecimalCommasAndWordsHasANote`.

**Cost.** None.
