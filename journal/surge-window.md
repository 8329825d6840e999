# A window for surges and saturated roots

## Problem

`overload.json` steps from 400 to 10,000 requests/s, on a machine that completes about 1,000. It allows 100 late requests, and [had 1,900 to 4,000](overload-goodput.md). Each request's times showed where, in one run of 49d981d7 on 32 cores:

| seconds after the step | complete | late | late only through the driver's delay | median of the answers, ms |
| --- | ---: | ---: | ---: | ---: |
| 0 to 1 | 253 | 726 | 45 | 111 to 139 |
| 1 to 2 | 191 | 1,023 | 45 | 115 |
| 2 to 6 | 3,311 | 996 | 54 | 75 |
| 6 to 10 | 3,994 | 390 | 29 | 80 |

Three quarters were late refusals. The late answers had spent about 40 ms in the fetch and 45 ms at the leaves, but only 13 ms in the root's queue.
On hosts it was the same: at twice their capacity, 27 roots admitted requests at a median of 110 ms, and completed 59 to 82% of that capacity.

**So the root admitted too many at a time, and no detection can be quick enough:** at ten times the capacity, the requests of 12 ms take a whole deadline.

## Design

[The architecture](../docs/architecture.md#overload) has the rules. `SurgeWindow` limits the requests in progress by their whole latency, so it needs no model of the bottleneck. Such a limit cannot tell overload from a paused
partition, so it applies only with other evidence: three times the recent rate, or a backlog at the root's threads. `SocketBacklog` covers API threads that decoding saturates.

**This adds two mechanisms and removes none.** A window cannot replace the monitors of the store and the partitions, which tell a slow rise of the load from an outage.

## Results

`bin/trimfan bench run workloads/overload.json --row-reuse on` on 32 cores. The builds did not alternate, and include other changes. **Only the last run passed.** The others failed the limit of 100, and no other check.

| build | late, of 100,891 | complete per second in the burst | the machine's wait for its host, CPU s |
| --- | --- | --- | --- |
| 49d981d7 | 3,135 | 775 | 9 |
| The window, and the API threads' priority | 207, 188, 208 | 973, 1,032, 996 | 31, 2, 24 |
| ... fewer waiting requests, a margin of a fifth in a surge, a saturated root's target of 66 ms for 60, and `SocketBacklog` | 453, 1,570, 248 | 790, 562, 1,042 | 108, 249, 4 |
| ... and the target kept through a stall | **85** | 661 | 139 |

In the middle six runs the median was about 60 ms in the burst's first second, and then rose to 70 ms, or to 100 ms in the worst run. The probable cause is that a stall closed the window, which then raised its target for good.
The window must now stay closed for 500 ms first. `SurgeTest.stallDuringASurgeDoesNotLiftTheLimit` fails without that.
The median then stayed near 55 ms. That is one run, on a busy host, and **it probably costs throughput:** 661 per second is less than the 790 of a similar host before, and two thirds of a quiet host's 1,000. So 90% of the capacity is not shown.

What keeps the target from being higher is the tail on a saturated machine. The workers waited for a core 3.5 times as long as they ran, so their timers fire late, and the 99th percentile of the answers is 1.7 times their median.
The next step is a timer on the API thread, which has the priority, that refuses a request before its deadline rather than after it.

Each change alone, on 4 cores of a busy machine that 24 processes shared. The bursts are from 60 to 1,500 requests/s, on the same roots, whose compilers were still busy:

| build | late |
| --- | --- |
| Before, two bursts of 6 s | 36%, 23% |
| The window, bursts of 4 s | 7.0%, 16.9%, 4.5% |
| ... and API threads at nice -10 | 3.3%, 1.4%, 1.7% |

The promise check's `OVERLOAD`, seed 102, confines a root to one core and sends it 6,000 JSON requests with a deadline of 250 ms. One run each, with the client and all nodes on 4 cores. Both failed, as 6 late answers are allowed.

| build | answers, and their median | the refusals' median and p99 | late answers |
| --- | --- | --- | ---: |
| Without `SocketBacklog` | 509, 245 ms | 386, 1,212 ms | over 150 |
| With it | 2,447, 119 ms | 101, 427 ms | 94 |

Simulated, as a percentage of a root's capacity over 5 s, after 3 s at 60% of it. The leaves have a constant delay:

| the leaves' delay | 1.1 times the capacity: before, after | 1.5 times | 5 times |
| ---: | --- | --- | --- |
| 0 ms | 99, 100 | 100, 96 | 100, 101 |
| 20 ms | 88, 93 | 90, 99 | 81, 100 |
| 40 ms | 81, 84 | 84, 94 | 78, 97 |
| 70 ms | 24, 35 | 29, 67 | 12, 76 |

### Transients

Simulated, at 240 requests/s and 60% of the capacity. Each figure is the mean of 10 pauses of 300 ms, in which 53 requests expire whatever the root does.

| pause of | refused after it: before, after | lost, of the 28 that had not yet expired |
| --- | --- | --- |
| Both replicas of a partition | 0, 0 | 11, 11 |
| A root that learns each request's wait in its socket | 1.7, 0.8 | 18, 10 |
| A root that does not, because the connection is busy | 13.3, 0.2 | 28, 24 |
| A root's worker alone | 2.4, 3.7 | 16, 13 |

So **admission did not prolong a single pause by much.** Its last refusal now follows within 160 ms. A request that expired in its socket no longer counts as a backlog. A step from 60 to 80% caused no refusal in either build.

Real processes, in one run of the new build: one root and four partitions of one leaf, at 300 requests/s, which took half of 4 cores. No later second lost a request, and neither did a step to 400 requests/s.

| pause of | ms | lost | of those, refused | unavoidable: the arrivals of the pause, less 120 ms |
| --- | --- | --- | --- | --- |
| The root | 160, 319, 514 | 5, 85, 145 | 2, 51, 112 | 12, 60, 118 |
| A partition | 108, 316, 505 | 0, 57, 119 | 0, 0, 0 | 0, 59, 116 |

### Stolen time

`SimulatedFleet` with 12 roots and 4 partitions of 7 replicas, two seeds of 8 s. The disturbance leaves about 90% of the leaves' time. Both builds have the same figures.

| load, of the undisturbed capacity | 65% | 70% | 77% | 150% |
| --- | --- | --- | --- | --- |
| Lost, of 19,100 | 0, 0 | 6, 8 | 55, 99 | 9,057, 8,892 |

The goodput is 70%, which is 78% of the remaining time, against the aim of 85%. Under overload 79 to 80% completes, or 88% of it. Nothing is refused up to 77%, so admission is not what stands in the way.
[With more partitions](replica-cost.md#the-product), the weakest one set the goodput.

`slow-machines.json` was not run, and neither were the earlier cases of one partition and of a cold root on real processes.

## What failed

| attempt | result |
| --- | --- |
| Measuring with `cluster start` and `bench drive` | 97% were late, nearly all through the driver. Each node is then a session of its own, and the kernel's autogroups ignore the driver's nice value. It got 0.18 of 4 cores. `bench run` has one session. |
| A window from 1.5 times the recent rate on, with a target of a sixth of the deadline above the baseline | Eleven tests failed, and 62 to 87% of a root's capacity completed. The rate that needs no slot was near the capacity, so the window postponed the other limits. |
| Learning the baseline only while the window is closed | With a paused partition, most of a surge stayed refused. The window now reopens. |
| Lowering the threads' bound gradually after a pause | It saved at most 1.5 refusals per pause, and was dropped. |
| A saturated root's target of 50 or 60 ms | `LeafLossTest` completed as little as 86 and 89.7% of the capacity, and requires 90%. On three hosts, 60 ms had completed 1,105 requests/s against 610 to 870 without the window. 66 ms was not run there. |
| The larger margin for a saturated root too | It failed the same test. |
