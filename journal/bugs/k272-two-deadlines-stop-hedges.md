# Equally fast calls with two deadlines turned off the Java client's hedges

**Found by** an independent test of the overload fixes. Every call took 330 ms, with a deadline of 1 s or 5 s. When one of two roots
was paused, 27 of 480 calls were lost, and no budget had denied a hedge.

**Cause.** The fix of K207 divided each latency by its deadline, so a constant latency got a large deviation. By the time a call counted as
unusually slow, no root seemed likely to answer in the rest of its deadline.

**Fix.** Both decisions use unscaled latencies, from one estimate per power of two of the deadline (`LatencyByDeadline`). Balancing uses only
means, and still scales them. The reproduction script then lost 0 of 480 calls, and that of K207 completed 20 of 20.

**Test.** `RetryPolicyTest.callsWithAnotherDeadlineDoNotChangeWhatIsSlow` and `RetryPolicyTest.equalLatencyWithTwoDeadlinesIsEstimatedExactlyForBoth`.
Both failed with a single scaled estimate behind the new method signatures.

**Cost.** Each range of deadlines starts without samples, so its first slow calls are hedged after a third of the deadline, within the budget.
Slow and quick calls within one range still share an estimate.
