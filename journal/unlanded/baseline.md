# Baseline

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [baseline.md](../baseline.md).

## The workloads of release 0.1

These figures are from release 0.1, with plain frames unless noted. Each is one `bin/trimfan bench run`, on a newer processor whose speed varied by up to a factor of 2 with its host's other load. No
run had a wrong score, a silent partial response or a stale row. Completeness leaves out overload phases and outages.

| Workload | Cores | Complete | p50 / p99 ms | Also |
| --- | ---: | ---: | ---: | --- |
| `wanderpost.json` | 30 | 100% | 6.3 / 11.8 | 9.88 MB per request; worst leaf 1.001 times its required bytes. In three pairs of 15 s runs, its four rollout steps raised p99 by 28%, 15% and 8%. |
| With uniform popularity, so a cold cache | 22 | 100% | 10.5 / 33.2 | |
| With every candidate feature 90% null | 22 | 100% | 5.7 / 10.5 | 5.27 MB |
| With 300 candidate features, none nullable | 22 | 100% | 4.9 / 9.7 | 10.55 MB |
| With 1 candidate | 22 | 100% | 4.0 / 7.3 | |
| With 4,000 candidates, 100 per second | 22 | 100% | 25.0 / 58.1 | |
| Over HTTP/JSON, one call at a time | 22 | 100% | 8.0 / 10.8 | Timed by a script that did not check the scores |
| 40 models, 1 to 4,000 candidates, 150 per second | 20 | 100% | 22.8 / 61.4 | 21.8 MB |
| `small.json` | 2 | 100% | 13.7 / 54.5 | |
| `many-processes.json` | 30 | 100% | 4.6 / 26.7 | 330 processes. Rollbacks took at most 0.09 s. |
| `faults.json` | 30 | 99.998% | 7.5 / 19.0 | With replicas killed, paused, slowed or cut off: none incomplete, worst second's p99 20 to 26 ms. Rollbacks took 0.04 s. On 24 cores of a contended host it missed the floor, at 99.55%. |
| `overload.json` | 30 | 100% | 9.0 / 167 | Of 10,000 offered per second, 949 complete in the first second, then 1,206 to 1,554. Refusals take 2.1 ms (median). On a contended host, 65 to 80% of the throughput at a twofold overload. |
| `soak.json`, 30 minutes, `--row-reuse on` | 4 | 99.995% | 5.0 / 24.8 | See [Soak](../earlier-figures.md#soak). Rollbacks took at most 0.15 s. |
