# Inputs that nothing was tuned to

## Question

All tuning for resident rows used 900 candidates over gRPC, without TLS, on small models. Is any other path far slower? And what is the main benchmark's goodput on resident rows?

Commit 31db45b6 ran each case three times on an otherwise idle 32-vCPU AMD EPYC with AVX2. [docs/performance.md](../docs/performance.md) has the commands and the ranges. Plain and resident searches alternated.

## Goodput

Cells are the rate of each trial, with its share of complete responses. A probe takes 6 s, and a confirmation (bold) 60,000 requests unless it fails early. Every trial has the four rollout steps.

| Run | Trials | Goodput |
| --- | --- | ---: |
| Plain 1 | 1,000: 61%, 90%. 500, 707: 100%. 841: 99.7%, 98.8%. 771, 805: 100%. **805: 99.91%** | 805 |
| Plain 2 | 1,000: 69%, 88%. 500: 100%. 707: 99.8%, 100%. 841: 97.7%, 100%. 917: 100%. 958: 96.5%. **917: 99.1%. 878: 100%** | 878 |
| Plain 3 | 1,000: 78%, 91%. 500, 707, 841: 100%. 917: 98.5%, 92%. 878: 99.8%, 100%. **878: 98.9%. 840: 100%** | 840 |
| Resident 1 | 1,400: 82%, 77%. 700: 99.8%, 98.2%. 350 to 670: 100%. **670: 100%** | 670 |
| Resident 2 | 1,400: 76%, 73%. 700: 100%. 990: 92%. 832: 100%. 908: 98.8%, 97.4%. 869: 100%. **869: 99.998%** | 869 |
| Resident 3 | 1,400: 81%, 76%. 700: 99.7%, 99.5%. 350 to 670: 100%. **670: 100%** | 670 |

**Wrong guess: that a third less CPU time per request would raise the goodput.** The serving processes took 15.4 ms against 22.4, so 670 requests per second used 10 of the 32 cores. Two of the three searches were
capped by the probes at 700, which were the cluster's third and fourth. A probe has its rollout steps over ten times as close together as a confirmation, so [the stalls at rollouts](rollout-stalls.md) and
compilation are the likely causes. They were not traced.

6331c605's ancestor f3eb29d [had 958 and 878](earlier-figures.md#goodput) with plain frames, at the same 12 ms on the leaves. Those runs did not alternate with these, so they show no change either way.

## The gaps

| Path | Against | Ratio | Cause |
| --- | --- | ---: | --- |
| HTTP/JSON, the API's threads: 2.3 to 2.5 ms | gRPC | 6 | [Formatting and parsing numbers](root-request-path.md#json). It was over 4 ms on a busy machine before the formatter's change. |
| LightGBM with categories: 10.6 to 11.4 ms | The same without | 4 | [Bitset lookups](leaf-masks.md), once per vector of the bitset. The ratio is 2.7 with AVX-512. |
| Leaves with resident rows at 100 requests per second: 7.3 to 8.1 ms | Plain frames | 1.6 | Not profiled. At 670 to 880 per second, the two are equal. |
| Leaves with TLS: 10.2 to 10.6 ms | Without | 1.3 | Not profiled. That is 0.19 ms for a frame of 19 kB. |
| Ranking 14 models: 0.37 to 0.59 ms | gRPC without | 1.1 | |
| 4,000 candidates: 19.5 ms on the root and the leaves | 900 | 1.8 | 4.4 times the rows. |
| 1 candidate: 8.0 ms | 900 | 0.7 | Costs per frame and per process dominate. |

No gap has a cause that a local change would remove, so the code is unchanged.
