# K285: the Java client hedged most calls to a slower model

**Found by** an independent test of the fix of [K271](k271-client-stops-hiding-slow-root.md). A client made 100 calls per second
to a fast model, and 3 to one that always took 400 ms, all with a deadline of 1 s. Without a fault, the slower model's leaf got up to twice
its bytes.

**Cause.** Calls with similar deadlines shared a latency estimate, so each call to the slower model looked unusually slow. All calls share
the hedge budget, so the fast model's calls paid for those hedges.

**Fix.** The estimate is kept per set of `models` and `partitions`, for the 1,024 sets that were used last.

Bursts of large calls gave 1.19 and 1.23 times the bytes, and 1.04 before K271's fix, because they raised the mean size. The mean now covers
4,096 requests instead of 64 (`RetryPolicyTest.burstOfLargeRequestsDoesNotMakeTheirSizeUsual`).

**Test.** `ScoringClientTest.callToASlowerModelIsNotHedgedAtItsUsualLatency` and
`RetryPolicyTest.hedgesAddAtMostTenPercentToTheCallsOfASlowerModel`.

**Cost.** One set and one cache lookup per call. A set's first call has no estimate, so it can be hedged after a third of its deadline. A
`Call` with its own serialization names no models, and has one estimate.
