# K367: an unused last category hid a changed category code (partly open)

**Found by** an independent test of the fix of [K283](k283-unread-string-feature-hides-ordered-category.md). A version with
shifted codes was deployed, and 200 of 200 scores were wrong. The model read an ordered category whose last category had no training row.
Another column had integers in training, was never read, and was a `string` in the catalog.

**Cause.** A numeric column that lacks the last code was taken for a count, and the unread column for the owner of the list, although it
lacked the last code too.

**Fix.** The numeric column loses the list only if another column has a higher code, or is constant and so shows no range.

**What failed.** The first fix required the other column to have the list's last code. LightGBM omits a rare category from a column's range, so
an independent test got an ordinary retrained model refused (`listWithARareLastCategoryIsNotComparedForCount`).

**Still open** if the unread column has a higher code than the ordered one that still fits the list, or is constant. The file and the catalog are then those of an
ordinary model with a count and an unread string column, so no check can tell them apart. Refusing both would bring back
[K141](k141-unread-category-list.md) for models whose catalog is right, to protect those whose catalog contradicts their training data.

**Test.** `CategoryConflictTest.unreadStringFeatureHidesNoConflictOfAListWithAnUnusedCategory`.
`unreadStringFeatureWithAsManyCodesHidesNoConflict` is expected to fail.

**Cost.** A count beside an unread string column whose range is no larger can need `--category-columns`.
