# Checking every score without disturbing the measurement

## Problem

A main-job run returns 1.08 billion scores: 30,000 requests x 40 partitions x 900 candidates, about 450 million of them
from distinct versions. A goodput search returns ten times as many. Each must equal a reference bit for bit, and the
driver shares its cores with the cluster.

All times here are thread CPU times on a 32-vCPU AMD EPYC that was shared with builds (load average 40 to 190). They
rank the options, and overstate the cost on an idle machine.

## What the driver keeps

| Option | Per response | Decision |
| --- | --- | --- |
| Check during the run | 10 ms of CPU | More than the cluster itself should spend. |
| Log whole responses | 155 kB | 4.6 GB per run, and 300 MB/s of disk writes at 2,000 requests per second. |
| Log the response with each score array replaced by its CRC32C | 11 kB | Chosen. |

The sizes are computed from the message layout. A CRC detects any error within one score, and misses others with
probability 2^-32. The price is that a failure names the request and the leaf, but not the candidate.

Requests are not logged. Values are pure functions of (seed, entity, generation, feature), and a request of its number.

## Which row did the response mean?

Revisions are random, so the checker needs a record of every write. My first plan recorded a revision when its write was
acknowledged. That cannot work when the store is killed: a write can be applied, be read by a root, and still fail. With
one checksum over 900 candidates, trying each possible generation is combinatorial. So the store reveals the revision on
submission. A failed write then counts as possibly applied: its revision is valid, and it supersedes nothing.

A backfill has the same problem once removed. It keeps the row's original group, whose generation is uncertain after a
failed update. So the backfill writes that group again for any row that was ever updated.

## The reference

| Design | Values | 8 linear models | 6 tree models | Whole request |
| --- | --- | --- | --- | --- |
| One candidate at a time | 16.3 ms | 9.6 ms | 10.9 ms | 37.5 ms |
| 64 candidates at a time, row sets as bits | 3.5 ms | 3.1 ms | 3.1 ms | 10.5 ms |

I had estimated 4 ms for the first design. It dispatches on the type of each of 1,400 features for each row, and its
branches on null and on tree splits are unpredictable. The second design does the same scalar float32 operations in the
same order for each candidate, but dispatches once per 64 rows, and decides a split on a user feature once. Later runs
of it took 11.1 and 13.0 ms. It uses neither the importers, the row and column formats nor the Vector API. `CheckerTest`
compares it with the product's importer and reference scorer.

### Columns of 512 rows

At 2,000 requests per second, checking took as long as the traffic. These are CPU times of the reference for one request, on 16
threads of a host with a load average of 30 to 60. The scores and the required bytes of 2,400 requests were equal in every variant.

| Design | ms |
| --- | ---: |
| 64 rows, row sets as bits | 13.1 to 15.2 |
| Columns with NaN for null, filled by loops without branches; trees partition a list of rows | 10.0 to 11.1 |
| Columns hold only non-null values; a split relabels only the non-null rows that leave its default direction | 8.5 to 9.5 |
| The same, but only columns of 64 rows or more use the loops without branches (chosen) | 5.0 to 5.9 |

Block sizes from 128 to 1,024 rows were within the noise of each other. The last step was a surprise: user features (one row) and
sparse features (45 rows) went through the same hash loop as dense columns, and that loop alone then took 18% of the profile
instead of 3%. The likely cause is that the JIT unrolls and vectorizes by the profiled trip count. The source is still plain scalar
Java, with each candidate's operations in the same order.

## The driver

| Change | Answered request | Refused request |
| --- | --- | --- |
| grpc-java, generated request builders, responses digested without parsing | 341 to 388 us | 269 to 288 us |
| Requests serialized in one pass into a reused array | 287 to 330 us | 194 to 220 us |
| Floating-point values from mantissa bits instead of a conversion | 244 to 308 us | 152 to 208 us |

The first two rows are three alternating runs each. The builders were half of the Java profile, so I had expected more
than 20 to 25%. The last row is two runs, not alternated, and is within the noise. Drawing 900 distinct Zipf candidates
is about 45 us of what remains.

When the machine was starved during a burst of 10,000 requests per second, the driver fell 6 s behind and then sent its
backlog, which extended the overload into the next phase. A request that is already past its deadline is now counted as
late and not sent. With the store unreachable, each response lists thousands of unscored candidates, and the driver grew
to 3.5 GB while its log queue was bounded by count. The queue is now bounded by bytes.

## Bytes per leaf

The ratio's denominator is the required bytes of the requests *first routed* to a leaf, but a response names the replica
that *answered*. Attributing by response would fail a leaf for losing hedge races, and matching scrape times to requests
adds about one request of error per interval. Trusting the leaves' counters would let the system grade itself. So the
counters only divide a partition's required bytes among its replicas, and the checker's own total caps their sum.

## The goodput search

The first search lowered the rate by 4%, then 8%, then 12% and so on after each failed confirmation. On the noisy machine
it answered confirmations of 99.84% and 99.87% with drops of 11% and 18%. A near miss now takes a single 4% step.

That search did not finish within 12 minutes. A confirmation at 400 requests per second lasts 150 s, and one that had lost its 60
requests in the first seconds still ran to its end. Now the driver counts the requests that it can see to be incomplete, and ends
a trial that can no longer pass. Probes last 6 s instead of 8 and double the rate, and the step after a near miss grows with every
second failure.

## Hedges during the warm-up

The test with two drivers failed on 2 cores: in 1 of 5 runs alone, and in 4 of 4 beside three busy loops. The drivers' start
times were the first guess, and wrong. In four of those five failures a leaf had 1.10 to 1.17 times its required bytes, and in two
the root refused requests. The clients had hedged 32 to 69 requests to the only root, which was slow because it was cold.

The audit compared the leaves' required bytes with the checker's over the whole run, so it spread the warm-up's hedges over the
steady state. It now compares them only after the warm-up. Hedges after that still count as excess bytes.

## Ten million posts

Three alternating runs on one thread of a busy host, with 14 versions. The scores and required bytes of 2,400 requests were equal.

| Change | Before | After |
| --- | --- | --- |
| Each entity's latest row is in an array, and only earlier ones in the map: ms per request | 0.8 to 1.1 | 0.4 |
| The same: heap in MB | 955 | 623 |
| Vectorized splits on dense columns, and one pass per sparse linear term (not measured apart): ms per request | 6.5 to 8.9 | 5.8 to 7.6 |

The JIT left the split's loop scalar while it took the sign from `floatToRawIntBits`. With `Math.signum` that loop is 6 times as fast. The rest
of the profile is flat, so the larger saving is to stop the cluster before checking, and to start roots and leaves only after loading.

Loading 400,000 full rows took 66 µs of the loader's CPU per row, and 75 to 93 µs on each voter, of which 18 µs are on the one thread that applies
the log. A rehearsal with 10 million rows of 30 features and 8 candidates per request loaded one shard in 126 s. Three drivers with 2 GB of heap
then sent 3,000 requests per second, and finished 14 s after the traffic, while the cluster was being stopped. Full rows were not rehearsed.

### 30,000 requests per second

A synthetic history of 10 million posts and 150 s of updates, on 3 cores of a busy host, in three alternating runs. A row that was only loaded is now
one revision in an array instead of an object.

| Updates per second | Checker's heap before, after | Its construction before, after | History sent to each driver |
| ---: | --- | --- | ---: |
| 2,000 | 702 MB, 326 MB | 1.1 to 1.5 s, 0.8 to 1.3 s | 100 MB |
| 20,000 | 930 MB, 585 MB | 3.5 to 4.6 s, 2.5 to 3.6 s | 137 MB |

I had expected the list of outcomes to be the limit. It is not: `bench merge` read 4.5 million synthetic ones from 30 drivers, 295 MB of JSON, in 9.5 s
with a heap of 512 MB. So they stay exact. What remains is the reference's 6 ms per request, which is 7.5 CPU hours for such a run.

## Did the rollout happen?

Once a version loads for seconds, a run could pass although its canary never scored. Responses show how long a canary scored. They cannot show that a
promotion converged, because roots avoid the leaves that still load, so the coordinator polls the registry for that.

A fixed 10 s does not fit the short workloads, whose schedules leave a canary 4 to 10 s. A fixed share would have weakened the main job, which leaves exactly
15 s. So the requirement is 10 s from a window of 15 s, and falls continuously below that. Faults are taken out of the window: on two oversubscribed cores, a
canary of `row-reuse-faults` scored for 0 s while a killed leaf was still starting. The price is that a fault which covers a window turns its check off.

With the caches of 6331c605, the oldest row was 1.2 to 1.6 s old in five runs, three of them beside busy loops, so the limit of 2 s has little slack.
