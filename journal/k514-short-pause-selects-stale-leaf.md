# K514: a short pause of the only current leaf returns a rolled-back version (open)

**Found by** an independent tester (a model) of the last fixes to replicas. Pauses of 60 to 300 ms gave 6 to 30 such responses at 100
requests per second, even with a deadline of 1 s.

**Cause.** A leaf is suspected after about 40 ms of silence, and the stale replica's answer then wins.

**Fix.** None. A failover to a stale leaf waited for a silence of half the deadline. That passed the tester's scripts, but failed
`RandomScheduleTest` at seed 296, and was undone.

**Test.** `FaultScenarioTest.shortPauseOfTheCurrentLeafDoesNotFailOverToAStaleOne`, expected to fail.

**Cost.** None.
