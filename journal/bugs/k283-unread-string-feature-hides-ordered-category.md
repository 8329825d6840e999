# K283: an unread `string` feature hid a changed code of an ordered category

**Found by** an independent test of the later fixes. It was [K251](k251-unread-string-feature-hides-code-change.md) with an
ordered category, which LightGBM treats as numeric.

**Cause.** That fix spared only categorical columns.

**Fix.** A numeric column also keeps a list whose last code is its maximum.

**Test.** `CategoryConflictTest.unreadStringFeatureHidesNoConflictOfAnOrderedCategory`.

**Cost.** A count whose maximum equals that code in both versions needs `--category-columns`. An ordered category whose last code training
never saw is [K367](k367-unused-category-hides-code-change.md).
