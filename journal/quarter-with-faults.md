# The quarter with zones, the pool and faults

## Questions

[The full size](full-size.md) left no machine time for faults, and one machine has neither real links nor three zones. The quarter is the smallest cluster with 40 partitions in each of three zones.

1. Does 5,000 requests/s pass with 14 rollouts, and do roots still stall at their first rollouts?
2. What does the power loss of a leaf, a root, a store leader and the active publisher cost? What does a zone that is cut off, or the registry during a rollback?
3. What completes at twice the capacity, and does the cluster return unaided after every machine lost power?

## Result

Commit 2739ac7e on 548 cores in three zones: 121 pooled leaves, 27 roots and 9 store nodes of 3 cores, 5 publishers of 6, and 13 drivers, with 10 million posts. The hosts took 6 to 12% of the roots' and leaves' time.
No score was wrong among 60 billion. One run each, in this order:

| run | complete | p50 / p99, ms | what was late |
| --- | ---: | ---: | --- |
| The roofline | no result | | Our script ended its roots before they had reported. |
| 5,000/s for 84 s from cold, 14 rollouts | **99.883%, failed** | 38 / 78 | 306 of 490 at the drivers, and 305 on two whose hosts at times took a third. No second lost over 105. |
| 5,000/s for 115 s, the faults below | **98.4%, failed** | 34 / 123 | The zone |
| 5,000/s for 50 s, 14 canaries and 14 rollbacks, the registry cut off | 99.995%, passed | 34 / 65 | |
| Steps up to 20,000/s | **58.8%, failed** | 78 / 202 | See below. |
| 2,000/s for 270 s, power loss of every machine | no report | | The cluster was shut down while the drivers were checking alone. |

The roots no longer stalled at their first rollouts. A root's process took 3.1 ms per request, a leaf's 219 µs per frame, and the machines 27.9 ms. Leaves were ready after 52, 120 and 128 s (half, 90%, last), and roots after 20, 56 and 57 s.

### Faults

The limit is 300 incomplete responses, or 0.1% of a minute. A machine restarted 3 s after its power loss. The store's directory was on a disk that keeps unsynced writes, so this does not test its fsync.

| fault | incomplete until the next fault | the worst second's p99, ms |
| --- | ---: | ---: |
| None, 4 s | 28 | 101 |
| Power loss of a leaf | 52 | 112 |
| ... of a root | 22 | 99 |
| ... of a store leader | 10 | 71 |
| ... of the active publisher | 0 | 73 |
| **A zone is cut off for 22 s** | **6,562** | 1,121 |
| ... and returns | **2,259** | 219 |
| The registry's members are cut off for 10 s, after 7 of 14 rollbacks | 6 | 86 |

The zone cost 2.9% of a minute, at about half of the capacity. The oldest row was 23.7 s old. The other 7 rollback commands started once the registry had returned, and took 2 s.

| when | incomplete | what the logs show |
| --- | ---: | --- |
| The first 3 s | 4,400 | All 18 remaining roots refused for a queue at their own threads. Their load had risen by half at once. |
| After 10 s | 950 | Each root closed 120 silent connections. |
| After 19 s | 1,200 | Not traced. The registrations of the zone's leaves had just expired. |
| The return | 2,250 | Not traced. 676 results were `UNAVAILABLE`, which fits roots that got requests before they had reconnected. |

After the power loss of every machine, the first publisher was ready in 111 s, all roots 55 s later, and all leaves 98 s later. The other four publishers shared its link with them: two were ready after 307 s, and two not by 330 s.

### Steps and overload

| offered per second | complete in the first second | complete per later second | median, ms |
| ---: | ---: | ---: | ---: |
| 9,000 | 3,849 | 6,557 to 8,879 | 49 to 76 |
| 11,000 | 4,423 | 7,461 to 10,205 | 65 to 94 |
| 20,000 | 4,207 | 6,061 to 8,319 | 103 to 115 |

At twice the capacity, about 70% of it completed, and 23% of the overload's requests were neither answered nor refused in time. The roots admitted 11,000 per second at a median of 110 ms, because
most of a saturated root's delay is outside its threads; see [admission](overload-goodput.md). Service was normal again 1 s after the overload. [Smaller batches](request-batches.md#a-step-of-the-load) explain only a part of the first seconds.

## Second cluster

**Questions.** Admission, the warm-ups and the closing of silent connections have changed since. Does 5,000/s pass from cold now, and what do the zone and twice the capacity cost?

Commit 24df73f3 on the same layout. The hosts took 6 to 7% of the roots' and leaves' time. No score was wrong among 29 billion. There were two runs, and no roofline.

**5,000/s for 72 s with 14 rollouts passed from cold:** 99.971% complete, a p50 of 33 ms and a p99 of 66. A root's process took 2.9 ms, a leaf's 215 µs per frame, and the machines 26.7 ms.
Publishers were ready within 106 s, roots within 27, and leaves after 39, 51 and 66 s (half, 90%, last).

The second run **failed**, with 76% complete in all:

| event | first cluster | second cluster | limit |
| --- | ---: | ---: | ---: |
| A zone is cut off for 22 s: incomplete | 6,562 | 2,767 | |
| ... and returns | 2,259 | 1,455 | |
| ... both, of a minute's responses | 2.9% | 1.4% | 0.1% |
| The step from 5,000 to 9,000/s: incomplete in its first second, and in each later one | 5,249; 97 to 2,389 | 2,426; 1 to 45 | |
| 20,000/s: complete per second after the first | 6,061 to 8,319 | 7,576 to 8,477 | 9,200 |
| ... neither answered nor refused in time | 23% | 14% | 0.1% |

The capacity of 10,200 is the first cluster's best second. The zone's losses come in bursts: 1,860 in the first 4 s, 633 after 6 s, 197 after 10 s, and nearly all of the return's in 2 s.
The first burst is a step of the remaining roots' load by half. The one after 6 s was not traced.
