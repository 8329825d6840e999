# The full size

## Questions

One machine cannot run 150 roots at 30,000 requests/s, and [the quarter](quarter-with-batches.md) left these open:

1. Do the registry, the publishers and the benchmark work with 350 serving nodes, and does the cluster become ready within 4 minutes?
2. Which rate passes, and which role saturates first?
3. Do the choice of replicas and roots, and the pool of leaves, remove the last late requests? That takes one cluster before those changes and one after them.

## First cluster

Commit 751835ba on 1,981 cores: 150 roots of 3 cores, 200 leaves of 6 (5 per partition), 18 store nodes of 4, 7 publishers of 8, and 64 drivers. One run each, in this order. The first three rows are one run, with the median second's latencies.
No score was wrong among 89 billion, no row was older than 1.73 s, and all 14 canaries scored and converged. **Neither run passed.**

| run | complete | p50 / p99, ms | machine CPU per request, ms |
| --- | ---: | ---: | ---: |
| From cold, no rollouts: 12 s at 15,000/s | 97.0% | 40 / 152 | |
| ... 14 s at 22,500/s | 90.9% | 53 / 181 | |
| ... 20 s at 30,000/s | 49.1% | 117 / 241 | 31.6 over all three |
| The roofline at 15,000/s | 97.3% in 100 ms | 22 / 200 | 24.8 on roots and leaves |
| The roofline at 30,000/s | 75.6% in 100 ms | 37 / over 1,000 | 18.8 on roots and leaves |
| 72 s at 15,000/s, 14 rollouts | 96.8% | 39 / 148 | 37.7 |

The hosts took more than [on the quarter](quarter-with-batches.md), and more the higher our own load was. These are the shares of a machine's time in the last run:

| percentile of the machines | 10 | 25 | 50 | 75 | 90 | 100 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Leaves | 3% | 7% | 15% | 25% | 35% | 57% |
| Roots | 2% | 4% | 9% | 18% | 34% | 59% |

| phase, s | half | 90% | the last | why the last were last |
| --- | ---: | ---: | ---: | --- |
| Loading 10 million posts | | | 139 | One machine generates them. |
| Publishers ready | 192 | 226 | 226 | Six standbys share the active one's link. |
| Roots ready | 24 | 33 | 43 | Not traced |
| Leaves ready | 50 | 86 | 110 | The largest tables. Relays changed their sources about 600 times. |
| Rollouts converged | 10 | 14 | 22 | Not traced |

| machines, at 15,000/s | computing | sending | disk | taken by the host | idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| Leaves | 14% | 17% | 0% | 17% | 53% |
| Roots | 14% | 25% | 0% | 14% | 47% |
| Store | 9% | 17% | 0% | 14% | 60% |

| stage, ms | to the root | queue | fetch | batch and send | leaves | to the client |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Median | 1.2 | 0.3 | 4.5 | 3.1 | 17.7 | 5.0 |
| Mean of the slowest 1% | 32 | 7 | 33 | 5 | 48 | 44 |

| finding | evidence |
| --- | --- |
| Machines wait for each other's pauses. | Half of the time was idle, and 3% of the requests were late. Only 1.3% of the frames and 1% of the requests were hedged. |
| Two heavy partitions set the goodput. | Each had three of its five replicas on hosts that took 35 to 57%. At 30,000/s their other replicas saturated, and goodput fell from 20,500 to 14,700/s. |
| [Batches vanished.](request-batches.md#when-cpu-time-is-short) | 1.2 to 1.35 requests, against 3.4 on the quarter |
| Slow roots refused at half load. | 0.35% of all requests |
| The report blamed the first partition for slow roots. | A response that missed every partition named the first one. It now names any. |

A wrong guess: that the registry or the publishers would fail first with 350 nodes. Both were about 80% idle.

## Second cluster

Commit a40c99bb, with the new [choice of replicas](replica-cost.md), [of roots](slow-roots.md), [admission](overload-goodput.md) and batches, and the [pool](leaf-pool.md). The layout was the same, with 211 leaves: 2,047 cores. Some machines lacked AVX-512.
**The hosts took half as much as in the first cluster, so the two do not isolate the changes.** The roofline did not run here, for lack of machine time. No score was wrong among 168 billion, no row was older than 1.77 s,
no leaf received over 0.125 of its required bytes, and every canary scored and converged. **No run passed, each for completeness alone.** One run each, in this order:

| run | complete | p50 / p99, ms | requests per batch | machine CPU per request, ms |
| --- | ---: | ---: | ---: | ---: |
| From cold, no rollouts: 12 s at 15,000/s | 99.96% | 36 / 84 | | |
| ... 14 s at 22,500/s | 99.71% | 38 / 91 | | |
| ... 20 s at 30,000/s; without its first 2 s | 94.9%; 99.76% | 44 / 94 | | |
| ... 12 s at 10,000/s | 99.999% | 23 / 55 | 2.7 over all four | 31.1 over all four |
| **66 s at 30,000/s, 14 rollouts** | **91.3%** | 49 / 173 | 3.1 | 29.4 |
| 60 s at 15,000/s, 14 rollouts | 99.87% | 38 / 88 | 2.3 | 38.7 |

### Where the time goes at 30,000/s

The limit is about 20 ms of machine CPU per request: the roofline's 18.8 on the first cluster, and the client's exchange and the user's row. So this is **1.5 times the limit**. A root's process took 3.9 ms per request, and a leaf's 312 µs per frame, loads included.

| phase, s | half | 90% | the last | why the last were last |
| --- | ---: | ---: | ---: | --- |
| Loading 10 million posts | | | 103 | One machine generates them. |
| Publishers ready | 178 | 189 | 189 | Six standbys share the active one's link. |
| Roots ready | 26 | 33 | 43 | Not traced. Warm-up takes 25 s of CPU time, and the index 12 s. |
| Leaves ready | 50 | 64 | 117 | Not traced. The largest table, 5.7 GB, needs 23 s of a link of 250 MB/s. |
| Rollouts converged | 9 | 12 | 14.5 | Loads are paced over up to 8 s. |

| machines | computing | sending | disk | taken by the host | idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| Leaves | 27% | 19% | 0% | 7% | 47% |
| Roots | 19% | 34% | 0% | 7% | 40% |
| Publishers | 6% | 9% | 0% | 5% | 80% |
| Store | 13% | 26% | 0% | 7% | 54% |

| stage, ms | to the root | queue | fetch | batch and send | leaves | to the client | an earlier attempt |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Median | 1.8 | 0.8 | 6.1 | 10.7 | 18.8 | 4.5 | 0 |
| Mean of the slowest 1% | 27 | 14 | 33 | 7 | 43 | 40 | 35 |

### What stands in the way

| finding | evidence |
| --- | --- |
| **All roots stall together at their first rollouts.** | 22 of the 66 seconds had 93% of the losses. They began with the first canary command, the first canaries' scores, the first rollback, and promotions. A sampled root logged a queue at its own threads in three of them. No root had over 1% of the slowest requests. |
| The step from 22,500 to 30,000/s stalled them too. | 29,000 requests in 2 s |
| The cause is probably [recompilation](rollout-stalls.md). | The next 14 rollouts, at half the rate, lost at most 281 requests per second, and a root then had 3 deoptimizations. Rate and repetition were not separated. |
| Quiet seconds at 30,000/s still lose 0.05 to 1.5%. | The last 6 s lost 11 to 58 requests each. |
| At 15,000/s, 0.13% are spread over the stages. | Leaves, the way to the client and late hedges each had over a quarter. |

## Third cluster

### Questions

1. Do the stalls at rollouts remain, now that [roots](rollout-stalls.md) and leaves are prepared for them? Is a second run on the same processes better?
2. Which rate passes, and what does the roofline reach on the same machines?
3. What do several faults in one run cost?

Roots saturated first in every transient on [the quarter](quarter-with-faults.md), so they get 4 cores, and leaves 5.

### Result

Commit c04ab258 on 2,047 cores: 150 roots of 4, 232 pooled leaves of 5, 18 store nodes of 4, 6 publishers of 6, and 56 drivers. The hosts took 8 to 10%, a little more than in the second cluster. **The target passed twice.**
No score was wrong among 329 billion, and every canary scored and converged. These are all the runs, in their order:

| run | complete | worst 10 s | p50 / p99, ms | requests per batch | root, ms | leaf per frame, µs | machine CPU, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| **66 s at 30,000/s, the processes' first 14 rollouts** | **99.933%** | 99.85% | 34 / 74 | 4.0 | 3.01 | 177 | 21.0 |
| The same again | **99.940%** | 99.78% | 34 / 75 | 4.0 | 2.86 | 175 | 20.9 |
| The roofline for 10 s at 30,000/s | 96.9% in 100 ms | | 19 / over 1,000 | | 1.08 | 177 | 17.3 on roots and leaves |
| 60 s at 24,000/s, [five power losses](../docs/capacity.md#faults), 14 canaries and rollbacks | 99.977% | 99.94% | 33 / 72 | 3.4 | 3.25 | 177 | 23.1 |
| 60 s at 40,000/s, 14 rollouts | **99.09%, failed** | 96.6% | 37 / 114 | 4.5 | 2.52 | 167 | 18.6 |

The runs had `--time-scale 0.55`, and the last 0.5. The roofline cannot leave a slow root, and three of its roots had over half of its late requests. It ran once, and not before the first run.

**The first run's warm-up, which is not timed, lost 133,514 partition results to the deadline** in 15 s, against 5,417 in the whole second run. So new processes still cannot take the full rate at once.

**The runs do not say which change did it.** The layout, the machines and the code all differ from the second cluster. The leaf's CPU time per frame fell from 312 µs, although the changes showed no gain on one machine,
so faster processors, larger batches and fewer stalls are the candidates. The losses at rollouts are gone, which fits [the compressed signatures](rollout-stalls.md): by count, each change of version had sent 12 to 50 MB per leaf.

### Where the time goes at 30,000/s

The limit is about 20 ms of machine CPU per request: the roofline's 17.3 on these machines, and an estimated 2.4 for the client's exchange and the user's row. So the first run took **1.07 times the limit**.

| phase, s | half | 90% | the last | why the last were last |
| --- | ---: | ---: | ---: | --- |
| Loading 10 million posts | | | 100 | One machine generates them. |
| Publishers ready | 106 | 220 | 220 | Not traced. Three standbys finished together, which fits one slow machine in their chain. |
| Leaves ready | 44 | 71 | 93 | Not traced. The largest table, 5.7 GB, needs 57 s at 100 MB/s. |
| Roots ready, after the leaves | 26 | 34 | 39 | Not traced |
| Rollouts converged | 9 | 11 | 17.5 | One leaf, which was also last in the second run |

| machines | computing | sending | disk | taken by the host | idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| Leaves | 16% | 18% | 0% | 10% | 56% |
| Roots | 12% | 22% | 0% | 8% | 59% |
| Publishers | 7% | 10% | 0% | 6% | 78% |
| Store | 12% | 20% | 0% | 11% | 57% |

| stage, ms | to the root | queue | fetch | batch and send | leaves | to the client | an earlier attempt |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Median | 0.7 | 0.2 | 3.5 | 9.8 | 11.7 | 4.4 | 0 |
| Mean of the slowest 1% | 7 | 2 | 9 | 10 | 22 | 20 | 20 |

### What stands in the way of more

| finding | evidence |
| --- | --- |
| At 30,000/s, the drivers' machines cause most of the rest. | 896 of 1,335 incomplete requests were late on the way to the client, and 5 of 56 drivers had 901. The drivers whose hosts took under 10% completed 99.97%. |
| At 40,000/s, single partitions stall during the rollouts. | One second, just after the first rollback and promotions, had 11,294 of the 21,808 losses. Two partitions were named most often. It was not traced. Leaves were 48% idle on average. |
