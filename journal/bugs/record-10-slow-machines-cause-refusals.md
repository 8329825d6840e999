# Very slow leaves cause refusals without overload

**Open.** From record 10. `SlowMachineAdmissionTest` replays recorded round trips at 100 requests per second, for four sets of leaves.

| Round trips, times the recorded ones | Refusals of 2,961 |
| --- | --- |
| 3 | 0, 0, 0, 0 |
| 4 | 270, 0, 300, 477 |

The cause was not traced. The likely one is that a delay which rises in both replicas of a partition for 400 ms looks like a standing queue. Leaves report their own queueing time,
which could tell the two apart, but a saturated link would then need a signal of its own. One fix was tried, and is described below.
`SlowMachineAdmissionTest.fourfoldRecordedDelaysCauseNoRefusal` is expected to fail.

## A longer observation at an unchanged load

The refusals begin when the quickest answers of several partitions have become ever later for about 300 ms, and are 180 to 225 ms late. The attempt required a longer
standing queue at the leaves unless the load had risen by half.

| Observation | Replays at four times the delays with refusals, of 4 | `SaturatedLinkTest`, fair link of 25 per second; over 187 are required |
| --- | ---: | --- |
| 400 ms, as now | 3 | passes |
| 600 ms | 2 | 159 |
| 800 ms | 1 | 159 |
| 1 s | 0 | 159 |

A link whose capacity falls looks the same as the slow host for the first half second, and its backlog takes seconds to drain if it is noticed later. So the change was dropped.

## Paused replicas (b)

Not reproduced on 4 cores: no 429 in two runs of 10,400 calls. A run on 2 cores had one.

## Frames that wait at the leaves (c): fixed

With frames of 1.8 MB at 120 per second, both leaves were stopped for half of every period, as a CPU quota does. Stops of 30 and 50 ms caused no refusal. Stops of 70 and 90 ms
caused 156 and 323 in about 970 requests, all for the root's link. A leaf's frames left the link's backlog only after 100 ms of silence, checked every 50 ms, but an excess is refused after 60 ms.

They now leave it after 40 ms more than the connection's idle latency, which each send checks too. The same run then had no refusal, and 7 incomplete responses.
`LeafConnectionTest.framesOfAStalledLeafLeaveTheLinkBacklogBeforeItCausesRefusals` shows it. The cost is that a full link's oldest frames no longer count either. They still exceed the limit
by the arithmetic, but no real saturated link was measured.
