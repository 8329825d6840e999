# K363: PostgreSQL's text export stored escaped strings, and its booleans were refused

**Found by** an independent test of the clients and connectors. A tab-separated export with `AC\\DC` for `AC\DC` was stored with
both backslashes, so a model took the category for an unknown one. A `boolean` column, written as `t` and `f`, could not be loaded.

**Cause.** The reader knew `\N` but no other escape, and only `true` and `false`.

**Fix.** In a tab-separated file, a string with a backslash escape is refused unless `--csv-strings` is given: pandas writes the same
characters literally, so the file has two readings. `t` and `f` are booleans.

**Test.** `StringColumnTest.backslashEscapeIsAmbiguousOnlyInATabSeparatedFile` and `TextFormatsTest.readsBooleansOfOneLetter`.

**Cost.** A tab-separated file with Windows paths can need `--csv-strings literal`. Escapes are never decoded.
