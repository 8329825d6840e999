# K48: DuckDB's null partition was stored as a string

Found by an independent test of models and files. DuckDB up to 1.4 writes `country=NULL`, and the load stored the string `NULL`, because only Hive's
spelling counted as null.

`PartitionValue.decodeValue` now reads `NULL` as null in a numeric feature, and refuses it in a string feature unless `--csv-strings`
decides. Python's spellings get the same treatment if the feature is nullable. The null texts of CSV were not reused, because no
writer names a null partition `NA`, and `country=NA` is ordinary.

Test: `DirectoryLoadTest.nullPartitionOfStringFeatureIsAmbiguous`. Cost: a real category `None` in a nullable partition column needs the option.
