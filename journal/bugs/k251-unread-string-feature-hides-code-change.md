# K251: an unread `string` feature hid a changed category code

**Found by** an independent test of the fixes to files and connectors. A column was coded as integers in training, never read,
and a `string` in the catalog. A version with shifted codes of another column was deployed, and scored wrongly.

**Cause.** The check trusted the catalog's type for an unread column, which then took the other column's list.

**Fix.** A categorical column keeps every list that it can have without that type.

**Test.** `CategoryConflictTest.unreadCategoricalColumnHidesNoConflict`.

**Cost.** A column of plain integers in `categorical_feature` beside an unread string column may need `--category-columns`. The type still keeps a list from [some numeric columns](k283-unread-string-feature-hides-ordered-category.md); ignoring the type there would undo
[K141's fix](k141-unread-category-list.md).
