# K142: an invalid row was taken for a header

Found by an independent test of model import and feature files. A row without a valid ID whose country was `ID` stopped the load despite `--max-errors`, because since
K121 one column name made a header.

A header now has more column names than numbers and nulls, and either two distinct names, or one in a column where a row has a number. Requiring the ID
column's name was rejected, because a later export may call that column differently.

Test: `TextFormatsTest.invalidRowWithColumnNameIsSkipped`. Cost: a header that shares only one name, in a string or ignored column, counts as an invalid row.
