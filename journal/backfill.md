# Backfills

## Problem

On [separate machines](separate-machines.md#the-store-on-separate-machines), writing a new group for 1,000,000 posts in 27 s left 56% of the
requests complete. No model read that group. But one revision covers all of an entity's groups, and it had three jobs: to name a row in a
response, to tell a root that its copy is current, and to key the leaves' caches. So every root read every row again and sent it to every leaf.

## The leaves' keys

| Option | Verdict |
| --- | --- |
| A revision per group in the stored row | Not built. Older roots refuse a second row format, and Raft replicas of two releases would store different rows. The root's index would need a variable number of revisions per entry. |
| The root keeps the old revision as the key | Not built. A new root, or one that reads the values again, would have another key for the same row, so the cost would only come later. |
| The entity ID and a 64-bit hash of the content | Rejected. A writer finds two rows with one hash in 2^32 steps. |
| **128 bits of the SHA-256 of the ID and of the groups that the signature reads** | Chosen. Neither the stored nor the wire format changes, and it works on every backend. Rewriting the same values costs the leaves nothing either. |

A root must name rows whose values it has dropped, so a table remembers the key of each ID, revision and set of groups. It takes a seventh of the
cache, and the values of candidates fall from 61% to 53%. Where every request needs all values, the [model below](#which-values-a-request-fetches)
reads 22.2% of its candidates instead of 20.0%.

Signatures with the same groups share their keys, as all 14 of the main job do. Each further set of groups costs another 72 bytes per row, and
another two lookups per candidate. That case was not timed.

## The roots' copies

With the keys alone, roots would still read every changed row, only to find its key unchanged. So the replicated store's feed now gives each
change's previous revision, its new one, and the groups whose bytes differ: 25 bytes instead of 9. A root that has the previous revision, and whose
models read none of those groups, takes the new revision and marks the groups as stale. A root that has the new revision already does nothing.
The feeds of SQLite and Valkey name only IDs, so those stores gain only the keys.

A stale group must never be read. The first version overlooked the last four of these:

| Reader | Handling |
| --- | --- |
| A model that starts to read the group | The row is a miss. |
| An untrimmed payload, which a leaf may score with a newer version | It is trimmed instead. |
| A signature from a rejection, before its announcement | The request starts again. |
| A logged or debug request | It reads the row. A failure of that read first cost the score, and now only the log record. |
| A cold-start row, in place of the group that the cached row lacks | A stale group is absent. The simulation found this in debug inputs. |
| A failed refetch, with the cached row kept for the other partitions | The response named a revision and listed one of its groups as `FETCH_FAILED`, which 2 of 300 schedules found. The row now fails whole. |

The first canary of a new group makes every stale row a miss at once, as in a cold root. So one lookup in 200 refreshes its row in the
background, which reaches the popular rows first.

## Measurements

Two clusters on one machine, driven alternately for 15 s each: 3e79cb2b and 4de768a4. Each had 300,000 of the main job's posts, 2 roots with 256 MB,
4 partitions of 2 replicas, row reuse and three store nodes, at 160 requests and 300 updates per second. The machine had two to three runnable
threads per core, so the latencies are noisy. Every response was complete and correct.

| Phase | Build | kB sent per request | Rows read per 100 candidates | Fetch p99, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Quiet; the second and third follow a backfill | Before | 88, 158, 159 | 1.6, 9.7, 10.0 | 8.8, 9.0, 8.6 | 21, 21, 18 |
| | After | 88, 82, 81 | 1.7, 1.1, 0.9 | 6.7, 5.9, 8.6 | 21, 15, 24 |
| A new group at 20,000 rows per second | Before | 193, 208, 209 | 12.3, 14.5, 14.8 | 12.7, 10.2, 17.2 | 27, 20, 35 |
| | After | 84, 81, 80 | 1.2, 0.9, 0.8 | 8.7, 8.3, 10.0 | 21, 17, 22 |

The new build then ran these three phases in turn, three times:

| Phase | kB sent per request | Rows read per 100 candidates | p99, ms |
| --- | --- | --- | --- |
| Quiet | 80, 101, 100 | 0.8, 2.4, 2.3 | 20, 11, 17 |
| The most popular row changes 100 times a second | 80, 88, 87 | 0.7, 1.5, 1.4 | 30, 7, 11 |
| The group that all models read is rewritten at 5,000 rows per second | 110, 110, 109 | 4.5, 4.5, 4.4 | 17, 21, 33 |

No design makes that last phase free, since the leaves need the new values. `features load` therefore limits such a load to 5,000 rows per
second, which is what a root refreshes in the background. A limit that follows the roots' load was not built: a loader sees only the store,
and the bottleneck is a root's link.

## Which values a request fetches

A request now selects each partition's leaf and version before its fetch. It fetches all values only if one of those gets plain or large frames.
So a canary with plain frames affects only the requests that select it, whether it is by leaf or by user.

The request also fetches what the other warm replicas lack, so that a hedge needs no second fetch. The guess was that leaving them out would cut
the reads by half or more. A throwaway model of the main job said otherwise. It had 2 roots at 400 requests per second, 240,000 rows' values per root, no
rollouts, and leaves that evict nothing. These are the rows read per 100 candidates in minutes 2 and 3:

| Partitions that deviate from the request's combination of replicas | 0 | 5% | 20% | 50% |
| --- | ---: | ---: | ---: | ---: |
| What any replica lacks | 2.0 | 3.3 | 4.5 | 5.1 |
| Only what the selected leaves lack | 1.9 | 2.9 | 4.0 | 4.5 |
| What any replica lacks, and the cache retains those rows instead of popular ones | 1.9 | 2.9 | 4.0 | 4.5 |

Neither gain of a tenth was built.

## Faults on running clusters

| Fault | Outcome |
| --- | --- |
| All three nodes of one of two shards are paused for 35 s. The users are on the other shard. | In 1,400 requests, only that shard's candidates were `FETCH_FAILED`, and none was refused. One request missed its deadline at both partitions. |
| Three popular rows in SQLite are truncated or have an unknown version. | In 800 requests, only those three were `FETCH_FAILED`. One request missed its deadline, in the first 10 s of a new cluster. |

The cause of those two requests was not found. A stalled shard leaves a request only a third of its time, which is too little to start again if a
leaf then lacks a row.

## A new root's share

On the cluster of the measurements above, one of the two roots was restarted under 400 requests per second, twice. No request was lost, and the worst
second's p99 was 54 ms. But the client gave the new root 6 to 8% of the requests in its first second, 26 to 28% in its fifth, and 38 to 39% in its tenth.

With ae834a39, both roots were then restarted, and a new driver began at that rate without a warm-up. Three runs of 10 s completed 84, 77 and 58%.
The driver causes part of that: against warm roots it completed 88 and 94%, with no late fetch and no refusal. The new roots had 36, 77 and 593
late fetches, and refused 68, 70 and 315 requests. The losses ended after 2, 3 and 6 s.

A new root must read every candidate of its first requests. It could read the popular rows before it reports ready, but only another root knows their
IDs. So it now asks a peer for them, and reads the rows from the store during its warm-up: 82,500 rows, where a cache of 256 MB stops it, in 2.1 to 3.1 s.
An older peer answers 404, and the root starts with an empty cache.

The guess was that this, and resetting the client's estimates of a root that returns, would give it its share. That was wrong. The client squares
the ratio of two roots' latencies, even when both are far below the deadline, and a new root stayed slower, probably because it is still compiling.
So for 30 s after a root joins or returns, the client compares its latency with at least a quarter of the deadline. A permanent floor was not
tried, since [the square](hedge-policy.md) was chosen at such latencies too.

These are restarts of one root on the same kind of cluster, at 400 requests per second and a load average of 21 to 142. A full share is 50%.
Every response was complete and correct, and the worst second's p99 was 45 to 65 ms with any build.

| Build | Runs | Share in second 1, % | 2 | 5 | 10 | Cache misses in second 1, % |
| --- | --- | --- | --- | --- | --- | --- |
| 980367b9 | 3 | 6-8 | 10-17 | 24-30 | 37-39 | 63-79 |
| Preloading, and an estimate that starts at the other root's | 2; one ended after 4 s | 11-13 | 18-28 | 33 | 42 | 24-25 |
| The reset and the floor, without preloading | 1 | 24 | 42 | 48 | 46 | 47 |
| **Preloading, the reset and the floor** | 3 | 22-31 | 39-45 | 44-52 | 45-48 | 21-23 |

Second 1 includes the client's reconnection, which it attempts every 250 ms. Starting at the other root's estimate was dropped: a root that only refuses
never corrects it, which failed a test.

Both roots were also restarted before a new driver began at that rate, twice per build. With preloading, 0 and 4 fetches were late and 0 and 14 requests
were refused. Without it, 4 and 1 were late, and 56 and 26 refused. All four runs completed only 90 to 93%, mostly because of the driver's own first second.
`cluster restart`, which includes the drain, took 14.1 to 17.2 s with preloading and 12.9 to 14.1 s without, while the machine's load varied.
Nothing here was measured on separate machines, where a miss costs more.
