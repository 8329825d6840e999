# The root's cache, its collector, and warm-up under real traffic

## Roofline

Per main-job request:

| item | amount | least CPU |
| --- | --- | --- |
| Kernel copies, 40 sends and 40 receives, 40 leaf wake-ups | 9.9 MB each way | 3.4 ms root, 3.7 ms leaves (`bench roofline`) |
| Cache lookups | 900, one index line and one row header each | about 0.05 ms with overlapped misses (estimate) |
| Store misses | about 140 rows | 0.3 ms server, 0.5 ms client (journal/feature-store.md) |
| Reading the rows | 18,000 cache lines | 0.2 ms (journal/row-layout-and-transposition.md) |
| Transposition and 14 payloads | 508,000 values, 3.5 MB written | 0.75 ms at best in JMH |
| Scoring | 40 frames | about 2.4 ms with warm CPU caches (journal/tree-scoring.md) |
| Client API | 45 KB in, 150 KB out | 0.2 ms |

That is about 11.5 ms. The baseline used 27.

## Problem

A CPU profile of the baseline's root at 200 requests per second: cache lookups 17%, insertions 5%, ZGC's young collections
about 7%. A Caffeine lookup follows five dependent pointers, and every one misses the CPU caches and the TLB, because ZGC gets
no huge pages by default. The fetch stage took 3 ms.

## Options

| option | outcome |
| --- | --- |
| Caffeine with ZGC | The baseline. |
| Caffeine with G1 | Pauses of 21 ms or more, copying cached rows (journal/process-start-up.md). |
| Rows off the heap, overwritten in place | Not built. A request would have to copy its 1.1 MB out, or pin each row. |
| Rows appended to 4 MiB heap arrays that are dropped whole, with G1 | Chosen. The collector does the pinning, and never copies a slab. |

One run each on 22 cores of a busy machine. The second also sends each frame in one system call instead of two, so the three
changes were not timed apart; the profile shares separate them roughly.

| | before | after |
| --- | ---: | ---: |
| Root CPU per request, ms | 12.6 | 7.7 |
| Lookups, share of the root's CPU | 17% | 5% |
| Lane threads, user / kernel cores (the kernel part is the single write) | 2.02 / 1.28 | 1.18 / 1.09 |
| Leaves' kernel cores (the single write) | 1.23 | 1.00 |
| Fetch stage, median ms | 3.5 | 1.0 |
| Latency p50, ms | 12.8 | 7.6 |
| Cache misses | 15.9% | 15.2% |

First-in-first-out eviction was expected to miss clearly more than Caffeine's W-TinyLFU. With admission on second sight it
does not, at this rate; both runs include a cold start, and rows expire after 29 s anyway.

A slab is pinned by any row of it. An idle lane's projector kept its last snapshot, and so up to a whole generation of the
cache. Nothing may now keep a row after its request is answered.

## Collector settings

A young collection needs about 20 ms of CPU. With `MaxGCPauseMillis=10` and 11 threads on a saturated machine, pauses were
more frequent and no shorter, 3 to 33 ms: the log shows one descheduled thread holding up the others. It now has 4 threads
and no pause goal. The first pause under traffic took 116 ms, so the root collects once before it listens.

`-XX:PerMethodTrapLimit=0`, to keep the root's warm-up code from being deoptimized, showed no gain in one noisy run.

## Warm-up

Nodes reported ready, yet the first seconds of traffic lost up to half of all partition results. The guess was the cold cache
and the store client. Per-thread CPU showed otherwise: the 80 leaves' C2 threads used 10.3 cores. The leaf's warm-up had
ended before C2 compiled its socket path, and had used a linear model, so that code was discarded for the real one. Leaves now
warm up with their first model and wait until the compiler is idle, and the large methods of the request path are not
inlined. The same threads then used 3.3 cores.

## Entries without values

Resident rows have since replaced the row reuse that needed these. An entry whose slab is gone now counts as absent, and the index keeps its share for small rows.

A root needs only the revision of a row that its leaves hold, so the index is now apart from the slabs. An entry of 40 bytes
has the ID, revision, time, shape and location, and outlives the values. The index takes a fifth of a table: 2 million
candidates in 512 MB, beside 280,000 rows' values. Users have a table of their own, with an eighth of the memory.

| Question | Choice |
| --- | --- |
| Reading an entry of five words without a lock | One `StampedLock`, which a writer holds per entry. A version in each entry's spare bits could wrap while a reader is descheduled. |
| A shape in 16 bits | Groups are sorted at insertion. The store keeps them in order of writing, which gives 10 groups up to 3.6 million shapes. |
| Admission | Every row, because other replicas will soon need it. Admission on second sight is gone. |
| Keeping popular rows | When a slab is dropped, its most recently used rows are appended again, half a slab on average. A limit of half of each slab failed a test: a cold start puts the most popular rows into one slab. |

`RowCacheBenchmark`, on a busy machine and before the change feed: a lookup of 900 cached candidates takes 73 ± 10 µs with 1 million
entries and 94 ± 10 µs with 10 million, and reads no row's bytes.

The cost: where every request needs values, as without row reuse, the simulated main job misses 19% of its candidates, since
only 61% of `--cache-megabytes` holds candidates' values. The measured figure was 15%.
