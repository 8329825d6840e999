# K285: the Java client hedges most calls to a slower model

**Open. Found by** an independent tester (a model) of the fix of [K271](k271-client-stops-hiding-slow-root.md). A client made 100 calls per second to a fast
model, and 3 to one that always took 400 ms, all with a deadline of 1 s. Without a fault, the slower model's leaf got up to twice its bytes.

**Cause.** Calls with similar deadlines share a latency estimate, so each call to the slower model looks unusually slow. All calls share the hedge budget, so
the fast model's calls pay for those hedges.

**Why it is open.** It needs an estimate or a budget per set of models. No fix was tried.

**Test.** `RetryPolicyTest.hedgesAddAtMostTenPercentToTheCallsOfASlowerModel`, expected to fail.

Bursts of large calls gave 1.19 and 1.23 times the bytes, and 1.04 before [K271's fix](k271-client-stops-hiding-slow-root.md), because they raised the mean size. That case is fixed: the mean
covers 4,096 requests instead of 64 (`RetryPolicyTest.burstOfLargeRequestsDoesNotMakeTheirSizeUsual`).
