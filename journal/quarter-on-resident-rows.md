# The quarter on resident rows

## Questions

One machine holds at most 4 million posts for 14 partitions, and has no real network. So these need separate machines:

1. With 10 million posts and 40 partitions, is the run that was 41.5% complete at 3,000 requests/s, with 14 rollouts, now complete?
2. What do a frame and a request cost, and what stands in the way of a higher rate?
3. How long do publishers, roots and leaves take to become ready when all start together?

The cluster is the quarter of [where the time goes](where-the-time-goes.md), with 24 roots instead of 36 to make room for 6 publishers.

## Results

Commit 95599baf. Three runs of `ten-million.json` followed each other, with warm-ups of 30, 20 and 15 s. 63 of the 80 leaves and 18 of the 24 roots had only AVX2. The hosts took
at most 2% of the machines' time, against 8% in the runs of 6331c605, so **part of the gain is quieter machines**. No roofline ran beside them. No score was wrong, and no row stale.

| run | complete | p50 / p99, ms | MB per request | store rows per candidate | oldest row | machine CPU per request: roots + leaves + publishers + store |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 6331c605 at 3,000/s | 41.5% | 104 / 190 | 2.48 | 0.28 | | 27 + 32 + 0 + 3 = 62 ms |
| 3,000/s | 99.77% | 15 / 62 | 0.74 | 0.0014 | 0.92 s | 9.5 + 26.5 + 2.3 + 1.7 = 40 ms |
| 5,000/s | 99.98% | 16 / 44 | 0.73 | 0.0012 | 1.19 s | 8.0 + 22.9 + 1.4 + 0.9 = 33 ms |
| 7,500/s, the active publisher killed at 20 s | 98.58% | 32 / 119 | 0.74 | 0.0011 | 1.74 s | 7.4 + 21.0 + 0.9 + 0.7 = 30 ms |
| The limit, at full size | | | | | | 20 ms |

At 5,000/s a root's process took 3.4 ms per request, against 12.6 to 25, and a leaf's 320 µs per frame, against 400. Both include the rollouts' loads.

| phase | half of the machines | 90% | the last | why the last were last |
| --- | ---: | ---: | ---: | --- |
| Loading 10 million posts into 3 shards | | | 122 s | One machine generates them. |
| Publishers ready | 134 s | | 137 s | The active one took 41 s. Five standbys then shared its link, at 0.7 GB/s. |
| Roots ready | 16 s | 19 s | 20 s | |
| Leaves ready | 49 s | 79 s | 84 s | The largest tables, and the six publishers' links: 218 GB at 0.7 GB/s each needs 52 s. |

| share of the machines' time at 5,000/s (and 7,500/s) | computing | sending | disk | taken by the host | idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| Roots | 13% (20%) | 28% (38%) | 0% | 0% (1%) | 58% (41%) |
| Leaves | 17% (24%) | 19% (26%) | 0% | 1% (0%) | 63% (50%) |
| Publishers | 10% (8%) | 5% (7%) | 0% | 2% | 84% |
| Store | 4% | 8% (11%) | 0% | 0% | 88% (85%) |

At 5,000/s a request's median (and p99) time in the root was 11.2 ms (36): 0.2 (2.3) in the queue, 2.8 (11.5) fetching the user's row, 1.0 (2.7) sending, and the rest waiting for leaves.

## What stands in the way

| finding | evidence | next |
| --- | --- | --- |
| Sending costs more than computing. | 4.6 of a root machine's 8.0 ms, and 10 of the leaves' 23, are outside the process. | Several requests per message |
| A partition stalls when its replicas switch versions together. | At 3,000/s and 5,000/s, all but 5 of 470 incomplete responses fell in 5 s, each 3 to 7 s after a rollout of the model whose partition was late. Four profiled leaves each had a full collection of 44 to 82 ms within 3 s of switching. | A table's load left 209 MB of garbage, from growing `BatchIndex` in steps. It is now sized once, which has not been measured on this cluster. Its 45 MB are still on the heap. |
| A frame waits for memory. | Loading the rows' cache lines is 27 to 38% of a leaf's Java samples, and reading their keys 4 to 6%. On one quiet machine a frame takes 100 µs without sockets. | Hiding that latency behind another frame of a batch |
| A root's index waits for memory. | Its lookup is 27% of the root's Java samples, and 6% are the `Row` objects. Overlapping the collisions' misses did not remove it. | Keys inside the hash table; flat arrays in place of `Row` |
| Every request waits for the user's row. | 2.8 ms of the median 11.2, and 5.5 at 7,500/s | |
| At 7,500/s single partitions saturate. | One caused half of the late leaf calls. The busiest leaves' machines were 62% busy over the minute, and the least busy 31%. | Replicas by load |
| The publisher's kill coincided with losses. | The standby took over in 0.7 s, no frame was rejected and no table reloaded. But 1,526 responses of the next 2 s were incomplete, in a run that lost as many at other times. | Repeat it at a passing rate. |
