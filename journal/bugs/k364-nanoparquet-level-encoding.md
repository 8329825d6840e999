# K364: Parquet files from R's nanoparquet were refused as corrupt

**Found by** an independent test of the clients and connectors. 15 of 15 files failed with "its content is incomplete".

**Cause.** Their page headers name the encoding `PLAIN` for levels that the column does not have. The library's level reader then consumed
the page's values.

**Fix.** The encoding of a level whose maximum is 0 is ignored.

**Test.** `ParquetFormatTest.ignoresTheEncodingOfAbsentLevels`, on a file from nanoparquet 0.4.3.

**Cost.** None.
