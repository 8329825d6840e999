# K203: an unread categorical column hid a changed category code

**Found by** an independent test of clients and connectors. `model deploy` accepted a LightGBM version with shifted codes, and
200 of 200 scores were wrong.

**Cause.** [K141's fix](k141-unread-category-list.md) guessed that an unread column outside the catalog has a string list if its range fits.
It then took the list of the column that the model reads.

**Fix.** The guess is deleted.

**Rejected.** Sparing only categorical columns from the guess, since an ordered category is numeric and would still lose its list.

**Test.** `CategoryConflictTest.unreadCategoricalColumnHidesNoConflict`.

**Cost.** K141's refusal returns where the catalog lacks the unread column, because the file then has both readings. The error says to add
that column to the catalog. K141's test now has it there.
