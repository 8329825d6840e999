# The change feed

## Problem

Rows expired after 29 s. A root at the target therefore read 27% of its candidates from the store however large its cache,
for 2,000 changes per second, and a deleted post was ranked for 30 s.

## One rule

An entry has the time at which it was last known to be current, and is used for 29 s from then. A fetch sets that time. The
feed does two things:

- It names changed entities, which freezes their time and shortens their limit to 1.8 s.
- It sends proofs: "every change to these hash slots between these two times has been named". A proof renews every unchanged
  entry that was fetched in an unbroken chain of proofs, without touching any.

No failure has to be detected. A dead connection, a paused root and a stalled server all just stop the proofs. The first
draft dated a changed entry from the arrival of its notification. That is wrong after a pause, when notifications are
arbitrarily old, so the date is that of the last proof.

| Race | Handling |
| --- | --- |
| A change is named while the row's fetch is in flight | The row is inserted as changed. |
| A lookup reads an entry, then the change and a later proof arrive | The lookup reads the proofs before the entries. |
| A replica answered, or the fetch took over 1 s | The entry only expires: its change may have been named before the fetch began. |
| A server sends its changed keys after the replies of the same event loop iteration | A position takes two round trips. |
| A slot migrates to a server that the root does not know yet | A slot is proven only while its primary owns it and is not migrating it. |
| RESP2, where `CLIENT TRACKING` succeeds and sends nothing | The subscription is refused. |

## Failovers must not leave a gap

After a gap, a shard's rows expire at every root within the same 5 s. At the target each root then reads 35% of that shard's
candidates instead of 2%, and needs 8 minutes to return to 3%. A store that is sized for 3% cannot serve that, and every
upgrade of a store fails each shard over. Checking revisions instead of reading rows saves bytes but no commands.

So a root subscribes to replicas too. A checkpoint is the primary's replication ID and offset after a
[proof of its role](store-safety.md). A server that reaches two checkpoints during one subscription has named every difference
between them, whatever its role. A full resynchronization announces itself as a flush. After a failover, rows that were
read since the last checkpoint may hold a write that the new primary never received, so one scan of the index makes those
few expire.

The simulation found one error here: a primary that was demoted between its proof and its checkpoint reported no slots, which
made its replica forget them, so a planned failover left a gap.

## Key tracking or a change log

Both are subscriptions under the same proofs. `change_feed=log` selects the second.

| | Tracking | Log |
| --- | --- | --- |
| Mechanism | `CLIENT TRACKING BCAST` | The write script appends each key to a stream per shard, which roots read twice a second. |
| Other writers, such as those of 0.1 | Named like any | Not logged. Roots compare the server's count of row commands with the log's, and find a gap. |
| All connections to a shard are lost | A gap | Continues, for 1 million changes |
| First load | `MSETNX` | The script, for every row |

`store.FeedMeasurement` on three Valkey 9.1 shards with a replica each and no persistence: 1 million posts, 200 lookups and 2,000
updates per second. One run each, at the same time, on a shared machine. Phases follow each other, so a gap's cost reaches into the next.

| Phase | Tracking: rows read, worst staleness | Log |
| --- | --- | --- |
| Steady, after 100 s | 1.4%, 1.6 s | 1.4%, 1.7 s |
| One primary closes its connections | 1.1%, 1.6 s | 1.1%, 1.7 s |
| One primary is killed and replaced | 1.0%, 1.6 s | 1.0%, 4.2 s |
| Every server closes its connections | 7.4%, 28.4 s, three gaps | 0.9%, 1.6 s |
| Another writer sets one key per second | 5.1% and recovering, 1.8 s, no gap | 7.5% and rising, 28.8 s, 34 gaps |
| Loading 1 million rows | 6.9 s | 14.3 s |
| One primary's CPU when steady | 11% | 10% |

Tracking is the default. The log was expected to win through its history, but a replica's subscription already covers the common
faults, and any writer that does not log breaks it, which includes every upgrade.

SQLite has neither problem: triggers log every writer's changes in its own transaction, and the schema version stays 1, so
0.1 still opens the file. A restored backup can have the very sequence number that a root has reached, but it always changes
`PRAGMA schema_version`.

## Coalescing and floods

Every revision that a root uses must be sent to every leaf, so a changed row is fetched 400 ms after its first change, in the
background, and the old revision is used meanwhile. That happens if a request uses the row, or if it was used twice and within
2 minutes. The queue holds 2,048 rows, so it fetches at most 5,000 per second, and the second kind gets only half of it. A row that
is not refreshed in time is an ordinary miss. If that fetch fails, the old row is used until it expires, as it would be without a feed.

The same program on one Valkey server with tracking, 10 s per phase. The second run had four runnable threads per core, where
even the steady phase timed out at times, and its phases lasted 15 to 40 s.

| Phase | Fetch p50 / p99, ms | Rows read | Incomplete | Second run: p99, incomplete |
| --- | ---: | ---: | ---: | ---: |
| Steady, 50 s after a cold start | 1.2 / 4.0 | 3.0% | 0 | 43 ms, 0 |
| A row changes 100 more times a second, and gets 2.4 revisions | 1.2 / 5.4 | 2.3% | 0 | 219 ms, 3.6% |
| Backfill: 100,000 rows per second offered, 77,000 written (12,500 in the second run) | 1.7 / 8.5 | 8.9%, then 12% | 0 | 608 ms, 0.4% |
| 149 more roots subscribe | 1.7 / 8.7 | 6.8% | 0 | 108 ms, 0.9% |
| All 150 lose their connections and subscribe again | 2.0 / 11.0 | 4.6% | 0 | 568 ms, 36% |

The 149 only subscribed, and read no rows. They cost the server 0.3 cores. The first run's last phase ended before its rows
expired. That wave, from 150 roots after a gap, remains the way to overload a store. On the Cluster, where the measuring process
sends a command per row, it wrote only 17,000 to 37,000 rows per second of the backfill, and p99 reached 0.5 s.

## Rows read from the store

`store.StoreLoadSimulation` runs the production cache on simulated time, with a formula for what the leaves hold. The root
starts cold, and the leaves are warm. Share of candidates read, background fetches included:

| Posts, root's cache | Rows per leaf | 15–30 s | 1–2 min | 4–8 min | 16–32 min |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 million, 512 MB | 1 million | 8.0% | 1.9% | 0.95% | |
| | 850,000 | 12.6% | 11.1% | 11.1% | |
| | values always needed | 19.4% | 19.4% | 19.5% | |
| | the same, no feed | 19.8% | 19.5% | 19.6% | |
| 10 million, 3 GB | 10 million | 24.1% | 13.7% | 5.4% | 2.1% |
| | 850,000 | 24.1% | 21.2% | 21.2% | 21.2% |
| | values always needed, no feed | 25.7% | 27.0% | | |
| 10 million, 4 GB | 6 million | | 16.2% | 14.7% | 14.5% |

The guess was that a leaf which holds 85% of the posts would do nearly as well as one that holds all. But a root needs a row's
values if any of a request's 40 leaves lacks it, so the leaves must hold every live post. In the main job the feed gains
nothing by itself, because the cache's size causes the misses. Rows without values need the feed, and then give the whole gain.

Real processes agree. `bench run` of the main job with 2 partitions of 2 replicas, 2 roots, one Valkey server and no rollouts read
1.44% of its rows, users included, in the 30 s after a warm-up of 150 s. Half of them were background fetches. The fetch stage took
1.1 ms at the median and 6.4 ms at p99, and no score was wrong or stale. The deadline was 2 s, because an attempt with 120 ms, on a
machine with four runnable threads per core, refused three quarters of the requests, never became warm, and read 17%.

Those figures predate the [content keys](backfill.md#the-leaves-keys), which made the index and the values smaller. A rerun with them, at 200 requests
per second per leaf for 1 million posts and 1,500 for 10 million, ended at 1.5%, 11.7% and 21.6% in the table's first three rows, and at 3.9% and 22.8% in the
first two with 10 million posts. The index of 3 GB now has only 8.8 million entries.

The release 0.1 itself wrote and deleted rows in SQLite and Redis under a subscriber, which was told of each change and saw no gap.

## After Valkey Cluster

Hash slots, subscriptions to replicas and the notice of a rollback served only the Cluster, and were removed with it. A proof now
names a shard. A Valkey or Redis primary has one subscription, and the replicated store's feed follows its log.
