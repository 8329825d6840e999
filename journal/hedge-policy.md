# One hedge policy beside one failure detector

[replica-cost.md](replica-cost.md) has the later changes to the cost and the budget.

## Problem

Leaves were hedged by an estimator of mean and deviation, ejection with backoff, an overdraft and a failover at half the timeout. The store
had a fixed delay of its own. The estimator let a slow replica set its own, long delay, and latencies under 15 ms counted as equal, so a
slow machine kept much of its traffic.

## Design

docs/architecture.md has the rules. The delay is a function of the saved hedges alone, so it needs no histogram. It settles where hedges are
spent as fast as they are earned, and that point leaves savings for a stall, which is what the overdraft was for.

## Method

`SlowMachineTest` simulates one root at 200 requests per second for 30 s, with 40 partitions and row reuse. A leaf's delay is log-normal
with a median of 2 ms, or 15 ms for the tenth that are slow, which change every 15 s. Twice a second a connection stalls for 400 ms.
The simulation charges nothing for a message. Each figure is from one seed.

| Rules | 2 replicas: p50 / p99, ms | Extra frames | 6 replicas: p50 / p99, ms |
| --- | ---: | ---: | ---: |
| Previous (99.90% complete with 2 replicas) | 19.8 / 49.5 | 1.4% | 16.5 / 46.5 |
| New, with one hedge per 20 calls | 12.4 / 43.9 | 3.6% | 11.5 / 22.7 |
| ... choosing by latency, not its square | 14.2 / 44.9 | 4.0% | 12.1 / 29.2 |
| ... with latencies equal under 5 ms, not 10 | 11.7 / 36.7 | 2.6% | 11.0 / 21.6 |
| ... without waiting for a quarter of the partitions (99.93% complete) | 12.2 / 38.9 | 3.6% | 11.6 / 28.6 |
| **New, with one hedge per 10 calls** | **12.1 / 32.7** | 3.9% | **11.5 / 22.0** |

The floor of 5 ms was not taken, because a canary that is a few milliseconds slower would lose its share of the traffic.

## What did not help

With delays recorded on a contended root, every variant gave a p50 of 18 ms and a p99 of 64 to 74 ms, as did the previous rules. Under 0.5%
of the frames were hedged, or 1.2% without the wait for a quarter. That suggests delays of the root itself, which only the client can avoid.

Two cases of `SaturatedLinkTest` began to fail, and hedges on the saturated link were the first guess. But one case sent none, and over 32
seeds the previous rules failed them 5 and 7 times, and the new ones 4 times each. Mean completions were 1,053 and 208 before, and 1,045 and 210 after.

## Hedging exposed the admission controller

With the median-based admission controller, this policy failed four simulation cases and was taken out for a while. Seed 2675 of
`RandomScheduleTest` and one replay of recorded delays had false refusals (36 in the replay), and two cases of `SaturatedLinkTest`
completed too little. The causes were in admission, and admission.md has the fixes.

An overloaded root at first sent no failovers either. With a leaf paused at twice the goodput, one second then completed 134 requests
against a goodput of 175. A silent replica's calls now fail over under overload too.

## An outdated usual latency

After a slowdown and then 15 s without traffic, one failed replica cost a partition in 11 of 1,000 schedules. Three times the usual latency,
which only calls correct, was beyond the deadline. A call now waits at most half of its time, unless the recent latency is long too.
