# K42: pipelined changes applied in reverse order

**Found by** an independent test of the client API. Of two changes pipelined on one HTTP/1.1 connection, the second applied
first if the first was compressed or over 256 KiB.

**Cause.** Such bodies are decoded on a pool, and the others on the event loop. Each call reached the store's queue when its decoding ended.

**Fix.** `PipelineOrder` starts a change only when all earlier ones of its connection have reached the store's queue or have failed. It does
not wait for their commits. HTTP/2 streams have no order, and a proxy mixes many clients' calls on one connection, so they stay concurrent.

**Test.** `FeatureWriteApiTest.pipelinedChangesApplyInTheirOrder`.

**Cost.** One connection's pipelined writes are decoded one at a time.
