# K90: a stray quote discarded the valid rows before it

Found by an independent test of models and files. A field such as `"Golden hour" in Lisbon` lost the 1,000 rows before it, also with `--max-errors`.
`CsvReader` dropped its chunk when the tokenizer threw.

A malformed record within one line is now an invalid row, which `--max-errors` can skip. One that spans lines may have enclosed other rows,
so it stops the load, after the earlier rows.

A truncated gzip or Zstandard file lost its buffered rows in the same way. That error was deferred until the last complete row had been
read, which [K140](k140-damage-taken-for-truncation.md) undid.

Tests: `TextFormatsTest.strayQuoteInvalidatesOnlyItsRow` and `unclosedQuoteStopsLoadAfterEarlierRows`. There is no cost.
