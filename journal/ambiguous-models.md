# Model files that do not determine their scores

## Problem

Release 0.1 scored four kinds of file differently from their library, with exit code 0: XGBoost training that continued after early
stopping (6 of 61 trees used), XGBoost on a sparse matrix (one score for 2,000 rows), a LightGBM category list on the wrong column,
and a LightGBM file cut after its trees. `--verify` would have caught each, but it was optional.

## Guess better, or ask

| Option | Verdict |
| --- | --- |
| A better guess per case | Impossible. A continued model has the same attributes as one that only stopped early. LightGBM writes `[categorical_feature: 1]` whether the user or `auto` chose the column, and the fixtures `lgb-list-of-*` have equal lists and ranges. |
| Refuse the files | Excludes every early-stopped XGBoost model. |
| Require verification only | Leaves `model score` and users without predictions with no right answer. |
| List the alternatives; an option or verification selects one | Chosen. Verification is also the default, for what no file shows. |

The checks are in `ModelImporter.listAmbiguities`, apart from `importModel`. Leaves call only the latter, so a published version
loads with its old scores whatever is refused later.

## Storing the decision

| Option | Verdict |
| --- | --- |
| Rewrite the artifact, for example without `best_iteration` | Old leaves could load it, but `model download` would not return the user's file, and no XGBoost file can say that 0 is missing. |
| Everything in the manifest | Release 0.1 parses manifests strictly, so no new version would load during a rolling upgrade. |
| Everything in a new znode | An old leaf would ignore `--trees=all` and serve other scores. |
| Options in the manifest only if the model differs from the default import; verification in a child znode | Chosen. |

Checked against a cluster of release 0.1: its leaves served a new `--trees=best` version, and refused a `--trees=all` version with
`unknown key 'import_options'` while they kept serving. After the upgrade, four old versions whose files are now refused returned
their old scores.

## Evidence of a sparse matrix

XGBoost separates missing from present with a threshold past the training range: `max + (|max| + 1e-5)`, or `1e-6` with
`tree_method=exact`. The file has no range, so there are three signs, each only on a feature that is not nullable:

1. The threshold is outside the type's range, as 2.00001 is for a `bool`.
2. The threshold is that formula's result for an integer bound up to 128, where the epsilon survives in float32.
3. The split repeats an ancestor's threshold with the other default direction.

Not used: mixed default directions, which also arise from real nulls in training, and any threshold beyond an ancestor's, which most
randomly generated trees have.

Measured on 60 models of 60 trees (XGBoost 2.1.4 and 3.4.2; `hist`, `approx` and `exact`; flags, small and large counts, reals and a
mix), each trained dense and sparse:

| Training | Accepted and right | Refused as ambiguous | Accepted and wrong without `--verify` | Right with `--verify` |
| --- | --- | --- | --- | --- |
| Dense | 30 | 0 | 0 | 30 |
| Sparse | 0 | 27 | 3, all `exact` on reals or large counts | 30 |

A shallow `hist` model on reals shows no sign either (`xgb-sparse-reals`). That is why verification tries `--zeros=missing` by itself.

## LightGBM's lists

A numeric column is an alternative for a list if its range covers that of the default column. Counting every column that could hold
the codes would make each 0/1 column an alternative for each list. Assignments that give equal scores are merged, and catalog types
exclude some. On 60 random frames of 3 to 8 columns, many of them small integers, 45 models were accepted and right, 15 were refused
and none was wrong; `--verify` resolved all 15. Still undetected without `--verify`: a `category` column left out of
`categorical_feature` that lacks codes that a categorical integer column has.

## Category codes at deployment

Storing the lists at publication would make the check cheaper, but would miss every version of release 0.1. So the command reads the
artifacts: the new one, and if that has lists, those in use that share a feature with it. The check runs inside the registry
transaction, so two concurrent deployments cannot both pass. `--force` does not skip it, because callers with inline features pass
that on every deployment.
