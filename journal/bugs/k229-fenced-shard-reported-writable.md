# K229: a fenced shard was reported as writable

**Found by** an independent test of the operator's tools. After a killed copy, every write was refused, but neither
`store-status` nor an alert showed it.

**Cause.** The status did not read the fence.

**Fix.** A node's detail names the fence, and the shard's `writable` and its metric are then false. The node's own flag stays, because the
fence's removal and the health of voters depend on it.

**Test.** `SingleMemberTest.aFencedShardIsNotReportedAsWritable`.

**Cost.** One read per log entry. The source of a finished move raises `StoreUnwritable` until it is no longer scraped.
