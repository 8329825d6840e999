# The quarter with batches and relayed loads

## Questions

One machine has no real network, and cannot hold 10 million posts for 40 partitions. So these need separate machines:

1. Do [batches](request-batches.md) cut the time spent sending, and which rate passes now?
2. Do leaves that load from each other become ready within 60 s when all start together?
3. At 80% of that rate, does a publisher's failure, a restart or a simultaneous rollout of all models lose responses?
4. What stalls a serving leaf while it loads a version? First touches of memory cost far more on these machines than on ours. Eight leaves at the quarter's load per leaf suffice for that.

## First cluster

Commit 239f53de with 5ae057d9 added: 36 roots of 3 cores, 80 leaves and 9 store nodes of 4, and 4 publishers of 8. The runs followed each other. **The hosts took 5 to 11% of the roots' and leaves'
time, and up to 57% of single machines',** against 2% in [the previous quarter](quarter-on-resident-rows.md). No score was wrong and no row stale, among 79 billion.

| run | complete | p50 / p99, ms | root process, ms | leaf per frame, µs | machine CPU, ms | what was late |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| The roofline at 7,500/s, with batches | 99.95% in 100 ms | 18 / 51 | | | | |
| 7,500/s, 14 rollouts, 5 drivers | 81.4% | 43 / 1,052 | 3.2 | 203 | 23.6 | Responses on their way to the drivers. Three drivers' hosts took 19 to 33% of their time. |
| The same with 10 drivers, stretched by 1.15 | 99.64% | 34 / 100 | 3.0 | 193 | 22.7 | 0.13% on the way to the drivers, 0.11% at leaves, 0.04% in the fetch |
| 6,000/s, two promotions and two rollbacks of all models, each within 1 s | 98.1% | 35 / 140 | 3.4 | 254 | 28.4 | 1.0% on the way to the drivers, 0.65% at leaves, mostly while tables loaded. Rollbacks took up to 7.7 s. |
| 5,000/s, no rollouts, the active publisher killed | 96.1% | 37 / 162 | 3.7 | 241 | 28.3 | One partition, whose two hosts took 41 and 42%, and drivers. The oldest row was 8.2 s. |

Batches had 3.4 requests at 7,500/s. A profiled leaf's four threads each used 17 to 18% of a core.

- **The CPU targets are met, and goodput is set by slow machines.** With two replicas, one partition in 40 soon has two slow ones. No choice of replicas helps then.
- **A driver is a machine too.** Its tunnel saturated near 1,500 responses per second. Drivers now [share the load by their health](benchmark-on-hosts.md).
- **Relays did not help yet:** leaves were ready after 66, 78 and 91 s (half, 90%, last), and roots after 30, 42 and 42 s. Peers kept changing their sources; see [table distribution](table-distribution.md).

## A version's load on a serving leaf

Commit 1ed42053, 8 leaves at 2,500 frames per second each, profiled through four changes of version. Loading 624 MB of added columns took these shares of a leaf's 4 cores:

| thread | cores | for |
| --- | ---: | ---: |
| First touches of the table's pages, about 7 ms per MB | 1.2 to 1.5 | 2 to 4 s |
| Converting rows | 0.4 to 0.7 | 5 to 9 s |
| The compiler | 0.6 | 1 s |

Collections paused a serving leaf for at most 23 ms. Pages that the leaf had freed seconds earlier cost nothing. So a load doubles a busy leaf's CPU time, on all replicas at once.

That cluster had one store shard, which was a mistake: the load took 483 s, the Raft log reached 14 GB without being purged, and one voter's disk filled.
