# K52: one small write exhausted the heap

**Found by** an independent test of the client API. A write of 529 kB that omitted a retired vector of 16,384 elements in 20,000
rows ended a root.

**Cause.** Each row got the vector as zeros, and only the body's bytes were counted.

**Fix.** An omitted feature [takes no space](k34-placeholder-zeros-scored.md). Wide groups and gRPC integers also grow, so a write whose
rows exceed 128 MiB as stored gets `TOO_LARGE`, with the number of rows that fit. That is eight times the largest body.

**Test.** `FeatureWriteApiTest.writeWhoseRowsAreTooLargeIsRefused`.

**Cost.** Writes of 128 to 256 MiB as stored, which an idle root accepted, are refused.
