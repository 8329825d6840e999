# Very slow leaves cause refusals without overload

**Open.** From record 10. `SlowMachineAdmissionTest` replays recorded round trips at 100 requests per second, for four sets of leaves.

| Round trips, times the recorded ones | Refusals of 2,961 |
| --- | --- |
| 3 | 0, 0, 0, 0 |
| 4 | 270, 0, 300, 477 |

The cause was not traced. The likely one is that a delay which rises in both replicas of a partition for 400 ms looks like a standing queue. Leaves report their own queueing time,
which could tell the two apart, but a saturated link would then need a signal of its own. No fix was tried, and neither were the record's other two cases.
`SlowMachineAdmissionTest.fourfoldRecordedDelaysCauseNoRefusal` is expected to fail.
