# K121: a second CSV header exchanged the columns of later rows

Found by an independent test of the clients and connectors. After `cat a.csv b.csv` with different column orders, `--max-errors` skipped
the second header as an invalid row, and stored each later value in the wrong feature. Only an identical header was recognized.

A record without an integer ID that has the name of a loaded column is now a header. It is skipped if its names equal the first header's,
apart from spelling and a byte order mark. Otherwise it stops the load, whatever `--max-errors` says.

Test: `TextFormatsTest.headerWithOtherColumnsStopsLoadDespiteMaxErrors`. There is no cost.
