# K138: a header that was joined to a row exchanged columns

Found by an independent test of model import and feature files. If `a.csv` has no final line break, `cat a.csv b.csv` gives a line such as
`2,2,200id,views,likes`. Its integer ID ruled out a header, `--max-errors` skipped it, and every later row had its columns exchanged.

`CsvHeaderCheck` also examines the last fields of a line with surplus fields. After a quoted last value the line is not valid CSV, so the tokenizer
keeps the fields after the error for this. If the joined header equals the first, the line remains one invalid row.

Test: `TextFormatsTest.joinedOrRenamedHeaderStopsLoad`. There is no cost.

## Stray quotes around surplus separators

The check for quotes that join rows counted only lines with the header's number of fields. A file without quoting can also have separators in its
text, so surplus fields now count as part of the quoted column. Test: `quotesThatJoinRowsWithSurplusSeparatorsAreAmbiguous`. Cost: more files need `--csv-quotes`.
