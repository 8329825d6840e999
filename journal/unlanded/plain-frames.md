# Plain frames against release 0.1

**Measured on code that did not land** (see [the index](README.md)).

## Problem

At 1,000 requests per second on one 32-vCPU machine, plain frames had a higher median than those of 252ab9c. **The gap is smaller now, but not closed.**
Each pair is 252ab9c with Redis and then the newer commit, on new clusters, for 18 s after 15 s of traffic. No score was wrong.

| Newer commit | Complete, % | p50, ms | p99, ms | Roots' CPU, ms | Leaves' | Store's | Store rows per candidate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 729a25e with `--row-reuse off`, on a contended host | 81.3, 99.25 | 17.4, 21.5 | 958, 110 | 8.6, 9.3 | 11.7, 12.2 | 0.7, 2.1 | 0.150, 0.187 |
| ... with the JIT's default inlining limits, on a quiet host | 99.56, 99.33 | 12.8, 16.4 | 60, 109 | 8.0, 9.2 | 11.9, 12.2 | 0.6, 2.0 | 0.150, 0.187 |
| ... or with 45 s of warm-up | 100, 99.93 | 11.7, 14.4 | 36, 72 | 7.5, 8.9 | 11.4, 11.9 | 0.6, 1.7 | 0.150, 0.187 |
| 2f574e5, on a contended host | 74.3, **0** | 34.4, 112 | 431, 846 | 10.6, 10.2 | 14.2, 2.0 | 0.8, 2.2 | 0.154, 0.177 |
| ... on a quiet host | 99.99, 99.73 | 11.4, 13.7 | 36, 89 | 7.5, 8.5 | 11.4, 12.0 | 0.6, 2.0 | 0.150, 0.154 |
| ... again | 100, 100 | 10.9, 12.2 | 32, 47 | 7.3, 8.2 | 11.2, 11.7 | 0.6, 1.8 | 0.151, 0.154 |

In the last 5 s of the last two pairs, both versions had medians of 10 to 12 ms. 2f574e5 also has a cheaper store client, so the table does not show what the cache gains by itself in time.

## The cache

The root's cache had been redesigned for row reuse: it admitted every row's values, and gave much of its memory to keys and revisions. Plain frames need the values of every row.
These are the miss fractions of a warm `RowTable` under simulated requests of the main job.

| Step | Miss fraction |
| --- | ---: |
| `auto` | 0.207 |
| `off`, which is now a local cluster's default | 0.166 |
| ... and a full table admits a row only on its second fetch within 1/4, **1/8**, 1/16 or 1/32 of a revolution | 0.146, 0.144, 0.144, 0.142 |
| ... and the index takes a tenth in place of a fifth | 0.137 |

The index got an eighth, because a smaller one would limit the number of small rows. A root that is started by hand with `auto` still reserves the memory, since remote leaves may join at any time.

A plain fan-out also scanned all rows for missing values once per frame, which was 70 µs per request in a profile. It now does so once.

## Wrong guesses

- **The JIT's inlining limits.** The defaults left the roots' CPU time as it was.
- **Content keys.** They do not appear in a profile of plain frames.
- **Hedges.** The roots hedged under 0.01% of their frames, and the client under 1% of its requests.

## Cold starts with load shedding

`bin/trimfan bench run workloads/wanderpost.json --rate 1000 --time-scale 0.3` on new clusters, in the order of the rows. 5468972 has the
[changes against congestion collapse](store-overload.md#congestion-collapse-of-the-replicated-store). Each commit ran with its default, `auto` or `off`.
The third run of 5468972 was not started, because the comparison had reached its time limit. No run had a wrong score or a stale row, or a refusal after the warm-up.

| Commit | Complete, % of 18,155 | Incomplete: `fetch`, other | p50, p99, ms | Fetch p99, ms | Roots' CPU, ms | Leaves' | Store's | Sent, MB | Store rows per candidate | vCPU wait, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 729a25e | 99.686 | 49, 8 | 17.4, 91 | 58 | 9.05 | 12.16 | 2.05 | 9.88 | 0.229 | 106 |
| 5468972 | 99.972 | 2, 3 | 14.1, 70 | 27 | 8.65 | 12.18 | 2.00 | 9.88 | 0.153 | 23 |
| 729a25e | 90.405 | 1,671, 71 | 18.0, 118 | 96 | 8.77 | 11.69 | 2.24 | 9.15 | 0.230 | 6 |
| 5468972 | 100 | 0, 0 | 14.0, 52 | 20 | 8.66 | 12.25 | 1.85 | 9.88 | 0.154 | 7 |
| 729a25e | 99.939 | 9, 2 | 15.3, 82 | 47 | 8.84 | 11.96 | 2.12 | 9.88 | 0.228 | 15 |

The last column is the time that the 32 vCPUs waited for the host, over about 300 s that include a [run with row reuse](root-cpu.md#all-changes-since-729a25e). Every frame took one exchange.

Both runs of 5468972 had a lower p50 and p99 than all three of 729a25e, and read a third fewer rows. The second run of 729a25e was still recovering from its cold start:
all but 6 of its incomplete requests were in the first 4 s after the warm-up. The median of 14 ms is above the 12.2 and 13.7 of 2f574e5, but those runs did not alternate with these.

## What remains

- All processes take about 3 ms more per request, on a machine that is nearly full: the store 1.3, the roots 1.0, the leaves 0.5 and the driver 0.25. In a profile of a root with 14 partitions,
  no single method explains more than about 0.1 ms of that.
- **One cold start of 2f574e5 never recovered.** The fetch took 77 ms at the median, with 12,197 failures, and the roots' collectors took 3.6 ms per request in place of 0.03. The roots refused
  almost nothing. It was not traced, and neither the new admission rule of the cache nor the other changes since 729a25e are ruled out.
  Late fetches without refusals match the congestion collapse that was later reproduced in simulations and fixed. The two runs of 5468972 do not confirm that this was the cause:
  2f574e5 also recovered twice on a quiet host, and refusals during the warm-up were not recorded.
