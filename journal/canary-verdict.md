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
total, with every model in a canary. The main job's goodput was not measured with and without it.

With scores of both signs and widely spread times, one root's report of one canary is 313 kB of JSON, and its analysis takes 8 to 17 ms.
From 150 roots that would be 47 MB for each verdict, which has not been tried. Coarser bins or a binary form would reduce it.

## Other decisions

- A call counts for the version of its first attempt. Counting replies would drop exactly the slow ones, which lose to a hedge.
- Constant scores have a check of their own. A model that ignores the candidate can keep the distribution of scores over users.
- Thresholds are in the deployment record, so roots and backups have them without another watch or file.
- `rollout run` keeps no state but the canary's share, and each of its changes is conditional on the canary's start time. Otherwise raising
  the share just after someone's rollback would start the canary again.
