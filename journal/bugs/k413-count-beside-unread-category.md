# K413: a count beside an unread string column blocks a deployment (open)

**Found by** an independent test of the clients and connectors. A retrained LightGBM version was refused for the "category codes" of a
count from 0 to 3. No tree read its only `category` column, whose list had grown and whose last category was rare. 729a25e9 deployed it.

**Cause.** Since [K283](k283-unread-string-feature-hides-ordered-category.md) and [K367](k367-unused-category-hides-code-change.md), a numeric column may own a
list unless another column shows more of its codes.

**What was tried.** Both versions were trained a second way with LightGBM 4.7.0: the count became an ordered category with those lists, and the
unread column became integers named in `categorical_feature`. That is a real change of codes. Each model file equalled the reproduction's byte for byte.
The catalog is the same too, and the same verification rows pass, since no tree reads the column. So any rule that accepts one pair accepts the other,
and the check was left unchanged: a refusal is better than wrong scores.

Taking the unread column's strings in the `--verify` rows as evidence was considered and not built. It would miss a real change when two columns
share their category names, such as an author's and a viewer's language.

**Workaround.** Publish the new version with `--category-columns`, or pass `--allow-category-mismatch` for the count.

**Test.** `CategoryConflictTest.listOfUnreadStringFeatureIsNotComparedForCountWithAsManyCodes` is expected to fail.
