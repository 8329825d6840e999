# Loading feature files

The target is 100,000 main-job rows per second from Parquet, in constant memory. A row has 1,391 columns and about 1,520
values, 950 of them null. The store takes 200,000 packed rows per second, so decoding is the limit.

The two test files have 1,000,000 rows and their writers' default settings: DuckDB (row groups of 122,880 rows) and
PyArrow (one row group, dictionaries, float16). The 32 vCPUs were shared with other jobs, so the steps are compared by user
CPU time, from one run each unless stated.

## The Parquet library

| Reader | Heap | CPU s, DuckDB file | CPU s, PyArrow file |
| --- | --- | --- | --- |
| Hardwood 1.0 | 9 to 12 GB after collections | 86 | 86 |
| Hardwood, read-ahead cut by an internal property | 2.5 GB; fails with 2 GB | 79 | 83 |
| Apache Parquet's column decoders over our page reader | runs with 1 GB; fails with 512 MB | 85 | 109 |

Hardwood decodes whole pages ahead for every column, nulls included, which suits narrow files. Apache Parquet's file reader
needs Hadoop and loads whole row groups, so it was not tried. Its column decoders need neither, and stream from one encoded
page. Feeding them takes a page reader and a schema walk of our own.

| Change | Effect |
| --- | --- |
| A flat dictionary for float16, in place of an object per entry (21% of samples), with transposition in tiles of rows (25 to 33%) | PyArrow 109 to 72 s. DuckDB, which has no float16 and shows the tiles alone: 85 to 72 s. |
| Presence bits in place of an index per row, and chunks four times as large | The gather step had been 20% of samples and left the top of the profile. The total was within the noise. |
| One task per column, in place of a parallel stream | Removed a straggler that held both vector columns, but CPU time rose to 103 to 120 s on a calm machine. |
| Tasks in random order | 87 to 91 s, and wall time from 8.8–9.4 s to 7.6–8.2 s (three alternating runs). |
| 12 threads in place of 31; transparent huge pages | No gain visible in the noise. |

The gain from random order points to false sharing: the readers of adjacent columns are adjacent in memory, and each writes
its fields for every value.

What remains is the library's cost per value, about half of the profile. Decoding definition levels a run at a time would
remove much of it, at the price of our own RLE decoder. Loading over existing rows runs the server's merge script for
each, and reached 69,000 to 81,000 rows per second, which misses the target.

## Order

Chunks are packed in parallel and written in file order, through one queue and one connection. Unordered writers would make
a repeated ID keep an arbitrary row, and a stopped load could not say what it had written.

## Lenient or strict

Of 70 variants of a CSV and a JSON Lines sample, as spreadsheets and editors save them, 40 gave the same rows, 23 were
refused with a message, and 7 differed only where their values had been changed. None was misread, but that sample
was too kind: see [Silent changes of value](#silent-changes-of-value). The deliberate refusals:

- An unknown JSON key. An omitted nullable feature is null, so a misspelling would silently erase values. A table must have
  every column, so its extra columns are harmless.
- A floating-point ID, which has usually been through a double.
- `1,234` with no other evidence of the decimal mark.
- A CSV row with a surplus empty field. An unquoted `0,5` followed by a trailing null looks just like that.

## Silent changes of value

Files from real writers showed faults that the first sample had hidden. It always held a value such as `0,25`, and no
large integer that had passed through a double.

| Problem | Options | Choice |
| --- | --- | --- |
| A drafted `float32` rounded latitudes, and changed LightGBM scores. | `float32` if the value prints the same; always `float64`; `float32` only if exact. | Only if exact. 0.1 prints the same and still crosses a threshold. Always `float64` would double exact `float32` exports. A column of whole numbers such as `3.0` proves nothing, so it gets `float64`. |
| `1.23457E+18` filled an `int64`. | Refuse above 2^53; refuse every exponent; refuse the forms of writers that round. | The last. A limit of 2^53 misses a spreadsheet's `1.23457E+11` and `%g`'s `1.23457e+06`. Refusing every exponent breaks Java's exact `1.2345E7` and R's `1e+05`. A lone `1e+06` was accepted at first, since R writes it for exactly 1,000,000. But `%g` writes it for 1,000,004 too, so it is refused. So is a binary `float32` from 2^24. |
| `25.000` among semicolons became 25. | Take the locale from the separator; require evidence. | Evidence or an option, except among commas, where refusing `1.234` would refuse ordinary files. |
| A Delta table loaded superseded rows. | Read the log; refuse. | Refuse, in every ancestor directory too, because `table/*.parquet` bypasses the log. Reading only the JSON log works until the first log clean-up or deletion vector, and there are eight formats. |
| `day=9` overwrote `day=10`. | Refuse repeated IDs; order by number. | Order. Remembering every ID would end constant memory. |
| A pandas range index is only metadata. | Trust it; check its length. | Check. PyArrow and fastparquet copy the whole frame's range into each partition, so trusting it gives every partition the same IDs. |

Decompression now goes by content: pandas writes a plain Parquet file under the name `x.parquet.gz`.

The CSV tokenizer is Jackson's, and stays. A dry run over 500,000 rows of 51 columns (213 MB) took 2.43, 1.95, 1.98 and 2.02 s
before these checks and string features, and 2.27, 2.00, 2.02 and 2.05 s after, alternating on 24 busy vCPUs.

## Writes that name no group

Adding a second group made every such write fail. The first idea was to infer the groups from the features that a write
names, which needs no stored state. It is wrong twice: a row of nulls names no feature, and an old CSV file may have an
ignored column that the new group now defines, so it would overwrite another pipeline's values. Always choosing the group
`default` fails where the first group has another name. So the catalog records the group that was alone. The key is written
only once a second group exists, which leaves every other stored catalog unchanged.
