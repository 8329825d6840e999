# K33: two stray quotes joined the rows between them

Found by an independent test of responses. In a TSV file without quoting, one caption started with a quote and a later one ended with one. The load
wrote 200 of 1,000 rows, one with another row's value, and exited with 0.

The file is valid under both readings, and the reader always applied RFC 4180. Now a record stops the load if two of its lines would be
rows without quoting: they have the header's number of fields, an integer ID, and numbers in the numeric features.
`--csv-quotes standard` or `literal` decides. `--max-errors` does not skip it, since that would drop the enclosed rows.

The first rule asked only for an ID and enough fields. It refused all 4 comma-separated files of 2,000 generated captions, which have
up to three lines and a vocabulary of ten words, among them `7,`. The final rule refuses the 3 with three columns, in which such lines are valid
rows, and none of the 4 with tabs. A file without line breaks in its fields is never refused.

Tests: `TextFormatsTest.quotesThatJoinRowsAreAmbiguous` and `quotedFieldMayHaveSeveralLines`.
