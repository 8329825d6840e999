# K141: an unread string column blocked a deployment

Found by an independent test of model import and feature files. `model deploy` refused a verified LightGBM version for the "category codes" of a plain count. Since K27 the
check compares every list that a column can have. Its catalog had only the signature, so a string column that no tree reads was not known to have the list.

The check now uses the cluster's catalog. A guess for columns that the catalog lacks caused [K203](k203-unread-column-hides-code-change.md), and is deleted. If no
assignment fits these types, they are ignored, so that they cannot turn the check off.

Tests: `CategoryConflictTest.listOfUnreadStringFeatureIsNotComparedForCount` and `unreadStringFeatureWithoutListHidesNoConflict`. Cost: a read of the catalog.


## Integer lists

Only lists of strings were compared, so one version could read a feature as the values 10 and 20, and another as the codes of `"10"` and `"20"`. That is now
refused, unless the integers can be the other list's codes. Test: `integerCategoriesConflictWithOtherCodes`.
