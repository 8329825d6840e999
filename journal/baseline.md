# Baseline

Resident rows, and the work towards the full size, are measured against commit `6331c605`. It is the last with the mirrors of the leaves' caches in a
release, and [where the time goes](where-the-time-goes.md) has its figures.

## Commit `9f0ee750bfdb`

This is the first commit on which `bin/trimfan bench run workloads/wanderpost.json` was seen to pass. Versions up to `6331c605` were measured against it.

Three runs on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC, family 25) and Valkey, at 400 requests per second:

| | run 1 | run 2 | run 3 |
| --- | ---: | ---: | ---: |
| Complete within 120 ms, of 23,999 | 99.996% | 100% | 99.992% |
| Wrong scores, silent partial responses, stale rows | 0 | 0 | 0 |
| Latency p50 / p99 / p99.9, ms | 15.7 / 34.6 / 51.5 | 13.9 / 25.9 / 39.7 | 14.7 / 26.8 / 36.0 |
| Required and sent, MB per request | 9.88 | 9.88 | 9.88 |
| Worst leaf's byte ratio | 1.001 | 1.001 | 1.001 |
| CPU per request, root / leaves, ms | 12.9 / 14.9 | 11.2 / 13.6 | 11.6 / 13.9 |
| Fetch, median ms | 3.5 | 3.0 | 3.2 |
| End of fetch to first / last send, median ms | 1.7 / 7.5 | 1.5 / 6.6 | 1.6 / 7.1 |
| Slowest rollback, s | 0.10 | 0.07 | 0.05 |

The untrimmed payloads would be 47.9 MB per request. In each run's 15 s warm-up, 6,000 to 9,700 partition results missed the
deadline.

Earlier attempts on a machine that was also running builds failed the completeness floor: 71% at a load average of 105, and
0.08% at 198, still with no wrong score. The second showed a fault: a frame that expired in a leaf's queue was failed over
to the other replica, although its time was gone, and one leaf received 2.5 times its required bytes.

## Commit `45788b4455f7` against the baseline

The slab cache with G1, one write per frame, and longer warm-ups. Alternating runs with `--time-scale 0.4`, on the same kind of
machine, with some contention on its host.

| | baseline | `45788b4455f7` |
| --- | --- | --- |
| Complete, of 9,725 | 100%, 99.979%, 99.969% | 100%, 100%, 100% |
| p50, ms | 16.1, 14.1, 16.3 | 11.7, 12.3, 12.2 |
| p99, ms | 33.0, 26.4, 31.5 | 23.6, 24.9, 24.0 |
| p99.9, ms | 41.7, 37.1, 78.6 | 32.5, 40.5, 42.7 |
| Root CPU per request, ms | 13.3, 11.5, 13.1 | 8.8, 9.3, 9.3 |
| Leaves' CPU per request, ms | 17.2, 14.6, 16.3 | 14.5, 15.4, 15.0 |

The leaves' CPU and p99.9 are within the baseline's range.

## Commit `a892d81812ba` against the baseline

The same method. The host was heavily contended during the first pair and the baseline's second run.

| | baseline | `a892d81812ba` |
| --- | --- | --- |
| Complete, of 9,725 | 1.1%, 99.99%, 99.99% | 98.0%, 100%, 100% |
| p50, ms | 246, 22.1, 14.2 | 30.2, 7.6, 7.7 |
| p99, ms | 1,172, 53.9, 27.5 | 116, 15.5, 15.6 |
| p99.9, ms | 1,482, 81.2, 56.4 | 160, 20.8, 22.0 |
| Root CPU per request, ms | 39.6, 15.0, 11.3 | 11.1, 6.9, 6.9 |
| Leaves' CPU per request, ms | 41.7, 18.6, 14.7 | 15.6, 12.0, 12.0 |

`overload.json`, run during the contended pair, completed 843 per second, 68% of the goodput on a quiet host.
