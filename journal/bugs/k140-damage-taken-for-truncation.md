# K140: a damaged gzip file passed as truncated

Found by an independent test of model import and feature files. One inverted bit made the decoder miss the end of the last block and read the trailer as data.
Running out of input counted as truncation, so the rows were written, one with 4715 instead of 471217.

| Rule | Result |
| --- | --- |
| Refuse a file whose last 4 bytes could be the size in a trailer, and write any other up to its truncation | Fixed that file. But one that is both damaged and truncated is byte for byte the truncation of an intact file with other values, so wrong rows were still stored. |
| Refuse every file that does not decode to its end (chosen) | No unverified row is stored. It deletes `TruncatableStream` and the test of the trailer. |

An option for the old behavior was not added, because `gzip -dc FILE | head -n -1` into a load gives the same rows.

Tests: `TextFormatsTest.damagedAndTruncatedGzipFileWritesNoWrongRow`, `truncatedCompressedFileWritesNothing` at every length, and `gzipFileWithOneInvertedBitWritesNoWrongRow`.
What no reader can detect remains: a cut between two members or frames, and damage in a Zstandard frame that was written without a checksum.
