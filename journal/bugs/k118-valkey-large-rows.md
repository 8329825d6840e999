# K118: a small write to many large Valkey rows ended a root

**Found.** An independent test of the clients wrote two values to each of 1,100 rows of 1 MiB. The root ran out of heap, and so did each start during
their expiry.

**Cause.** As in [K4](k04-large-entries-exhaust-the-heap.md), the writer and the scan bounded their reads by count.

**Fix.** `EntitySizes` measures the entities first, and a pipeline takes at most 16 MiB. Each attempt now also advances its commit time, which had stayed at
that of the first.

**Test.** `ValkeyStandaloneSafetyTest.scanOfLargeRowsAfterSmallOnesHasSmallPages` covers the scan, and
`smallWriteToLargeRowsReadsThemInBoundedPipelines` the writer.

**Cost.** A round trip for each pipeline of over 8 entities.
