# A canary's verdict

## Problem

`rollout promote` accepted a canary that left every candidate unscored. `rollout status` averaged each root's quantiles of its latest
1,024 samples, and counted since the root's start, so its figures could be neither merged nor tied to one canary.

## The statistic

| Option | Outcome |
| --- | --- |
| Compare point estimates with limits | Rejected. It cannot say "inconclusive", and a few users decide the result. |
| Significance tests on requests | Rejected. Requests of one user are not independent, and with enough traffic any harmless difference is significant. |
| Limits, with a standard error from 20 buckets of users | Chosen. One jackknife serves every figure, and buckets merge across roots by addition. |

A jackknife is not consistent for a quantile, so latency is tested as the share of calls above the limit. HdrHistogram takes no negative
values, so a bin is a float's leading bits.

## What failed

Rollouts of an identical model in `CanaryVerdictTest`, with steps of 1, 10 and 50%:

| Design | Promoted | Failed | Timed out |
| --- | ---: | ---: | ---: |
| Every step needs a pass, and every request's scores are sampled | 0 of 20 | 0 | 20 |
| Only the last step needs a pass, and a user's scores are sampled at powers of two | 97 of 100 | 0 | 3 |
| Also, an earlier step does not wait for the p99 to be within its limit | 100 of 100 | 0 | 0 |

The first design was never wrong, and never finished: all 20 stayed inconclusive after 1,400 to 10,000 canary requests. One percent of
20,000 skewed users is a few dozen effective users, and more requests from them add no information. The two changes of the second row
were not measured apart. Each broken model was rolled back in 100 of 100 rollouts, after 30 to 61 requests.

## Latency does not show a slow model

On a local cluster of 2 leaves, 4,000 sequential requests with a canary for 10% of users, on a busy machine. The stable version has 100
trees of depth 6. Medians in ms, one run each:

| Canary | Candidates | Latency: stable | Canary | Scoring time: stable | Canary | Verdict |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Identical | 900 | 2.16 | 2.16 | 1.36 | 1.39 | pass |
| Identical | 50 | 0.57 | 0.63 | 0.23 | 0.29 | pass |
| 500 trees | 900 | 1.98 | 3.91 | 1.30 | 3.16 | fail |
| 500 trees | 50 | 0.57 | 1.30 | 0.22 | 0.90 | fail |

Both latency checks passed the larger model. At a small share it causes no queue, but after a promotion it would need over twice the CPU.
So a reply now carries the leaf's scoring time, in 4 bytes. The limit of 2 lies between an identical canary, up to 1.3 times slower,
probably because it is used less often, and 5 times the trees, which cost only 2.4 times the time at 900 candidates.

## Cost

A loop on one thread of a busy machine recorded requests of 40 calls with 900 scores each. CPU time per request, over three rounds:

| Work | µs |
| --- | ---: |
| Assignment, without a canary | 0.1 to 0.2 |
| All per-version meters, with the new histograms | 10 to 14 |
| Assignment and recording, with canaries by leaf on all 14 models | 62 to 121 |
| The same, by user | 78 to 103 |

A request of the main job takes 5.5 ms on its root and 23 ms on the leaves, so that is at most 2.2% of the root's time and 0.4% of the
total, with every model in a canary.

### The main job with and without it

A build of bc27953 was stripped of canary assignment and recording, the per-version histograms, the status window and the leaf's scoring time,
and also of the [rules for stream-safe writes](stream-safe-writes.md#cost-for-the-main-job). The two builds alternated on an otherwise idle 32-vCPU
virtual machine, with `bench run workloads/wanderpost.json --time-scale 0.6`. Times are ms per request:

| | Stripped | Whole | Ratio of medians |
| --- | --- | --- | ---: |
| Roots' CPU | 10.80, 10.03, 9.93 | 10.21, 10.32, 11.23 | 1.028 |
| Leaves' CPU | 15.29, 14.49, 14.78 | 14.62, 14.87, 15.32 | 1.006 |
| Store's CPU | 4.92, 4.76, 4.66 | 5.06, 4.68, 5.35 | 1.063 |
| All servers' CPU | 31.11, 29.38, 29.47 | 30.00, 29.97, 32.00 | 1.018 |
| Latency, p50 | 15.9, 13.7, 13.8 | 13.6, 14.2, 16.8 | 1.032 |
| Latency, p99 | 119, 122, 36 | 146, 40, 62 | 0.52 |
| Complete, % | 98.67, 98.65, 100 | 95.80, 100, 99.97 | |

The host was busy, and runs of one build differ by 6%, so this comparison cannot resolve 2%. Profiles of the same commit on separate machines
at 400 requests per second can: all per-version meters, the older ones included, the canaries and the status window are 1.08% of a root's
15,795 samples, and the leaf's clock reads are none of its 1,472. At the table's proportions, that is 0.4% of all servers' CPU. Goodput was not compared.

### Reports

With scores of both signs and widely spread times, one root's report of one canary is 313 kB of JSON, and its analysis takes 8 to 17 ms.
From 150 roots that would be 47 MB for each verdict, which has not been tried. Coarser bins or a binary form would reduce it.

## Other decisions

- A call counts for the version of its first attempt. Counting replies would drop exactly the slow ones, which lose to a hedge.
- Constant scores have a check of their own. A model that ignores the candidate can keep the distribution of scores over users.
- Thresholds are in the deployment record, so roots and backups have them without another watch or file.
- `rollout run` keeps no state but the canary's share, and each of its changes is conditional on the canary's start time. Otherwise raising
  the share just after someone's rollback would start the canary again.
- A canary for 0.2% of users left all candidates of its 5 requests unscored, and `promote` accepted it as inconclusive. It now refuses a canary
  that has scored nothing. The verdict stays inconclusive, because one failed fetch must not make `rollout run` roll back.
- The status page's latencies use the same histogram. The exported scores keep fixed decimal bounds, which its bins cannot give exactly.
