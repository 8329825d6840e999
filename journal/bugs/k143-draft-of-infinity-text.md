# K143: a column with Infinity was drafted as a string

Found by an independent test of model import and feature files. The load then refused every JSON row. `ColumnProfile` rejects Java's suffixes `d` and `f` before it parses a
number, which also rejected `Infinity` and `inf`.

These texts now count as non-finite, so a column of numbers is omitted with a note, and a column of words stays a string. A Parquet array with a null
element ended the whole draft, and now omits its column too.

Tests: `CatalogInferrerTest.omitsTextColumnOfNumbersWithInfinity` and `omitsParquetColumnWithNullElement`. There is no cost.
