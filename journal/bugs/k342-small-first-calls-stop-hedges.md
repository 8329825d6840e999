# K342: after some small calls, the Java client no longer hid a slow root

**Found by** an independent test of the client's fixes. Clients made 50 calls of 1 candidate, and then 2 calls per second of 50. When one of two roots
became slow, 36 and 33 of 480 calls were lost.

**Cause.** The small calls kept the mean size low, so the later ones counted as [large](k271-client-stops-hiding-slow-root.md). A large call needs saved bytes, which never suffice at that rate.

**Fix.** The client also estimates latency per power of two of the request's size. A large call that has taken over twice that estimate's upper bound may use the counted budget,
since its size does not explain the delay. The rule only adds hedges. The reproduction script then lost 0 of 480 calls, and those of K207, K271, K272, K285 and record 12 still held.

**Rejected, without being built.**

- A mean that decays within a minute would still count these calls as large after 25 s.
- One counted budget, with every estimate per size, is simpler. But a size without samples then either gets no hedge, or spends the 64 initial ones without a fault.

**Test.** `RetryPolicyTest.largeRequestIsHedgedIfItsSizeDoesNotExplainItsDelay`, which fails without the rule.

**Cost.** One more cache lookup per response. The first call of a large size still needs saved bytes.
