# K120: a damaged gzip file stored wrong values

Found by an independent test of the clients and connectors. With one inverted bit, a load wrote 385,525 rows, some with wrong values, and then
reported the checksum, which follows the data.

`CompressedFiles` now decompresses a gzip or Zstandard file once before any row is read. A compressed pipe is copied to a temporary file for
that. A truncated file has no checksum for its last member, and still loads up to its last complete row before the error.

Test: `TextFormatsTest.gzipFileWithWrongChecksumWritesNothing`. Cost: one more decompression, and for a pipe its compressed size on disk.
