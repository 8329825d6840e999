# K434: with TLS, hedges take small requests past the byte bound (open)

**Found by** an independent test of the core. At 1,024 required bytes per request and with short pauses of the replicas, a leaf
received 1.109 times its required bytes, against 1.089 without TLS.

**Cause.** `ByteBudget` allows 1.03 times the payload and its header, and omits the 22 bytes of each TLS record. By calculation the excess
ends at about 1,200 required bytes.

**Fix.** None. A lower ratio for small requests alone fails for a mix of sizes with that mean. A ratio of 1.015 for all would halve every
cluster's hedges of plain frames, and was not built.

**Test.** `ByteBudgetTest.hedgesOfSmallRequestsKeepTheBoundWithTls`, expected to fail.

**Cost.** None.
