# K28: a LightGBM category list went to the wrong column

Found by an independent test of models and files. With an ordered category and a rare column, 705 of 900 served scores were wrong. A category
column that `categorical_feature` omits did the same.

## Cause

An assignment counted as an alternative only if the column had the usual kind, or covered the range of the usual column.

## Fix

Every assignment that fits the ranges and the catalog is an alternative. The only further evidence is certain: a column with a
threshold that is no multiple of 0.5 does not hold codes. If over 64 assignments fit, a decision is required, and `--verify` tries
the usual ones.

No better guess exists. LightGBM 4.7.0 writes the same bytes for these two trainings, whose lists belong to different columns:

- `topic` is a category of `[10, 20, 30, 40]` without 40, `surface` is an integer, and `categorical_feature=["surface"]`.
- `topic` is an integer, `surface` is a category of `[10, 20, 30, 40]`, and the parameters are the defaults.

## Cost

Random frames of 3 to 15 columns, many of them small integers or rare. Right, refused and wrong are without an option.

| Frames | Before: right, refused, wrong | After | Refused with `--verify`: before, after |
| --- | --- | --- | --- |
| 40 without categories | 40, 0, 0 | 40, 0, 0 | 0, 0 |
| 40 with string categories | 40, 0, 0 | 40, 0, 0 | 0, 0 |
| 40 with integer categories | 35, 5, 0 | 8, 32, 0 | 0, 1 |
| 100 with ordered, unused or omitted categories | 20, 73, **7** | 13, 87, 0 | 20, 5 |

So most models with integer categories now need `--verify`, which publication asks for anyway, or `--category-columns`.

Test: `LightGbmImporterTest.listThatFitsTwoColumnsOfAnyKindRequiresDecision`. `assignsPandasCategoriesByTrainingRange` expected
three such files to be accepted as new. It now checks that published versions keep that assignment.
