# Where the time goes

The main job's phases, beside the least that the hardware could need. *Machine CPU* is the busy time in `/proc/stat` of the serving
machines. *Sending* is the product's kernel time plus all CPU time outside the product. Separate machines are AMD EPYC virtual
machines on shared hosts, whose traffic crosses user-space tunnels and so costs more CPU time than on a real network. A figure is one
run unless it says otherwise.

| name | workload | hardware |
| --- | --- | --- |
| **Slice** | `workloads/slice.json` with `--row-reuse on`: 4 million posts, 14 partitions, 1,000 requests/s, 14 rollouts | One idle machine of 32 cores and 128 GiB, with a memory limit for each leaf |
| **Quarter** | `workloads/ten-million.json` at up to 7,500 requests/s | At most 550 cores. Here 36 roots, 80 leaves and 9 store nodes of 4 cores each, and 7 drivers. |
| **Full size** | The same at 30,000 requests/s, with 150 roots | At most 2,048 cores, drivers included. For example, 150 roots and 280 leaves of 4 cores, and 328 cores for the rest. |

## Resident rows

[The quarter on resident rows](quarter-on-resident-rows.md) has the current tables.

## Commit 6331c605: row caches and mirrors

This commit never ran at full size, because the quarter already failed at 3,000 requests/s. The quarter's runs shared one cluster, with
`--cache-megabytes 3072`. None of their 24 billion scores was wrong or stale, and no response was silently partial.

| run | complete | p50 / p99, ms | MB per request | store rows per candidate | machine CPU per request: roots + leaves + store |
| --- | ---: | ---: | ---: | ---: | --- |
| From cold: 500, 1,500 and 3,000/s, over 120 s | 93.6% | 47 / 138 | 2.27 | 0.29 | 26 + 33 + 4 ms at 3,000/s |
| 3,000/s, no rollouts | 98.3% | 31 / 122 | 1.81 | 0.22 | **21 + 32 + 3 = 56 ms** |
| 3,000/s, 14 rollouts | **41.5%** | 104 / 190 | 2.48 | 0.28 | 27 + 32 + 3 ms |
| 4,500 to 7,200/s, just after seven promotions were undone | 750 to 1,900 complete per second | 111 / 280 | 2.53 | 0.24 | |
| The roofline at 3,000/s, before and after | 99.97%, 99.82% within 100 ms | 12-14 / 38-39 | 0.84 | | 6 + 20 ms |

| phase | half of the machines | 90% | the last | why the last were last |
| --- | ---: | ---: | ---: | --- |
| Loading 10 million posts into 3 shards, from one machine | | | 123 s | |
| Leaves ready | 9 s | 12 s | 17 s | Not traced |
| Roots ready | 16 s | 20 s | 44 s | That root's machine was also the slowest in the roofline runs. |
| Caches warm | | | Not after 380,000 requests | Each leaf learns each post from a root. |

Without rollouts, a request's median (and p99) times in the root were 24 ms (123) in all: 0.3 (26) in the queue, 5.9 (32) in the
fetch, 3.6 (12) in sending, and most of the rest waiting for leaves.

| share of the machines' time in that run | computing | sending | waiting for disk | taken by the host | idle, waiting for work |
| --- | ---: | ---: | ---: | ---: | ---: |
| Roots | 22% | 22% | 0% | 8% | 47% |
| Leaves | 12% | 18% | 0% | 8% | 62% |
| Store | 10% | 17% | 1% | 5% | 67% |

| finding | evidence |
| --- | --- |
| The mirrors cost the roots most. | `RowDirectory` had 49% of a root's Java samples after the version changes. A root took 12.6 ms per request without rollouts and 25 with them; with a million posts on one machine, 6.5. |
| A few partitions made requests late, while leaves idled. | Three partitions caused half of the waits. Each had a replica whose host took 0.8 to 1.7 of its 4 cores. |
| Overload lowered goodput. | It fell to between a quarter and two thirds of the earlier 2,950 per second. |
| Frames were too costly for the full size. | 270 to 520 µs of a leaf's process each, 400 on average. |

### One machine

The slice, with 2,048 MB of row cache per leaf, was 99.99 to 100% complete in three runs, with 0.52 MB per request and 0.22 store rows per
candidate. Its processes took 14.9 to 15.4 ms per request: roots 6.3, leaves 7.2, the store 1.5.

The next table is for 8 partitions of 2 replicas and a million posts on 10 cores, at 80% of a capacity of about 1,600 requests/s.

| case | result |
| --- | --- |
| Leaf caches of 256 MB, where leaves need 200 to 505; of 64 MB | Capacity 1,150/s; 600/s |
| 5 million posts, with the default root cache; with 2,560 MB | Capacity 750/s; 1,150/s |
| Eight promotions within 1 s | 63% complete for 4 s, and 17 times the store reads |
| One replica of every partition killed, and restarted | 3 requests lost; then 67% complete for 4 s after the leaves were ready |
| Everything restarted | 26 s from ready to complete |
| 13,800 updates of popular posts per second | 98.0% complete |
| Twice and five times the capacity, on 6 cores | Goodput held, but 0.96% were neither answered nor refused in time |

## The limit

### Fan-out at full size

A program that only moves 21 kB frames and spins for 150 µs on each ran on 150 roots of 3 cores and 280 leaves of 4, at 30,000 requests/s, for 10 s per
run. It hedges up to twice, and has no client, hedge budget or load shedding. Late means over 100 ms. The hosts took 12 to 20% of the machines' time.

| replicas that a root uses | batch window | late: all roots | late: roots whose host took under 0.3 cores, about half | the median root's p50 / p99, ms | machine CPU, ms |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 3 | none | 12.6%, 15.9% | 1.1%, 1.1% | 27 / 103, 26 / 90 | 21.2, 21.6 |
| 7 | none | 95.3%, 23.6% | 93%, 1.9% | 379 / 998, 26 / 139 | 22.3, 22.0 |
| 7, without hedges | none | 12.9% | 0.6% | 21 / 75 | 20.8 |
| 2 | none | 7.9% | | 30 / 92 | 20.8 |
| **3** | **10 ms** | 6.9% | **0.03%** | 23 / 55 | **17.6** |
| 7 | 10 ms | 7.2%, 91.4% | 0.13%, 90% | 25 / 54, 200 / 524 | 17.8, 18.5 |
| 7, with 400 µs per frame | none | 100% | | | 31.7 |
| 7, at 40,000/s | 10 ms | 99.9% | | | 16.5 |

The best row gives 17.6 ms of machine CPU per request. With an estimated 2.4 ms for the client's exchange and the user's row, **the limit is about
20 ms**. No run passed as a whole: the 0.03% is that of 80 roots that were selected afterwards. So 99.9% at 30,000 requests/s needs frames of about 200 µs, batches,
clients that leave slow roots, bounded hedges, and more replicas for costly models. Choosing among seven replicas was expected to beat three, and did not.

### A leaf's frame

Median µs per frame on one thread of a busy 2.5 GHz Xeon, with 10 million rows. The prototype scored from a resident table, without sockets, updates, validation,
categorical splits or LightGBM. Runs differ by about 15%.

| | linear 8% | linear 31% | trees 12% | trees 35% | mean of the 40 partitions |
| --- | ---: | ---: | ---: | ---: | ---: |
| The product, all rows cached: AVX-512, AVX2 | 175, 205 | 380, 442 | 268, 342 | 401, 460 | 292, 345 |
| **The prototype** | 59, 66 | 212, 217 | 96, 202 | 192, 342 | **134, 188** |
