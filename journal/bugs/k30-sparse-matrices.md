# K30: XGBoost from a sparse matrix scored zeros wrongly

The project had recorded it, and an independent test of models and files confirmed it: 823 of 1,000 scores of `model
score` were wrong.

## The file cannot decide

With XGBoost 3.4.2, a sparse matrix of reals and the dense array with NaN for its zeros train to the same bytes. On the same 1,000
rows, 884 predictions differ. The importer assumed the dense reading unless a split separated only missing values.

## Fix

The default is now a refusal. A model without a data frame's `feature_types` needs `--zeros` or `--verify`, unless no reachable split
tells 0 from missing, or training evidently had no missing values. A feature that is not nullable, and has splits with both default
directions, needs the decision in any model.

Without missing values, all splits have one default direction. The first guess was that this is enough. On 500 random data sets,
each trained dense and sparse, with models from 5 trees of depth 2 to 100 of depth 6 and many scaled flags:

| Accept if | Dense accepted | Sparse accepted and wrong |
| --- | --- | --- |
| One direction | 498 | 76 |
| And 256 splits | 288 | 12 |
| And each feature has several thresholds, or those of a flag | 98 | 6 |
| And 1,000 splits | 42 | 0 |

`DefaultDirections` applies the last rule, with small multiples of 0.5 as the thresholds of flags and counts. It is evidence, not proof.

## Cost

New random data of 3,000 rows and 3 to 15 columns. Models have 100 trees of depth 6, except small ones and half of the sparse ones.

| Training | Before: right, refused, wrong | After | Refused with `--verify` after |
| --- | --- | --- | --- |
| 80 data frames, half with nulls | 80, 0, 0 | 80, 0, 0 | 0 |
| 40 dense arrays | 40, 0, 0 | 40, 0, 0 | 0 |
| 40 dense arrays, small models | 40, 0, 0 | 2, 38, 0 | 15 |
| 40 dense arrays with NaN | 40, 0, 0 | 0, 40, 0 | 16 |
| 100 sparse | 2, 38, **60** | 0, 100, 0 | 2 |
| 100 sparse with 0.3% zeros in some columns | 0, 9, **91** | 0, 100, 0 | 0 |

`--verify` refuses where both readings fit its rows, and `--zeros` then decides. It refused none of these before.

Tests: `XgboostImporterTest.matrixModelRequiresDecisionIfZeroAndMissingDiffer` and the two after it. Fixtures with the type `q`, or
none, gained the option `zeros`. The rows of the two hinge fixtures fit both readings, so their verification passes it.

## Non-ASCII lists

The record also doubted the test of letter case and order that accepted such lists. It was unsound: with character offsets, the
unsorted list `crêpeA`, `saladC`, `paellaB` reads as `crêpe`, `Asalad`, `Cpaella`, and was accepted. The heuristic and its
`XgboostStringListsTest` are deleted, so every non-ASCII list needs `--verify` or `--intact-categories`. The heuristic had accepted 5 of the
25 lists in [ambiguous-inputs.md](../ambiguous-inputs.md). Test: `StringCategoriesTest.refusesListWhoseOffsetsCountCharacters`.

## Still open

A data frame with `missing=0` gives the file of a frame with nulls. If its features are nullable, only `--verify` finds that, and a
refusal would hit every model that was trained with nulls. The same holds for a sparse matrix that was given a frame's
`feature_types`. Test, expected to fail: `ModelResolverTest.refusesNullableFeaturesThatWereTrainedWithZeroAsMissing`.
