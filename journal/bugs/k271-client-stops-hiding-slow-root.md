# K271: a Java client with few calls no longer hid a slow root

**Found by** an independent test of the fixes to admission and the client. Clients with 2 calls per second lost 63 of 480 calls,
and none before the fix of record 12.

**Cause.** That fix made all savings decay, so at such a rate they never paid for one hedge.

**Fix.** Requests of up to 1.5 times the mean size have the budget of 0.2.0 again. Only larger ones need saved bytes.

**Test.** `RetryPolicyTest.clientWithFewCallsHedgesOnlyRequestsOfItsUsualSize`. `eachCauseHasItsOwnBudget` expects the initial hedges again.

**Cost.** As in 0.2.0, saved attempts can exceed the byte bound for a while if many responses are slow.
