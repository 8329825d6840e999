# Figures from before resident rows

The manual gave these figures until 0.3.0. They are from 6331c605 or earlier, so "row reuse" means the leaves' row caches, and "current" means those commits. Where the measured commit was not
recorded, "or earlier" follows the commit that first published the figure. [breadth.md](breadth.md) has the runs that replaced most of them.

## Goodput

[Goodput](../docs/benchmarks.md#goodput) is the highest rate at which 99.9% of 60,000 requests are complete, with rollouts and updates going on.
The table is for plain frames, the default on one machine. **Goodput has not been measured on resident rows.**
It has two searches of 0.2.0 (commit f3eb29d), each on a new cluster. The machine ran nothing else, but its host was shared.
No search had a wrong score, a silent partial response or a stale row.

| | Plain frames |
| --- | ---: |
| **Goodput, requests per second** | **958, 878** |
| Ratio to the stock gRPC design | 1.9, 1.7 |
| Complete, % | 99.957, 99.936 |
| p50, ms | 16.7, 17.8 |
| p99, ms | 66, 67 |
| Sent per request, MB, of 9.88 required | 9.90, 9.90 |
| Store rows read per candidate | 0.23, 0.23 |
| Roots' CPU time per request, ms | 9.1, 10.3 |
| Leaves' CPU time per request, ms | 12.0, 13.5 |
| Store's CPU time per request, ms | 1.9, 2.3 |
| Duration of the command, s | 269, 277 |

The [stock design](#the-stock-grpc-design) sends trimmed columns over grpc-java, with linear models and no store, rollouts or
replicas. Its rate is the highest that passed a 10 s step: 473 to 607 in six runs, with a median of 513. **Those runs did not alternate with
these**, so the ratios are approximate. Nor did [those of 0.1.0-SNAPSHOT](row-reuse.md#the-default-on-one-machine) on Valkey,
whose goodput was higher.

These rates need a warm cluster. Each search began at the `--rate` below, and that first probe was only 24 to 62% complete.

The socket roofline of plain frames is 2,372 to 2,696 requests per second in a closed loop (commit 4c50831 or earlier). It copies its bytes; with `sendfile`, which
roots use, a C program [reached about 3,700](zero-copy-sends.md).

```sh
bin/trimfan bench goodput workloads/wanderpost.json --rate 1000
bin/trimfan bench roofline workloads/wanderpost.json
```

## Start-up and pauses

These figures are from commit 1ec2594 or earlier. A root on 4 idle cores of that machine, with 80 leaves, was ready after 7.0, 9.2 and 9.8 s. The slowest start was the first, in which the
virtual machine had never used the heap's memory. Slower or contended cores take longer: a start needs 20 to 27 CPU seconds there.
The current warm-up of the API takes about 4 more.
Reading what warm leaves have cached adds to that: 0.4 s for 12 leaves, and at most 5 s.

A serving root's collections take 2 to 7 ms while cores are free. They take up to 42 ms when the machine is saturated, because the
collector's threads wait for cores. [operations.md](../docs/operations.md) describes the pauses of leaves.

## Workloads

These figures are from commit 4573571 or earlier, with plain frames unless noted. Each is one `bin/trimfan bench run`, on a newer processor whose speed varied by up to a factor of 2 with its host's other load. No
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
| `soak.json`, 30 minutes, `--row-reuse on` | 4 | 99.995% | 5.0 / 24.8 | See [Soak](#soak). Rollbacks took at most 0.15 s. |

## Soak

The medians of minutes 5 to 10 and 25 to 30, summed by role, from commit 113b44c or earlier. That commit had no resident rows, and the run has not been repeated with them.

| | Resident memory, MB | Threads | File descriptors |
| --- | ---: | ---: | ---: |
| 2 roots | 2,971 to 2,993 | 92 to 92 | 432 to 432 |
| 12 leaves | 3,232 to 3,253 | 336 to 336 | 1,776 to 1,776 |
| 3 registry members | 387 to 391 | 132 to 131 | 455 to 456 |

All processes share 4 cores, so rollouts show in the latency: the median p99 of a second is 23 ms if it has a canary or a
promotion, and 12 ms between rollouts.

```sh
bin/trimfan bench run workloads/soak.json --row-reuse on
```

## Loading

These figures are from commit 3bd36d6 or earlier, and none is for the replicated store.
Rows have the main benchmark's 1,390 candidate features, and a million of them take 1.6 GB in Valkey 9.1. The machine is a
32-vCPU AMD EPYC virtual machine that other jobs were using. Rates are those that the command reports, up to the last
fsync. Starting and stopping the JVM adds 2 to 3 s.

```sh
bin/microbench --main store.ParquetGenerator posts.parquet 1000000
bin/trimfan catalog infer posts.parquet > catalog.json
bin/trimfan features load posts.parquet --scope candidate --catalog catalog.json --feature-store URI
```

| Input | Store | Rows per second | Runs | Machine idle beforehand |
| --- | --- | --- | --- | --- |
| Parquet from DuckDB, 1,000,000 rows | Empty Valkey | 122,000 to 132,000 | 3 | 60 to 82% |
| The same with a 2 GB heap | Empty Valkey | 101,000 | 1 | 52% |
| Parquet from PyArrow, 1,000,000 rows | Empty Valkey | 118,000 to 133,000 | 4 | 35 to 90% |
| Either | Empty Valkey | 68,000 to 69,000 | 3 | 0 to 10% |
| Parquet from PyArrow | Valkey that has these rows | 69,000 to 81,000 | 3 | 54 to 93% |
| Parquet from PyArrow | SQLite | 72,000 | 1 | 95% |
| JSON Lines, 100,000 rows | Empty Valkey | 17,000 | 1 | 7% |
| CSV, 100,000 rows | Empty Valkey | 13,000 | 1 | 2% |

The loader spends 70 to 110 µs of CPU on a Parquet row, so 100,000 rows per second take about ten vCPUs.

Memory does not depend on the row count, apart from a Parquet file's footer. The text files load with a heap of 256 MB, and
the Parquet files with 1 GB. By default the JVM takes more where it is free, up to 9 GB here.
`TRIMFAN_CLI_JAVA_OPTIONS=-Xmx1g` caps it.

## Scorers

These figures are from commit 20c7289 or earlier.
Time for one batch on one core of a shared, busy AMD EPYC (Zen 5, 3.4 GHz) with JDK 25.0.3. Ranges cover three
runs. trimfan's time includes validating the payload. ONNX Runtime 1.32 runs on one thread, from a float32 tensor that is
built beforehand. The benchmark first checks every score against the reference scorer.

Models of the main benchmark, 900 rows, in µs. The last column evicts the model from the CPU caches before each batch, as on a
machine that many leaves share. Scoring them allocates nothing. These are medians (`-bm sample`) at a load average of 40 to
60, with a cluster running on the same cores.

| Model (index) | AVX-512 | AVX2 | ONNX Runtime | Ratio of medians | AVX-512, cold |
| --- | ---: | ---: | ---: | ---: | ---: |
| Trees, 35% of features (1) | 97–169 | 88–154 | 2,765–3,588 | 29x | 98–117 |
| Trees, 12% (2) | 43–66 | 47–94 | 1,382–1,671 | 27x | 100–105 |
| Linear, 31% (3) | 67–104 | 122–151 | | | 155–162 |
| Linear, 8% (0) | 20–25 | 29–34 | | | 47–54 |

Ensembles of 1,000 trees that XGBoost 2.1.4 and LightGBM 4.7.0 trained on 200 synthetic features, 900 rows, means in ms. The rows with * are the three iterations of one run of
commit 0337568a, with a model of XGBoost 3.4.2, and ONNX Runtime did not run beside them.

| Model | AVX-512 | AVX2 | ONNX Runtime | Ratio of medians |
| --- | ---: | ---: | ---: | ---: |
| XGBoost, depth 6 * | 2.5–3.3 | 4.6–5.0 | 44–47 | |
| XGBoost, depth 8 | 7.3–7.9 | 8.3–12.0 | 71–83 | 9x |
| XGBoost, depth 12 | 28.7–29.4 | 31–43 | 211–270 | 7.5x |
| LightGBM, 31 leaves * | 1.3–1.6 | 2.4–2.7 | 45–52 | |
| ... with 20 categorical features of up to 1,000 categories * | 3.7–4.0 | 7.7–8.1 | | |
| LightGBM, 255 leaves, depth at most 12 | 8.3–10.1 | 9.4–11.6 | 93–109 | 12x |

Other batch sizes, one run, in µs. ONNX Runtime is faster for a single row of a small model.

| Model | 1 row | 10 | 100 | 4,000 |
| --- | ---: | ---: | ---: | ---: |
| Linear, 31% | 30 | 25 | 37 | 309 |
| Trees, 35% | 14 | 36 | 60 | 422 |
| Trees, 35%, ONNX Runtime | 9 | 43 | 336 | 12,526 |
| XGBoost depth 8 | 117 | 986 | 1,903 | 27,187 |
| XGBoost depth 8, ONNX Runtime | 152 | 1,285 | 11,417 | 381,534 |

Compiling and warming up a JVM's first model of the main benchmark takes 0.6 to 1.1 s and 1.1 to 1.4 CPU seconds. The next model of the
same type takes under 5 ms. With 8 JVMs on 2 cores, each took 1.1 to 4.0 s.
The kernels are tested on x86-64 with 512-, 256- and 128-bit vectors, and not on Arm.

```sh
bin/microbench scoring.ScoringBenchmark -p model=workloads/wanderpost.json:1 \
  -p engine=DEFAULT,ONNX_RUNTIME -p rowCount=1,10,100,900,4000
bin/microbench scoring.ScoringBenchmark -jvmArgsAppend -XX:UseAVX=2 -prof gc
bin/microbench ColdScoringBenchmark
python microbench/scripts/train_large_models.py target/models  # needs numpy, xgboost and lightgbm
bin/microbench scoring.ScoringBenchmark -p model=target/models/xgboost-depth-8.model -p engine=DEFAULT,ONNX_RUNTIME
JDK_JAVA_OPTIONS=@launcher/src/main/resources/jvm/leaf.options \
  bin/microbench --main scoring.WarmUpMeasurement workloads/wanderpost.json:1 workloads/wanderpost.json:2
```

## The cost of TLS

TLS adds about 1 ms of CPU per megabyte between root and leaves, on each side. Extrapolated to the 9.9 MB that
`workloads/wanderpost.json` requires, that is about 10 ms per request on the root.

| Per request | Plain | TLS |
| --- | --- | --- |
| Client port alone (45 kB in, 150 kB out): root CPU | 0.23 ms | 0.31 ms |
| `workloads/small.json` (0.83 MB to leaves): root CPU | 6.2 ms | 7.2 ms |
| The same: CPU of all leaves | 2.0 ms | 2.9 ms |
| The same: median latency | 7.9 ms | 10.2 ms |

These are medians of three pairs of simultaneous runs, on loopback, on a 32-vCPU AMD EPYC virtual machine that other
work kept fully loaded. So the differences mean more than the absolute values. The commands were
`bin/microbench --main api.ClientApiBenchmark grpc answer 1000 [secrets/root.json]` (with ZGC) and
`bin/trimfan bench run workloads/small.json --rate 100 --warmup 30s --security none|tls`.

## The registry's scale

`bin/microbench --main registry.RegistryScaleMeasurement 150 800 2` runs three member processes and, in one JVM, a real
registry client for each root and leaf. The clients load no models. These are the ranges of three runs of commit 9f0ee75 or earlier, on a shared
32-core machine at a load average of 45 to 100.

| Event, with 150 roots and 800 leaves | Time | Member CPU per node |
| --- | --- | --- |
| All start at once, until every root knows every leaf | 4.4 to 12.4 s | 7 to 12 ms |
| Idle, without the heartbeats | | 0.19 to 0.25 ms per second |
| The first deployment, until all confirm it | 1.0 to 4.4 s | 0.8 to 4.3 ms |
| A later change, until all confirm it | 0.13 to 0.56 s | 0.5 to 0.7 ms |
| Every leaf fetches a 2 MiB artifact at once | 1.8 to 7.5 s | 3.2 ms |
| A change just after a 15 s outage, while all reconnect | 1.4 to 1.7 s | 1.8 to 5.1 ms |

## Large models

Importing 1,000 trees in a fresh JVM with `ModelImporter.importModel`, one run each of commit 3082207 or earlier on a busy 32-core AMD EPYC machine. The heap is
the smallest of 256, 512 and 768 MB that sufficed. A leaf also holds the compiled form, and the version that a rollback would select.

| Model | File | Importing thread's CPU | Heap to import | Heap retained |
| --- | --- | --- | --- | --- |
| XGBoost JSON, depth 12, 1.7 million leaves | 193 MB | 2.6 s | 512 MB | 131 MB |
| The same as UBJSON | 115 MB | 4.1 s | 768 MB | 131 MB |
| LightGBM, 511 leaves per tree | 46 MB | 1.6 s | 256 MB | 56 MB |

## The store's write speed

One shard's three nodes and the client shared a busy 32-vCPU machine and one disk. The rows have 1.2 kB. The first two lines come
from one run of `bin/microbench --main store.StoreMeasurement URI 200`, and the others from three runs of `store.WriteMeasurement`.

| | Result |
| --- | --- |
| Loading a million rows | 14.5 s, or 69,000 rows per second |
| 2,000 single writes per second | 9 ms at the median, 16 ms at p99 |
| 20,000 single writes per second | 16 to 17 ms at the median, 137 to 266 ms at p99, and 3.2 cores for the three nodes |
| The slowest write when the leader is killed | 2.0, 1.4, 1.4 s |
| The same when it is paused | 1.6, 1.3, 1.0 s |
| The same when it gets SIGTERM | 0.4, 0.2, 0.2 s |

That table is from commit bc27953 or earlier. In 40faf3d or earlier, with each node on 2 cores and five clients, 2,000 writes per second took 12 to 13 ms at the
median and 30 to 40 ms at p99 in three runs. Beside them, 400 fetches of 170 rows per second took 1.4 to 2.0 ms and 4.4 to 5.6 ms, and the three
nodes used 3.3 to 4.0 ms of CPU time per fetch. A backfill of 40,000 rows per second raised the fetches' p99 to between 19 and 24 ms.

With those rows, a node of fd6ed8b or earlier took 7 to 15 s to restart and catch up.

## The stock gRPC design

The stock design is a separate program, `grpc-baseline`, which is not in this repository. It runs on
loopback only. [A patch](../microbench/grpc-baseline/hosts.patch) lets a copy of it take host names. Build that copy once, with a short
run, and put `target/grpc-baseline` and `target/workloads` on every machine.

```sh
cp -r --no-preserve=mode "$BASELINE_SOURCE" target/grpc-baseline && cp -r workloads target/
patch -d target/grpc-baseline -p1 <microbench/grpc-baseline/hosts.patch
WARMUP_SECONDS=5 bash target/grpc-baseline/run.sh trimmed-columns 50 1

export LEAF_HOSTS="leaf0 leaf1 leaf2"   # These take the partitions in rotation. Partition N listens on port 7600 + N.
CPU_LIST=0-1 THIS_HOST=leaf0 bash target/grpc-baseline/run.sh trimmed-columns 1 1 &   # On each leaf machine; ends after an hour.
CPU_LIST=0-7 bash target/grpc-baseline/run.sh trimmed-columns search 15               # On the root's machine.
```

The root is its own driver, and prints one line of JSON. For two roots, start both together with the same list of rates, such as
`100,150,200`, in place of `search`, and add their rates. The leaves' CPU time is reported only on one machine.

## A shard's reads

In commit bc27953 or earlier, a shard of `trimfan store` served 120,000 rows per second from three nodes of 4 cores, which were under half busy. In e6cff42 or earlier, a Valkey server served 98,000 rows and 5,000 writes
per second with half a core. Each root's [change feed](../docs/features.md#the-change-feed) costs such a server 2 ms per second at 2,000 changes per second.

## Faults on separate machines

These runs used [smaller clusters](separate-machines.md#the-last-figures-with-row-caches). One on cluster A, with commit 980367b, had 640 requests per second for 174 s, with updates but no rollouts, and 16 faults in turn. A pause or partition lasted 4 s and a
delay 8 s, and a machine that was killed or lost power was restarted after 2 s. **99.75% of 111,419 responses were complete,** which misses the floor of 99.9%.

| Machine | Faults | Incomplete responses |
| --- | --- | ---: |
| Two leaves | Pause, two-way and one-way partition, 80 ms of delay, kill | 0 |
| | Power loss | 218 in 2 s |
| A store node | Pause, two-way and one-way partition, power loss | 0 |
| All registry members | Power loss | 0 |
| A root | Pause, two-way and one-way partition, power loss and restart | 18 |
| | 40 ms of delay | 47 |

The leaf's and the root's faults should have cost none, and [later ones](quarter-with-faults.md#faults) cost far less. The power loss doubled the load of one other machine,
which probably saturated it. A leaf of that commit then answered most frames too late, and now drops only its excess load (`LeafLossTest`).
The 65 responses of the root's faults were not traced, and the run has not been repeated.

On cluster D, at 300 per second, one of the two roots was killed and restarted, and then three leaf machines lost power. All 17,883 responses were
complete. The new root took 20% of the requests in its first second, and 40 to 52% from then on.

Offered 1,600 requests per second for 15 s, cluster A completed 1,355 to 1,653 in each second.

## The full topology

`workloads/full-topology.json` ran on commit 4ea72b0 with 150 roots of 1 core each, and 800 leaves on 80 machines of 2 cores: 1,500 requests per second
of about 20 candidates, a 120 ms deadline, and all 14 models in rollout. In each run all three registry members lost power, which cost no response.

| Run | Complete | p99 | Slowest rollback | Incomplete responses |
| --- | --- | ---: | ---: | --- |
| First after the start | 99.84% of 89,681 | 75 ms | 0.24 s | Nine tenths fell in the 3 s of the processes' first canaries. |
| Second | **99.996% of 90,208** | 57 ms | 0.15 s | |

An idle cluster's CPU time per process in commit f5ec330 or earlier, from `/metrics` over 10 s, including the scrape:

| Roots and leaves | Registry member | The same, per node | Leaf | Root |
| ---: | ---: | ---: | ---: | ---: |
| 84 | 8 ms/s | 0.09 ms/s | 2.9 ms/s | 59 ms/s with 8 workers |
| 326 | 19 ms/s | 0.06 ms/s | 3.3 ms/s | 47 ms/s with 1 worker |
| 946 | 31 ms/s | 0.03 ms/s | 4.5 ms/s | 30 ms/s with 1 worker |
