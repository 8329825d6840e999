# K361: a null array in a Parquet file gave later entities the wrong vectors

**Found by** an independent test of the clients and connectors. DuckDB wrote a `FLOAT[4]` column with one null. The load
succeeded, and 997 of 1,000 scores were wrong.

**Cause.** DuckDB writes one entry per element for a null array of fixed size. The reader took each for a row of its own, without looking at
its repetition level, and never compared the entries that it had read with the column's count.

**Fix.** A null row also ends at the next repetition level of 0. A row group whose rows have more or fewer entries than a column declares is
refused.

**Test.** `ParquetFormatTest.nullInFixedSizeArrayColumnShiftsNoRow` and `refusesRowGroupWhoseRowsLeaveValuesUnread`.

**Cost.** One counter per column. The count is known only at the end of a row group, so earlier chunks of an irregular group are stored
before the load fails.
