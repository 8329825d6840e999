# K372: a rare last category got an ordinary retrained model refused

**Found by** an independent test of the first fix of [K367](k367-unused-category-hides-code-change.md). Two verified LightGBM versions had an unread
pandas category, a `string` in the catalog, whose last category had 1 row in 3,000. The second version added a category. `model deploy` refused it, and
blamed changed category codes on a plain 0/1 column. No score was wrong.

**Cause.** That fix ruled a numeric column out as a list's owner only if another column had the list's last code. LightGBM omits a rare category from a
column's range, so the true owner lacked that code too.

**Fix.** `PandasCategories` rules a numeric column out if a column of the right type has a higher code, or is constant.

**Test.** `CategoryConflictTest.listWithARareLastCategoryIsNotComparedForCount`.

**Cost.** The open part of K367 is wider: an unread column hides a changed code if its highest code is above the ordered column's, and no longer only if it is the list's last.
