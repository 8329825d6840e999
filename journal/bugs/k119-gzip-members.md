# K119: a load dropped the rest of a gzip file

Found by an independent test of the clients and connectors. If a member was followed by a damaged or truncated header, by padding or by
plain rows, the load wrote 1,000 of 2,000 rows and exited with 0. The JDK's `GZIPInputStream` takes any error in a later header for the end.

Feature files and the row files of `model score` now use the decoder of Commons Compress, which refuses such bytes. It may throw after it
has filled a part of the caller's array, so `TruncatableStream` recovers that length from its counter.

Tests: `TextFormatsTest.gzipMemberWithoutValidHeaderIsAnError` and `OfflineScoringTest.refusesRowsAfterGzipMemberThatAreNotCompressed`.
Cost: a new dependency, and a file with zeros after its last member is refused.
