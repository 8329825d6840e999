# The client of the replicated store

## Problem

A fetch from Valkey Cluster waited for every shard, once per scope: 11 to 18 ms at the median between machines. One stalled shard
or one malformed row failed all of it. The Raft store lets any replica answer, but a replica can lag behind the change feed and
behind the root's own writes.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Framing | The root-leaf frame, with other message types | gRPC copies each row more often, and has no checksum. |
| A replica lacks a change that the feed has reported | The row is used, but cached as changed, so no proof renews it | Sending the feed's index as a minimum was built first. Under steady writes it makes fetches wait for replication. |
| Reading one's own writes | The minimum index is that of the fetched entities' last writes | The last write of any entity would make nearly every fetch of a writing root wait. |
| Remembering those indexes | `ChangeIndexes`: 32,768 buckets, each with one exact entry and a bound for the rest | A map grows with a backfill, and needs expiry. |
| The feed | A poll by log index every 200 ms, as an ordinary hedged read | A subscription needs state on the node, and a failover of its own. |
| Writes | A writer ID and sequence per shard, so any replica can take a repeat | Without them, a late first attempt could overwrite a later write. |
| Reads on the node | A thread pool | On the event loop, one read from disk would delay every fetch of that root. |

These choices rest on argument: the rejected options were not measured.

## Wrong guesses

- Repeating unanswered batches every 750 ms could keep a slow machine from ever finishing them. The timeout now backs off.
- The contract test that blocks the common pool also stops the commits of nodes in the same process, so it is skipped there.
- A fetch first waited 5 s for a shard whose nodes were all dead. In `bin/check-store` the root then refused requests at 25 per second.
  Such a fetch now fails at once.
- `ChangeIndexes` first assumed that indexes arrive in order, which two subscriptions do not ensure. A randomized test found that.

## Measurements

`bin/microbench --main store.FeedMeasurement`, with three nodes on loopback of a busy 32-core machine: one root's cache, a million
posts, 200 lookups of 900 candidates and 2,000 writes per second. The phases are of one run, in this order, so the cache grows warmer
and later phases are favored. Store CPU is that of all three processes, writes included.

| phase | seconds | p50 / p99 ms | failures | rows read | store CPU ms per lookup |
| --- | ---: | ---: | ---: | ---: | ---: |
| Cold cache, nothing compiled | 5 | 6.7 / 132 | 235 | 30% | 28.9 |
| Steady | 15 | 3.9 / 10.0 | 0 | 12.7% | 11.7 |
| Steady | 15 | 2.7 / 7.0 | 0 | 6.5% | 8.2 |
| One row changes 100 times a second | 15 | 2.3 / 5.7 | 0 | 4.1% | 7.4 |
| One node is stopped for 80 of every 100 ms | 15 | 2.0 / 4.2 | 0 | 2.9% | 7.1 |
| Another is stopped for 8 s | 15 | 2.0 / 3.6 | 0 | 2.2% | 9.4 |
| Backfill, 31,000 rows per second | 10 | 2.6 / 8.4 | 0 | 5.5% | 23.7 |
| The backfill's queue drains | 10 | 2.8 / 6.0 | 0 | 7.9% | 17.0 |
| 149 more subscriptions, of one client | 15 | 2.1 / 6.0 | 0 | 4.4% | 8.5 |

No row was more than 1.73 s stale, and the feed had no gap. The backfill shows in p99, and the store's CPU is twice the goal of 4 ms.
In a second run, a node was killed and started again 3 s later. Those 25 s had 1.98 / 6.94 ms, and 0 failures.
