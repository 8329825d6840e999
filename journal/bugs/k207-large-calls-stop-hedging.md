# Slow calls with long deadlines turned off the Java client's hedges

**Found by** an independent test of the clients. After some calls of 0.5 s, 14 to 16 of 20 small calls with a deadline of 400 ms
were lost to a paused root, without a hedge.

**Cause.** One latency estimate covered all calls, and its upper bound exceeded the small calls' deadline.

**Fix.** Every latency is scaled by its call's deadline before it meets an estimate. The reproduction script then completed 20 of 20.

**Test.** `ScoringClientTest.slowCallWithALongDeadlineDoesNotStopHedgesOfOtherCalls`.

**Cost.** Quick calls with long deadlines lower the estimates, so other calls are hedged sooner, within the budget. Calls that use most of
their own deadline still raise them.
