# K113: a configuration file changed values

**Found by** an independent test of the operator's tools. `id: 1.10` became `1.1`, `partition: 010` became `8`, and `$$` in a
store's path became `$`. A second YAML document was ignored.

**Cause.** The file's values were parsed as numbers and printed again, and picocli interpolates default values.

**Fix.** Numbers keep their text, `$` is escaped, also in environment variables, and a second document is refused.

**Test.** `MainTest.configurationFileKeepsTheTextOfItsValues` and `configurationFileHasOneDocument`.

**Cost.** A node whose unquoted ID or partition looked like a number now has the name as written.
