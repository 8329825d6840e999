# K98: a draft did not hold its own file's values

Found by an independent test of models and files. `catalog infer` drafted a column with infinity, or with NaN in a vector, and the load then refused
it. `ColumnProfile` never checked that a number is finite.

Such a column is now omitted with a note, as is one with undecodable bytes or an array past the limit. A text such as `1e999` in a column of
strings stays a string.

Test: `CatalogInferrerTest.omitsColumnsWithNonFiniteValues`. There is no cost.
