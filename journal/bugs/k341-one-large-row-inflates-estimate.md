# K341: one very large row got its connection's next requests refused

**Found** from a suspicion. A client asked for one candidate with a row of 2 MiB, and then 20 times for 900 small rows. Beside 200 other
requests per second, 33 of 210 such calls got 429 for the memory of their rows.

**Cause.** The estimate was the connection's mean row size times the candidate count, here 1.8 GB. The request asked for the whole budget, so it was
refused unless the root was idle. A refusal did not lower the estimate. [K273](k273-outlier-in-row-sample.md) was the same mistake in a first request's sample.

**Fix.** A connection also remembers the total size of its recent requests' rows, and an estimate is at most twice that. The same run then had no refusal.
The bound alone would let a client that really has large rows fetch many of them unreserved after one small request. So a request whose rows, at the mean size, exceed
both the bound and 16 MiB fetches a sample first.

**Tests.** `RowMemoryTest.requestForFewLargeRowsIsNotExtrapolatedToManyCandidates`, which failed before the fix, and
`requestForManyMoreLargeRowsThanBeforeIsEstimatedFromASample`.

**Cost.** After a request for a few large rows, the connection's next few large requests can take one more read of the store.
