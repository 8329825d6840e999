# K140: a damaged gzip file passed as truncated

Found by an independent tester (a model) of model import and feature files. One inverted bit made the decoder miss the end of the last block and read the trailer as data.
Running out of input counted as truncation, so the rows were written, one with 4715 instead of 471217.

A complete file ends with the size of its last member. If the decoder runs out of input and the last 4 bytes are at most the decoded size plus 16 MiB,
`CompressedFiles` now refuses the file before any row is read. Refusing every truncated file would be simpler, but would undo a part of K90.

Test: `TextFormatsTest.gzipFileWithOneInvertedBitWritesNoWrongRow`. Cost: a truncated file writes nothing if its last bytes happen to be that small. For random
bytes that is 0.4% of small files, and all from 4 GiB. ## Still open

A file that is both damaged and truncated has no checksum. The file of the expected failure, `damagedAndTruncatedGzipFileWritesNoWrongRow`, is
byte for byte the truncation of an intact file with other values. A load must write the rows before a truncation (K90), so no rule can satisfy both.
The load does exit with an error, and loading the intact file replaces the rows.
