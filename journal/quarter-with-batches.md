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

## Second cluster

Commit 749fcdd5, on 548 cores: 120 leaves, 27 roots and 9 store nodes of 3 cores, 5 publishers of 6, and 15 drivers. So each partition had three replicas, as a root's subset has at full size.
The hosts took 7 to 13% of the roots' and leaves' time, and up to 64% of single machines'. The roofline, with batches at 7,500/s, had **3.3% over 100 ms**, mostly on two roots. It did not run again afterwards.
No score was wrong among 149 billion. **No run passed the benchmark's checks.** They ran in this order; the main job's were stretched by 1.5.

| run | complete | worst 10 s | p50 / p99, ms | root process, ms | leaf per frame, µs | machine CPU, ms | rows over 2 s old |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 5,000/s, 14 rollouts, from cold | 99.874% | 99.56% | 31 / 85 | 3.0 | 211 | 27.0 | 0 |
| 7,500/s, 14 rollouts | 99.70% | 99.13% | 34 / 98 | 2.4 | 185 | 22.0 | 0 |
| 5,000/s; the active publisher killed, then one leaf of each partition | 99.866% | 99.52% | 31 / 88 | 2.7 | 221 | 27.6 | 0 |
| 5,000/s, two promotions and two rollbacks of all models | 99.79% | 99.30% | 34 / 91 | 3.0 | 279 | 31.6 | 14, up to 28 s |
| 7,500/s, 14 rollouts, **without batches**, new roots | 94.6% | 77% | 43 / 154 | 3.2 | 253 | 29.0 | 15, up to 20 s |
| 5,000/s, 20,000 updates/s and 1,000 new posts/s, new roots | **11.8%** | 3% | 90 / 151 | 16 | 461 | 98 | 6 million, up to 29 s |
| 5,000/s, 14 rollouts, just afterwards | 99.901% | 99.67% | 32 / 88 | 3.0 | 238 | 28.3 | 6, up to 3.9 s, in the warm-up |

### Where the time goes at 7,500/s

The limit is about 20 ms of machine CPU per request, so this is 1.1 times the limit.

| phase | half | 90% | the last | why the last were last |
| --- | ---: | ---: | ---: | --- |
| Loading 10 million posts | | | 166 s | One machine generates them. |
| Publishers ready | 143 s | | 161 s | Four standbys share the active one's link. |
| Roots ready | 19 s | 24 s | 34 s | Not traced |
| Leaves ready | 37 s | 49 s | 84 s | The last, with a table of 5.3 GB, was also last after its restart, with 99 s. Not traced further. |
| Rollouts converged | 7 s | 10 s | 14.5 s | The same leaf |

| machines | computing | sending | disk | taken by the host | idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| Leaves | 13% | 19% | 0% | 9% | 59% |
| Roots | 17% | 32% | 0% | 7% | 43% |
| Publishers | 5% | 7% | 0% | 8% | 79% |
| Store | 8% | 15% | 0% | 8% | 68% |

| stage, ms | to the root | queue | fetch | batch and send | leaves | to the client | an earlier attempt |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Median | 1.5 | 0.4 | 3.3 | 8.7 | 12.4 | 3.8 | 0 |
| Mean of the slowest 1% | 12 | 3.9 | 14.5 | 7.3 | 30.5 | 14.7 | 28.7 |

### What stands in the way

| finding | evidence | next |
| --- | --- | --- |
| The last 0.1 to 0.3% are spread over every stage and second. | The machines were 43 to 59% idle. Three roots whose hosts at times took 38 to 57% had a quarter of the slowest 1%. | Clients that leave a slow root, and earlier hedges |
| 20,000 updates/s saturate the active publisher. | Its machine of 6 cores was 87% busy or stolen, the other publishers' under 20%. Three of four sampled leaves had paused their streams, and 5 MB per request went inline. Its heap was also nearly full. It recovered unaided. | Profile it. A leaf that lags must not make every request fetch. |
| One late fetch gave a row of up to 28 s, in a complete response. | In two runs the example was the same post, and no fetch had failed. The cached row stood in after the request's 70 ms. That is from reading the code; it was not traced in the run. | Fixed: a changed row stands in only once a fetch has failed or taken 0.5 s. Not rerun here. |
| A publisher's kill cost nothing visible. | 0 to 11 incomplete responses per second afterwards, as before it. No table reloaded, and the oldest row was 1.75 s. | |
| Killing 40 leaves at once cost 174 responses in 4 s. | That is 0.06% of the minute. While they returned, one more second lost 135. | |
| Rollbacks of all models converged within 5.2 s, and promotions within 20 s. | Their loads raised a leaf's CPU time per frame by a third. | Staggering a partition's loads |
