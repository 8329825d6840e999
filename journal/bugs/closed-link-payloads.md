# A resumed leaf reported corrupt frames

**Found** in [work that did not land](../unlanded/zero-copy-sends.md). A leaf that resumed after a pause of over 10 s could
raise `TrimfanCorruptFrames`.

**Cause.** Closing the link freed its unanswered payloads, whose pages the kernel still held for the socket. Later payloads overwrote them.
The checksum kept the leaf from scoring those bytes.

**Fix.** Such ranges are never allocated again, and the payload file is replaced once they are a quarter of it.

**Test.** `ZeroCopyConnectorTest.pausedLeafReadsIntactFramesFromAClosedLink` and `fileIsReplacedAfterLinksCloseWithUnansweredPayloads`
replace a test that asserted the early release.

**Cost.** An occasional new file of 16 MiB.
