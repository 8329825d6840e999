# K514: a short pause of the only current leaf returned a rolled-back version

**Found by** an independent tester (a model) of the last fixes to replicas. Pauses of 60 to 300 ms gave 6 to 30 such responses at 100
requests per second, even with a deadline of 1 s.

**Cause.** A leaf is suspected after about 40 ms of silence, and the stale replica's answer then won.

**Fix.** A failover from a current leaf to a stale one waits for a silence of half the deadline.

**Test.** `FaultScenarioTest.shortPauseOfTheCurrentLeafDoesNotFailOverToAStaleOne`.

**Cost.** The stale leaf has only the other half of the deadline for the first calls after a failure.
