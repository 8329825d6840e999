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
