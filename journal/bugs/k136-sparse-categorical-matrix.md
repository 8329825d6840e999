# K136: a sparse matrix with a categorical column passed as dense

Found by an independent test of model import and feature files. XGBoost omits code 0 from a sparse matrix, and 355 and 1,480 of 3,000 scores were wrong.

The evidence for a dense array came only from numeric splits, which had seen no zeros. And any `feature_types` without `q` counted as a
data frame's, although a matrix of categories has only `c`.

A categorical split that tells code 0 from missing now cancels that evidence. A file whose types are all `c` counts as a frame's only if it has
category lists.

Test: `XgboostImporterTest.categoricalSplitOfMatrixRequiresDecision`. Cost: a dense array with a categorical column needs `--zeros=value` or
`--verify`, as does a frame of only categories from XGBoost before 3.1.
