# K29: stored categories were read as codes

Found by an independent test of models and files. In each case 1,000 of 1,000 scores of `model score` were wrong.

| Trigger | Cause | Fix |
| --- | --- | --- |
| LightGBM from `Dataset.save_binary` | The file has `pandas_categorical:null`, which counted as having its lists. | A categorical split on a named column then needs `--stored-categories=codes`, or `--verify`. |
| The categories `"True"`, `"False"` or `".5"`, in a feature that is not a string | Only plain decimals counted as numbers as text, but a load converts more. | Every text that a load converts needs the same confirmation. `values` is refused. |

Making `--stored-categories=values` map these texts was rejected. It would change the scores of published versions, and an old leaf
would read a new version differently without an error.

Tests: `LightGbmImporterTest.namedCategoricalColumnWithoutListsRequiresDecision` and
`stringsThatAreStoredAsNumbersAreNotReadAsCodes`. Cost: a model from a named array with a categorical column needs the
confirmation too.

## Still open

An *ordered* integer category in a saved Dataset has numeric splits. With LightGBM 4.7.0, its file equals that of a named array of
the codes, line for line. A refusal would hit every model from a named array that reads a count. `model publish` finds the
mismatch unless `--no-verify` is passed. Test, expected to fail: `namedColumnOfSmallIntegersWithoutListsRequiresDecision`.
