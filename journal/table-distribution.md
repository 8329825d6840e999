# Distributing the leaves' tables

## Problem

With 10 million posts, 80 leaves that [started together](quarter-on-resident-rows.md) took 20 to 84 s, because six publishers sent 218 GB. At full size that is 760 GB,
or 181 s at 0.7 GB/s per publisher, although only 14 tables differ. A leaf must be ready within 60 s, and a rollback's target must score within 30 s.

| What is sent at full size | Through six publishers | Relayed |
| --- | --- | --- |
| Tables | 760 GB, of which 38 GB are distinct | Yes |
| 150 indexes of 0.3 GB | 11 s | No |
| The steady stream, 0.5 MB/s per leaf | 23 MB/s per publisher | No, so an idle leaf relays for nobody. |
| Five standbys | 95 s, measured | No. It precedes the leaves' start, and a standby would have to serve from a partial table under its write lock. |

## Design

| Option | Verdict |
| --- | --- |
| Forward the publisher's frames | Needs no access to the table. But a late leaf lacks the beginning, and the slowest child holds back everybody above it. |
| Load from leaves that already serve | Costs their frames' CPU, and there are none in a cold start. After a promotion they also have other columns than a restarted leaf plans. |
| Pieces from many peers | A position is one cursor, and memory is touched in order. Both would have to go. |
| **Read the relay's table behind its own cursor** | Chosen. Each child has its own pace, and can move to any source at its cursor. |

Rows travel as the table stores them, which is 7% larger than the publisher's form (790 against 738 MB) and needs no conversion back. The receiver validates them.
A child's position has the oldest batch among its sources, and a publisher sends the difference. The active publisher assigns the sources from the leaves' reports, so its state needs no replication.

## One table's load

2 million posts and 486 features, a table of 913 MB, on 4 cores of a busy machine. The ranges cover four loads.

| Stage | CPU | For 10 million posts |
| --- | --- | --- |
| The publisher trims and sends | 1.1 to 2.0 s on one thread | 6 to 10 s |
| The leaf receives and converts | 1.5 to 2.0 s on one thread | 7 to 10 s |
| A child receives and validates | 1.3 s | 6 s |
| First touches of the memory | 0.03 s if it was freed seconds before, else up to 3.2 s | Up to 16 s here, and 37 s at the separate machines' 7 ms per MB |
| The load | 1.7 to 4.0 s | |

First touches are the largest part, and scale with threads: 1 GiB took 2.9, 1.6 and 0.8 s on 1, 2 and 4. So an idle leaf now uses all its cores but one. Four leaves on those 4 cores took 9.0 s without relays and 6.7 s
with them, in one run each, and the publisher sent 2,954 and 1,399 MB.

On separate machines, every single stream ran at 0.06 to 0.15 GB/s, while a publisher's link carried up to 0.7. A window of 1 MiB and a round trip of 7 ms through loaded tunnels would explain that. An idle leaf's window is now 6 MiB larger. **That is a guess that has not been measured.**

## Choosing sources

`LoadTrackerTest` is a model, without latency or CPU: 280 leaves, 14 tables of 1.5 to 4.5 GB, links of 0.7 GB/s and leaves that take 0.4.

| Case | Last healthy leaf | Copies that publishers sent |
| --- | ---: | ---: |
| Six publishers | 15.3 s | 1.00 |
| A third of the leaves crash | 17.2 s | 1.00 |
| Every ninth leaf receives at 0.02 GB/s; sends at that rate | 16.8 s; 32.3 s | 1.01; 1.22 |
| All receive at 0.1 GB/s, and every ninth at 0.03 (limit: 45 s) | 48.2 s | 1.14 |
| One publisher (limit: 60 s) | 60.8 s | 1.00 |

What failed:

- **A second stream from the publishers for a slow chain** doubles their work just when they are the limit. With one publisher, the model took 111 s and 1.85 copies.
- **An absolute rate for "fast".** When nobody reached it, nobody was bypassed: 152 s in place of 48. Rates are now compared with each other.
- **Exchanging a slow chain's first two leaves** in order to learn whether the first is at fault. On separate machines with four publishers that happened every 2 s, and 80 leaves were ready after 66, 78 and 91 s (half, 90%, last): no better
  than without relays and with six publishers. The model had the same moves, but they cost nothing there. A first leaf is now replaced only if the other tables' streams are faster, which took the model's moves with one publisher from 520 to 0.
- A wrong guess about that run was that the relays' ports were unreachable. They were not, but the fallback was silent, so it now warns.

### A slow publisher

In a later quarter, with four standbys, leaves were ready after 52, 120 and 128 s (half, 90%, last). Eleven tables loaded at about 100 MB/s each, in 16 to 62 s. The other three took 90 to 119 s: all came from one publisher, which sent 115 MB/s
in all. The tracker had only ever moved a chain's leaves, never its publisher. It now remembers each publisher's throughput, and moves a slow chain to one whose streams are 1.6 times as fast.

| The model, with leaves that take 0.1 GB/s and publishers that send 0.45 | Last leaf before, s | After |
| --- | ---: | ---: |
| Four equal publishers | 46 | 46 |
| One of them sends 0.06, for each choice of that one | 92 to 128 | 69 to 75 |
| One sends 0.03 | 164 to 247 | 73 to 81 |
| With the first model's rates, five of six publishers become ready 5 s late | 61 | 21 |

At 100 MB/s the largest table, of 5.7 GB, needs 57 s, so 60 s from a leaf's start remain out of reach on those machines. Whether first touches or the tunnel set that rate was not measured.

## Skipped ordinals

Random faults with many slow loads found an error that preceded relays. A pass skips an ordinal that was reused after it began. A lagging publisher, or the other side of a fork, still has that ordinal's earlier row, takes the subscriber to have it too,
and sends a copy of it. The leaf then lacked a row for good. A pass now names the ordinals that it skips, and the subscriber treats them as forked. At first that list did not count toward a block's limit, which took one simulated leaf to 1.101 times its required bytes.

## Loads on a serving leaf

One leaf alone on one core, 1,500 requests/s, and two canaries that each load a table of 0.8 GB. The rest of the cluster shared three cores. The machine grew busier after the first two runs: a frame's CPU rose from 0.31 to 0.38-0.46 ms.

| Niceness of the stream's and the committing threads | Complete |
| --- | --- |
| 0 | 99.87%; later 96.3% and 99.6% |
| 10 | 100% |
| 5 | Later 98.1% and 99.1%. A part was lost before the first canary, for a reason that was not found. |

With 5, the losses at the canaries were in their first 2 s, during the model's import, so that thread now has the lower priority too. 10 can [starve the stream](lagging-leaves.md). On separate machines, a first touch blocks the virtual core at any priority, so a serving leaf commits with one thread.
Nothing paces a load by the frames' queues yet, and the replicas of a partition load together.

## Rollbacks

The target of the next rollback loads only after the selected version's table, and after the replaced version's memory is free. That memory is then cheap to touch. The wait for a target's rows rose from 20 to 25 s.
A partial table was not built: the rows that it lacks would still come from the store, and ordinals are not in the order of popularity.

A reduced `disjoint-rollouts.json` had 1 million posts, one model, 4 leaves and 200 requests/s, with TLS on 4 cores. It was 100% complete through two promotions, a restart of two leaves, and two rollbacks 2 s apart, which took at most 1.3 s.
With 10 million posts, a second rollback to a disjoint version needs a serving leaf to load up to 3.7 GB in 25 s. The 0.06 to 0.15 GB/s of the separate machines are too slow for the larger tables.

A reduced `restarts.json` of the same size lost nothing when half of the leaves restarted, nor once both restarted roots were ready, after 14 s. But 6 requests waited too long in a root's queue at the start of a canary, so its worst 10 s were 99.70% complete.
