# What the fixes after 0.2.0 cost the main job

`bin/trimfan bench run workloads/wanderpost.json --row-reuse on` ran on commits 729a25e9 and 0b5577e2 alternately, three times each, on an otherwise idle virtual
machine with 32 AMD EPYC cores. Each run had 24,339 requests at 400 per second and checked over a billion scores. All passed, with no wrong score, silent partial
response or stale row. The machine's host was busiest in the first pair, which explains most of the spread.

| | 729a25e9 | 0b5577e2 |
| --- | --- | --- |
| Complete | 100%, 100%, 100% | 99.992%, 100%, 100% |
| p50, ms | 13.3, 11.3, 10.0 | 12.5, 10.9, 10.6 |
| p99, ms | 34.2, 23.5, 21.5 | 36.2, 22.3, 22.7 |
| Root CPU per request, ms | 8.20, 7.30, 6.46 | 8.21, 7.18, 6.96 |
| Leaf CPU per request, ms | 24.6, 21.6, 19.8 | 23.8, 21.6, 20.9 |
| Store CPU per request, ms | 3.60, 2.98, 2.49 | 3.18, 2.72, 2.76 |
| Registry CPU per request, ms | 0.09, 0.09, 0.08 | 0.42, 0.37, 0.35 |
| Sent per request, MB | 1.26, 1.26, 1.25 | 1.25, 1.25, 1.25 |
| Missing partitions, with the warm-up | 22,139, 18,308, 11,767 | not recorded, 6,604, 8,701 |

Of the medians of latency and CPU time, only the registry's lies outside the earlier range. It pays for the heartbeats of K1's fix. Goodput and plain frames were not measured; K82's journal has one
run with plain frames. A cold cluster still loses thousands of partition results during the warm-up.

## The later fixes

The same command ran on commits 0b1c321a and 1a3739c3, three times each, on the same kind of machine. All six runs passed with every response complete, and no wrong
score among over a billion each.

| | 0b1c321a | 1a3739c3 |
| --- | --- | --- |
| p50, ms | 11.3, 10.9, 10.6 | 11.4, 11.0, 11.5 |
| p99, ms | 24.2, 22.6, 22.9 | 24.4, 23.0, 24.1 |
| Root CPU per request, ms | 7.23, 7.25, 7.00 | 7.55, 7.18, 7.40 |
| Leaf CPU per request, ms | 22.3, 21.2, 20.8 | 21.7, 21.1, 22.1 |
| Store CPU per request, ms | 3.18, 2.94, 2.74 | 2.93, 2.82, 2.94 |
| Registry CPU per request, ms | 0.36, 0.38, 0.36 | 0.38, 0.38, 0.38 |
| Sent per request, MB | 1.25, 1.25, 1.25 | 1.25, 1.24, 1.25 |
| Missing partitions, with the warm-up | 7,936, 6,537, 5,688 | 5,337, 5,524, 5,287 |

The medians of p50 and of the root's CPU time rose by 4% and 2%, to just above the earlier range. Three runs do not tell that from noise.

The same ran on commits 087c1288 and 24d9f9f7. All six runs passed with no wrong score. The host was busiest in the first run, which had the only incomplete response.

| | 087c1288 | 24d9f9f7 |
| --- | --- | --- |
| p50, ms | 13.1, 11.6, 11.3 | 11.3, 11.6, 11.7 |
| p99, ms | 31.7, 23.7, 24.7 | 24.9, 24.5, 25.0 |
| Root CPU per request, ms | 8.32, 7.58, 7.39 | 7.44, 7.58, 7.62 |
| Leaf CPU per request, ms | 25.1, 22.5, 22.3 | 22.3, 22.5, 22.9 |

And on commits 24d9f9f7 and a2909e90. All six runs passed with every response complete and no wrong score.

| | 24d9f9f7 | a2909e90 |
| --- | --- | --- |
| p50, ms | 10.6, 10.2, 10.3 | 10.5, 11.0, 11.1 |
| p99, ms | 22.8, 21.3, 21.5 | 22.2, 22.8, 24.6 |
| Root CPU per request, ms | 6.76, 6.67, 6.78 | 6.93, 7.23, 7.25 |
| Leaf CPU per request, ms | 21.3, 20.1, 20.4 | 20.4, 21.1, 21.3 |

The medians of p50 and of the root's CPU time rose by 7%, and each later run used more of that time than any earlier one. The cause was not traced.
