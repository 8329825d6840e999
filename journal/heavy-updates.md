# Heavy updates, and loads beside frames

## Problem

With 20,000 updates and 1,000 new posts per second, [the quarter](quarter-with-batches.md#second-cluster) was 11.8% complete, with rows of up to 29 s and 5 MB per request inline. The active publisher's machine was 87% busy, and the
standbys' under 20%.

## The floor

Updates follow popularity, so 5,000 of them per batch change about 3,250 rows. With the new posts that is 14,000 rows/s, and among them are a quarter of each request's. These are estimates:

| | The quarter | Full size | Limit |
| --- | ---: | ---: | --- |
| The leaves' streams, 5 MB/s each | 600 MB/s | 1,500 MB/s | 250 MB/s per publisher, and less on a busy host |
| The standbys' streams, from the active publisher | 76 MB/s | 114 MB/s | The same |
| The 14 distinct tables | 70 MB/s | 70 MB/s | |

**Wrong guesses: the publisher's CPU time, and its heap.** One publisher with 10 million posts and the quarter's heap of 19.2 GiB took 7 to 8 s of CPU time per 210,000 changed rows and 6 tables, with its reads of SQLite. That is half a core at
14,000 rows/s. Its heap stayed at 14.3 GB without a full collection, and the process at 15.3 to 15.8 GB. The links are the limit, and on those machines a link costs CPU time.

## The collapse

It was reproduced on one machine by capping each publisher's outgoing traffic with `tc`, in a network namespace. The active publisher's link was then full, and the standbys sent nothing, until the writes stopped.

1. The active publisher stalls for a second, so every standby's proofs are old, and each says that it lags. The active one never says so.
2. Every subscriber moves to the active publisher. The standbys now get one connection's share of its link, so they lag for good.
3. The leaves lag behind the roots, whose streams are small. Roots fetch the rows that a leaf lacks. Those have often changed again, and all partitions score the same revisions, so they travel inline to every leaf.

The first stall was not traced. The table's arrays had room for 10,116,842 ordinals, which that run alone exceeded, and growing them copied 0.5 GB under the lock: 3.5 s at those machines' 7 ms per new MB. They are now chunks. On one machine,
with recently freed pages, the copy delayed a batch by at most 0.2 s, so that remains a guess.

## Changes

| Change | Why |
| --- | --- |
| With three standbys, the active publisher serves only them | It removes step 2. |
| A table with over 256 KiB per batch is redirected to another leaf | It is the only way below the limit at full size. The main job's 2,000 updates/s stay under that size, by estimate. |
| A root delays a batch for a lagging leaf, until its proof is 1.5 s old | A lag of up to about a second then costs nothing. [This was rejected earlier](lagging-leaves.md#options), without the bound on the age. |
| A batch of 1,000 rows or more waits 490 ms for the store instead of 200 | A withdrawal is step 3 without any lag. |

Relays read their tables, as they do for loads. Forwarding the publisher's frames would have kept copies, but cannot serve a child that is behind, so every leaf would return to its publisher after a failover, just when that has a backlog.
Each publisher assigns relays among its own subscribers, so replicas still depend on different publishers, and no state is shared.

`PublisherMeasurement` with `leaves:120:14 updates:6000:30`: 120 real tables in one process, 5 publishers, 100,000 posts and links of 70 MB/s, on 6 cores. The standbys' streams take half of the active link, as at full size. The active publisher was paused for 3.5 s, so a standby took over. One run each.

| | Oldest proof | Bytes that the tables got, of 6.4 to 6.7 GB | Publishers' links, MB/s |
| --- | ---: | ---: | --- |
| 751835ba | 8.9 s | 2.2 GB | 59 on the active one, 4 to 8 on the others |
| The four changes | 9.0 s | 2.2 GB | 52, and 3 to 7 |
| And those below | 3.7 s | 6.7 GB | 17 to 29 |

With links of 110 MB/s and a pause of 1.5 s, both versions recovered. The standbys then sent 40 to 58 MB/s without relays, and 23 to 29 with them. Half of those tables were under 256 KiB per batch.

What failed:

- **Counting only the ready standbys of the highest epoch.** After a takeover there are none, so everybody went to the new active publisher. A standby that had forked then needed a recent batch to be ready again, and never got one.
  Subscribers now wait up to 10 s for standbys, and a repaired standby serves from its first whole batch.
- **A second takeover** followed the first after 1 s, because the new epoch's first batch was late. That caused the forks.
- **Excluding every relay that a child left.** If the publisher's link is the cause, all are excluded in turn, and its load multiplies. At most two late ones per table are now.
- **With two standbys that need 63% of the active link,** the cluster still collapsed: 80% complete, against 81% before. It also did at 45%, with 24 leaves that started without a warm-up and got 25 frames/s each. Leaves that have
  little allowance are not redirected, which may be why. Hence the advice of five publishers.
- In the first 10 s of that measurement, while the tables double and 30 of them share each thread, the longest gap between batches was 0.7 to 6.8 s with relays, and under 0.8 s without. Blocks from publishers were as slow then. Later it was 0.4 s.

The whole product: 400,000 posts, 8,000 updates and 400 new posts per second, 16 leaves of 2 models, 3 publishers with links of 40 MB/s, and 250 requests/s for 60 s. The active publisher was paused for 1.3 s. One run each, and no score was wrong.

| | 751835ba | Now |
| --- | ---: | ---: |
| Complete; worst 10 s | 99.915%; 99.49% | 100%; 100% |
| p99 | 57 ms | 16 ms |
| Frames' bytes per request, before the pause and 15 s after it | 190 to 450 kB; 1,150 kB until the end | 100 kB; 100 kB |
| Oldest row | 5.4 s | 2.2 s |

The changes were not measured one by one, and none has run on separate machines.

## Loads on a serving leaf

A canary's table of 0.6 or 1.2 GB loaded within 5 to 6.5 s at full size, and incomplete responses doubled or tripled meanwhile. Half of that work is first touches. A leaf now commits pages in advance, and `mremap` moves them into the next table.
The rest is paced by delaying acknowledgements, which works for a publisher and a relay alike, and blocks no thread.

Two leaves with 3 million posts, 2,200 requests/s and three canaries of 368 MB, on 6 cores with the rest of the cluster. One run each:

| | 751835ba | Reserve, and a fixed pace of 8 s |
| --- | ---: | ---: |
| p99 of the run | 18.6 ms | 11.6 ms |
| Seconds with a p99 over 20 ms, within 9 s of a canary's start | 8 | 3 |
| A canary serves after | 2.6 to 2.8 s | 7.9 to 8.5 s |

That fixed pace failed the benchmark's check of the canaries' scoring time, on leaves with time to spare. It now follows the scorers' utilization, and reaches 8 s at 20%. The full size has 15 to 30%, by estimate.

After a restart of all publishers, tables reload over 18 s. A reduced `publisher-faults.json` (1.2 million posts, 8 leaves, 300 requests/s) lost 0 responses during the reload, against 2 before, and none at the first kill in either version. Both lost about 200 when the index
expired, within the outage. At 480 requests/s both failed: 97.7% complete outside the outage, against 96.1%, with 751 and 1,237 responses lost, all during the reload. One run each. So pacing is not enough when
plain frames take most of the shared cores. The publishers' own load and the roots' index are not paced, and avoiding the reload would need the new publisher to recover the old ordinals. The full workload has not been run again.

## Starting

At full size, leaves were ready after 49, 86 and 110 s (half, 90%, last). In four sampled logs, 9 to 13 s of warm-up preceded the load, which now overlaps it. On 6 shared cores that gained nothing. The loads ran at 85 to 150 MB/s of table, which fits a relay that receives and
sends through one link of 250 MB/s. At least two of the four then waited 10 s for roots that were still starting.

The tracker moved loads 1,244 times. A model with the measured stolen shares, one noisy link for both directions and 20 seeds gave these means. The slowest leaf alone needs 43 s there.

| Policy | Half, 90%, last | Moves | Copies from publishers |
| --- | --- | ---: | ---: |
| Move for a rate of 1.3 times | 32, 48, 57 s | 700 | 1.27 |
| **For 1.6 times** | 32, 48, 56 s | 263 | 1.21 |
| Stragglers also use idle publishers | 30, 43, 53 s | 730 | 3.05 |

So the choice of sources is not what stands in the way of 60 s; the largest tables on the slowest links are. Standbys still load from the active publisher together, which took 130 to 187 s for six. A pipelined chain would take about 60 to 90 s by estimate, and was not built.
