# Resident rows against mirrors

Do [resident rows](resident-rows.md) beat the mirrors of 6331c605 on one machine? Every run is one `bin/trimfan bench run WORKLOAD --row-reuse on` on a new
cluster, on an otherwise idle 32-vCPU virtual machine (AMD EPYC, 128 GiB) whose host was shared. The commits alternated, and each table has all runs in order.
No run had a wrong score, a silent partial response, a stale row or a wrong version.

Serving CPU is the sum of roots, leaves, store and publishers. Host wait is the time that the vCPUs waited for the host's CPUs during the whole command.
6331c605 does not report row age, start-up or rollout times.

## The slice

`workloads/slice.json`, 60,221 requests. 6331c605 ran with `--leaf-option row-cache-megabytes=2048`. All six runs passed.

| | 6331c605 | 95599baf | 6331c605 | 95599baf | 6331c605 | 95599baf |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Complete, % | 100 | 100 | 100 | 100 | 100 | 100 |
| p50, ms | 11.9 | 5.3 | 9.9 | 5.4 | 10.8 | 5.4 |
| p99, ms | 36.3 | 16.4 | 22.7 | 16.1 | 26.4 | 15.4 |
| Sent per request, MB, of 3.50 required | 0.518 | 0.264 | 0.518 | 0.264 | 0.520 | 0.264 |
| Worst leaf ratio | 0.243 | 0.120 | 0.243 | 0.120 | 0.245 | 0.120 |
| Store rows per candidate | 0.217 | 0.0025 | 0.217 | 0.0025 | 0.217 | 0.0025 |
| Roots' CPU per request, ms | 6.98 | 2.75 | 6.31 | 2.83 | 6.82 | 2.82 |
| Leaves' | 9.15 | 6.04 | 7.25 | 5.83 | 7.62 | 5.80 |
| Store's | 1.78 | 0.94 | 1.64 | 0.95 | 1.68 | 0.92 |
| Publishers' | | 0.82 | | 0.86 | | 0.82 |
| **Serving CPU** | **17.91** | **10.55** | **15.20** | **10.47** | **16.11** | **10.36** |
| Oldest row, s | | 0.99 | | 0.87 | | 0.87 |
| Store loaded, s | | 147 | | 154 | | 154 |
| Last publisher, root and leaf ready, s | | 172, 193, 208 | | 180, 203, 219 | | 177, 199, 211 |
| Canaries' scoring times, s | | 17.9 to 37.2 | | 17.6 to 37.2 | | 17.7 to 37.4 |
| Slowest of 28 convergences, s | | 2.7 | | 3.1 | | 2.8 |
| Slowest rollback, s | 0.12 | 0.08 | 0.09 | 0.09 | 0.10 | 0.08 |
| Duration of the command, s | 305 | 320 | 276 | 329 | 286 | 322 |
| Host wait, s | 40 | 4 | 5 | 27 | 27 | 2 |

The leaves loaded 32.9 GB of tables, 2.33 GB of it during the traffic. That is 39 kB per request, which the sent bytes leave out.

| Target | Result |
| --- | --- |
| 99.9% complete | Met: 100%. The mirrors meet it too at this size. |
| At most 0.005 store rows per candidate | Met: 0.0025. |
| At most 0.35 MB per request | Met: 0.264, or 0.303 with the table loads. |
| Serving CPU at most 0.4 times the mirrors' | **Missed: 0.65**, as the ratio of medians. |

The roots fell to 0.41 times and the store to 0.56, but the leaves only to 0.77. The leaves' 5.8 ms are 56% of the new total, and the target allows 6.4 ms
for all roles. These runs have no profile, so they do not show what the leaves spend it on.

## The main benchmark

`workloads/wanderpost.json`, unscaled, 24,339 requests. The first run **failed** on completeness. The host was contended during it or the uniform run that followed,
or both: host wait was measured only for the two together. It is no evidence against the mirrors. The other five passed.

| | 6331c605 | a61804c2 | 6331c605 | a61804c2 | 6331c605 | a61804c2 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Complete, % | 32.9 | 100 | 100 | 100 | 100 | 100 |
| Worst 10 s, % | 21.0 | 100 | 100 | 100 | 100 | 100 |
| p50, ms | 98.2 | 6.7 | 10.3 | 7.4 | 11.2 | 7.5 |
| p99, ms | 157.9 | 14.9 | 21.9 | 17.1 | 25.3 | 17.1 |
| p99.9, ms | 194.8 | 40.0 | 31.2 | 62.4 | 43.7 | 54.6 |
| Maximum, ms | 367 | 62 | 66 | 116 | 82 | 98 |
| Sent per request, MB, of 9.88 required | 1.962 | 0.794 | 1.247 | 0.794 | 1.248 | 0.793 |
| Worst leaf ratio | 0.273 | 0.125 | 0.203 | 0.125 | 0.203 | 0.125 |
| Store rows per candidate | 0.244 | 0.0050 | 0.151 | 0.0051 | 0.151 | 0.0050 |
| Roots' CPU per request, ms | 21.30 | 4.09 | 6.82 | 4.48 | 7.36 | 4.59 |
| Leaves' | 39.52 | 16.30 | 20.19 | 17.67 | 21.30 | 17.79 |
| Store's | 7.42 | 2.08 | 2.71 | 2.37 | 2.98 | 2.36 |
| Publishers' | | 0.74 | | 0.80 | | 0.83 |
| **Serving CPU** | **68.24** | **23.21** | **29.72** | **25.32** | **31.64** | **25.57** |
| Oldest row, s | | 0.86 | | 0.92 | | 0.90 |
| Store loaded, s | | 43 | | 37 | | 48 |
| Last publisher, root and leaf ready, s | | 51, 71, 113 | | 46, 69, 114 | | 57, 79, 127 |
| Canaries' scoring times, s | | 14.2 to 14.3 | | 14.0 to 14.3 | | 14.0 to 14.2 |
| Slowest of 4 convergences, s | | 1.2 | | 1.4 | | 1.4 |
| Duration of the command, s | 212 | 203 | 180 | 205 | 188 | 220 |
| Host wait, s, with the pair's run below | 2,261 | 8 | 8 | 15 | 3 | 12 |

In the two undisturbed pairs, serving CPU is 0.85 and 0.81 times the mirrors'. **The p99.9 and the maximum are worse in both**, and one response took 116 ms
of its 120. The cause was not examined. The leaves loaded 22.0 GB, 0.26 GB of it during the traffic.

The failed run's incomplete requests were mostly refused (12,905). Next came the causes `leaf` (1,033), `fetch` (1,007) and `send` (904). Each of its first 23 seconds had at least 179.

## Other traffic

**One pair each**, with `--time-scale 0.25`: 6,104 requests in 15 s, with the four rollout steps in the first 7 s. Each run directly followed the same commit's
`wanderpost.json` run, in the first and second pair. The mirrors' caches were still filling. `small-requests.json` did not run.

| | `uniform-popularity`, 6331c605 | a61804c2 | `heavy-updates`, 6331c605 | a61804c2 |
| --- | ---: | ---: | ---: | ---: |
| Verdict | **Failed** | Passed | Passed | Passed |
| Complete, % | 62.7 | 100 | 100 | 99.984 |
| Worst 10 s, % | 54.8 | 100 | 100 | 99.975 |
| p50, ms | 76.4 | 7.9 | 15.2 | 11.2 |
| p99, ms | 124.8 | 34.0 | 33.8 | 50.3 |
| p99.9, ms | 142.4 | 100.3 | 46.8 | 99.3 |
| Sent per request, MB | 2.665 | 0.824 | 2.004 | 1.329 |
| Worst leaf ratio | 0.495 | 0.128 | 0.269 | 0.183 |
| Store rows per candidate | 0.760 | 0.0065 | 0.237 | 0.033 |
| Roots' CPU per request, ms | 23.33 | 5.21 | 10.48 | 6.01 |
| Leaves' | 34.37 | 20.13 | 24.76 | 24.87 |
| Store's | 9.37 | 3.26 | 6.96 | 7.10 |
| Publishers' | | 1.47 | | 5.79 |
| **Serving CPU** | **67.07** | **30.07** | **42.20** | **43.77** |
| Oldest row, s | | 0.93 | | 1.66 |
| Canaries' scoring times, s | | 2.8 to 2.9 | | 2.4 to 2.5 |
| Slowest convergence, s | | 1.2 | | 1.8 |

The failed run shares the 2,261 s of host wait, so its latency and CPU time cannot be compared. It was incomplete in every second, mostly by refusals (1,802) and `fetch` (364).

With 20,000 updates per second, resident rows save bytes but no CPU time, and their p99 is worse. The publishers spend more than the roots save. The oldest row came within 0.35 s of its
limit, and one request was incomplete, in second 1, with the cause `queue`.
