# Leaving slow roots

## Problem

On [the quarter](quarter-with-batches.md), three slow roots of 27 had a quarter of the slowest 1%, and kept 0.4 of a normal share. At full size, 3.2% of the requests were late
at 15,000 per second, and the client hedged only 1%. The code shows three causes.

- One of 60 clients sends one of 150 roots 3 requests per second. Their latency is mostly the leaves' noise, so its mean hardly shows a slow root, and the better of two draws cannot avoid a third of them.
- A hedge waited for the mean plus four deviations, and then needed the mean plus one. With a p50 of 34 ms and a p99 of 98, the sum exceeds the deadline.
- Every call over 40 ms on a quiet connection sent a health check on all four connections to its root. At full size nearly all connections are quiet. That cost was not measured.

## The model

`BalancingModel`, in the client's tests, runs the client's own `RootLoad`, `RetryPolicy` and `balance` classes on a simulated clock. A root is one queue on a machine that pauses as in the `steal` event.
The other stages are log-normal. It has no connections, ejections or third attempts, and hedges do not load the leaves. Its parameters were fitted to the old policy's two measured runs, so the
new policy's figures are predictions:

| | measured: incomplete; p50 / p99, ms | the model with the old policy |
| --- | --- | --- |
| The quarter at 7,500/s | 0.30%; 34 / 98 | 0.36 to 0.39%; 38 / 100 |
| Full size at 15,000/s | 3.16%; 39 / 148 | 2.9 to 3.1%; 38 / 139 |

The fit is loose: on the quarter, the model's slow roots keep 0.74 of a share, not 0.4. Each cell below is the range of three seeds of 60 s, with 150 roots. The load is that of a root that loses a fifth of its time or more.

| policy | the quarter's hosts at 30,000/s: incomplete | a slow root's load | full size's hosts at 15,000/s: incomplete | a slow root's load |
| --- | ---: | ---: | ---: | ---: |
| 0.2.0 | 0.34 to 0.36% | 0.78 | 2.9 to 3.1% | 0.84 |
| **Chosen** | **0.039 to 0.047%** | 0.06 | **1.3 to 1.6%** | 0.25 |
| ... without hedges | 0.22 to 0.23% | 0.06 | 2.0 to 2.2% | 0.25 |
| ... without the roots' reports | 0.093 to 0.105% | 0.67 | 2.1 to 2.3% | 0.77 |
| ... without probes of avoided roots | 0.046 to 0.059% | 0.06 | 1.3 to 1.6% | 0.27 |
| ... with a random subset of 30 roots per client | 0.039 to 0.045% | 0.10 | 1.4 to 1.6% | 0.25 |

The arguments of `main` were `QUARTER 60 150 30000 0.4 10 3` and `FULL_SIZE 64 150 15000 0.2 30 3`, and a policy. The gain shrinks as roots get busier, because the healthy ones must take the load.
At a utilization of 0.6 in place of 0.4, the quarter's hosts give 0.87 to 0.96% before and 0.37 to 0.44% after. Full size's give 3.3 to 3.5% and 2.2 to 2.5% at 30,000/s and 0.45.
**So on hosts like those of the full-size run, no client reaches 99.9%.** Most of what remains there is the tail of the leaves, the fetch and the clients' own machines.

## Options

Figures here are from one seed, mostly on the quarter's hosts at a utilization of 0.5, where the chosen policy had 0.106% and a slow root's load was 0.08.

| option | result |
| --- | --- |
| Report only late responses | 0.113%, with a load of 0.46: an avoided root has no responses, and soon looks healthy. |
| Report only the timer's delay | 0.110%, with 0.08. But it cannot see a saturated link or slow leaves, so both count. |
| Report stolen time from `/proc/stat` | Not built. It misses collections and a container's CPU limit, and the timer sees the same late wake-ups. |
| Fail the health check when starved | Not built. A root cannot know whether the others are worse, so all could fail at once. |
| Draw 2 roots in place of 16 | 0.131%, with 0.31. |
| An exponent of 2; a threshold of 3 times the quartile | 0.114% and 0.116%. At a utilization of 0.75, both were slightly better than the chosen values: 1.01% and 1.04% against 1.09%. |
| A threshold of 1.5 times the quartile | Better with idle roots, 1.39% against 1.54% on full size's hosts, and worse with busy ones, 2.82% against 2.52%. |
| Subsets | No gain in the tail. They would save probes and connections, but clients cannot agree on even subsets. |
| A probe every second | The same tail, and 20 probes per 100 requests in place of 7. Without any, a recovered root waits for a stray request, which with two roots may never come. |
| A hedge budget of 10% | 0.78% against 1.54% on full size's hosts. Plain frames leave no room for it in promise 4, and a client does not know which frames are plain. |

Standard gRPC clients get the same number as an ORCA report. Their `weighted_round_robin` has no threshold, so the root squares it. `DelayReportTest` runs grpc-java with the shipped configuration against a slowed root.
gRPC's hedging policy is still left out, for [the same reasons](client-library.md).

## Wrong guesses

- **That hedging at the 97th percentile always fits.** On full size's hosts that age is past the last useful moment, and hedges fell to 0.1 to 2%.
- **That the age could simply be capped at two thirds of the deadline.** The budget is shared, so fast models' calls would have paid for hedging most calls of a model that is often late. A random part of such calls is hedged instead.
- **That a hedge needs the median latency.** With a p50 of 44 ms that stopped nearly all. The lower quartile stops them only when they are useless.

## Costs

A client that sends only one root deadlines that it cannot meet raises that root's report, and other clients then avoid it. With two roots, the model shows no consistent gain: 0.38 to 0.90% against 0.35 to 0.69%, for an earlier form of the policy.
The timer wakes a root 100 times per second.

## Real processes

These runs compare 751835ba with that commit plus this change and [the fetch's](fetch-tail.md), alternately, on 4 cores of a busy machine. The workload was `slow-machines` with 4 roots, 3 x 2 leaves, 30,000 posts,
200 requests per second and pauses of 25 ms. No score was wrong and no row stale. Its latencies are far below the deadline, so it shows the choice of roots, and not the hedges' timing.

| | old | new |
| --- | --- | --- |
| Pauses from second 0: p99, ms | 29, 29, 43 | 17, 27, 36 |
| ... p99.9, ms | 49, 52, 55 | 32, **111, 143** |
| ... complete | 100% in all | 100%, 99.94%, **99.86%**, which fails the run |
| Pauses from second 10, after a longer warm-up: p99, ms | 25, 25, 37 | 21, 18, 21 |
| ... p99.9, ms | 49, 47, 61 | 45, 31, 38 |
| ... complete | 100% in all | 100% in all |

In the first series, the paused root answered 1 to 2% of the requests, against 6 to 9%. All incomplete responses of the new code were in second 0, whose median was also three times the usual one. The second series shows that
the onset of pauses does not cause that. The likely cause is 16 barely compiled processes on 4 cores, just when the benchmark reads all their metrics. It was not traced, and no run of the old code had it.
