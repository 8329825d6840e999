# K206: a draft failed on a caption such as `1,000`

**Found by** an independent test of clients and connectors. `catalog infer` exited with 1 or omitted a CSV text column, if one
value resembled a number with a comma or an array.

**Cause.** Without a catalog, every column went through the rules for decimal marks and arrays.

**Fix.** A draft reads a column as text if at least half of its values in the first 256 kB are words.

**Rejected.** A second pass, which a pipe does not allow. One word as evidence, since a column of decimal commas with one typo would become
a string without a note.

**Test.** `CatalogInferrerTest.textColumnMayHaveAValueThatResemblesANumberOrAnArray`.

**Cost.** None known.
