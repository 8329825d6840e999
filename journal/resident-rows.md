# Resident rows

## Problem

At 6331c605 each leaf learned candidate rows from requests, and each root mirrored every leaf's cache. That costs roots × leaves ×
changes on the request path. With 10 million posts, 3,000 requests/s were 41.5% complete during rollouts, on machines whose roofline
was 99.8% on time ([the tables](where-the-time-goes.md)).

## Design

```
store --change feed--> publisher (and standby) --batches--> roots:  ID -> ordinal, revision, shape, expiry
                                               \----------> leaves: ordinal -> ID, revision, trimmed values
root --ordinals, digest, user + context + pair columns, a few inline rows--> leaf
```

**An ordinal names one revision of a row, not an entity.** A change takes a free ordinal, and the superseded one keeps its row until the
publisher reuses it, as late as possible. So a leaf's table is a flat array with no version chains, a frame needs no snapshot number, and a root
may read its index while a batch is applied. The first design had one ordinal per entity and a snapshot number in each frame. A leaf would
then test every row for a later change, and search a chain for exactly the hottest rows.

**A row's key is its ID and its revision.** Revisions are never reused, and responses already rely on that. Content keys would spare leaves the writes to groups that they
do not read, but a root would need 16 bytes per row for every set of groups that a signature reads, and one digest for each. Instead such a write
reaches a leaf as a *copy*, without values.

**The digest is the only thing that correctness needs of the stream.** A leaf computes it over the keys that it finds, and refuses the frame if
it differs from the root's. A lost, repeated or forked batch, or an ordinal that is reused too early, costs a failover or a restart with fetched rows.

**A root applies a batch after a fixed delay,** by which the leaves have it. Asking them would take 1,000 messages per second on each leaf at full size, more than its frames.

**A leaf's tables have disjoint features, and a version reads several.** A canary that adds 30 features loads a table of only those, instead of
rebuilding 3.5 GB and touching as much new memory. The stable version, the canary and the rollback target share their common columns, in memory and on
the stream.

**The index holds only rows, never absences.** A row is resident for a request if its shape has every candidate feature that a leaf reads. Any other
row, an unknown ID, a row past its expiry time and the root's own recent writes take the existing path through the cache, and travel inline.

**A leaf pays for its stream from what its frames save.** Crediting plain frames with the bytes that they would have saved was the first idea, and gives a ratio of 1.4 at one request per
second. So a paused leaf resumes only on real savings, or on a bounded credit. Roots prefer replicas that hold the rows, so they tell a paused one what it would have been asked for.

## Wrong guesses

- That a request with a caller's candidate feature could stay plain for now. With the store down, its resident rows then failed, which the promise check caught. Those features are now columns.
- That proofs only advance. After a failover a standby can be a batch behind, and a root would have forgotten its own write.
- That one overlapped guess per row makes the index cheap. At a load of 0.7, following each collision alone was 9% of a root's Java samples. Advancing all lookups together removed that
  method from the profile, but with 10 million rows the lookup is still 27% ([the quarter](quarter-on-resident-rows.md)). The two forms were not timed side by side.

## An upgrade under load

A cluster of 6331c605 with 2 roots, 4 partitions of 2 leaves and 30,000 posts was upgraded by the changelog's steps during 300 s at 40 requests/s. All 11,969 responses were complete, with no wrong score. While old roots
sent to new leaves, those received 1.03 times their required bytes, and the worst second had 488 kB per request against 72 kB afterwards. 

A second upgrade, to commit 5abfa96b, had 200,000 posts and 100 requests/s on 5 cores. All 52,097 responses were complete, with no wrong score. Each row is 20 s, at least 30 s after its step.

| upgraded so far | serving CPU per request, ms | kB per request |
| --- | ---: | ---: |
| Nothing | 8.7 | 65 |
| Store, registry, publishers, one leaf of each partition | 8.7 | 400 to 490 |
| The roots too | 6.8 | 65 |
| Everything | 5.8 | 65 |

So where CPU time is the limit, an upgrade keeps its capacity. Where the roots' links are, it has a seventh until the roots are upgraded. After that only the upgraded leaves get frames, which halves the leaves' capacity.
Those are inferences from the costs; no search for the goodput ran in these states.

## Found on the way

With another order of simulated events, `OverloadTest`'s case of a slow store and a 500 ms deadline completed 153 requests in its second second, where it requires 168. That is admission, which resident rows did not change.
The test keeps its original order.

## Results against the targets

No run had a wrong score. Each figure is one run, unless it lists several.

| Setup | Meaning |
| --- | --- |
| Whole | The file in `workloads/`, unchanged, on an idle machine of 32 cores and 128 GiB. Commit 0b63af7f. |
| Reduced | The same file with 4 models, 8 leaves, one root and 0.3 to 1.2 million posts, all on 6 cores of a busy machine. Rollouts and restarts run in 0.6 to 0.8 of their times. Commits 1fe0dfc8 to 12f135da. |
| Hosts | [The quarter with faults](quarter-with-faults.md), with 10 million posts. Commit 2739ac7e, which precedes the [recovery of ordinals](publisher-restart.md) and the [change of a chain's publisher](table-distribution.md#a-slow-publisher). |

| Case and target | Result | Verdict |
| --- | --- | --- |
| The slice: 0.005 store rows per candidate, 0.35 MB per request | 0.0026 and 0.27 MB, in the whole `simultaneous-rollouts` | Met |
| All models promoted or rolled back at once: 99.9% in every 10 s | Whole: **failed**, see below. Its first promotion lost 205 responses, 2% of 10 s; the second promotion and second rollback lost none. Reduced, 480/s: 100%, and 94.7% in an earlier run on 2739ac7e, which lost 252 responses 6 to 8 s after a rollback, for no reason that was found. | Missed |
| ... to versions that share no feature | Reduced, 480/s: passed with 99.985%. All 11 losses were in one second of the first canaries, so the worst 10 s had 99.77%. | Met for promotions and rollbacks, at that size |
| ... converging in 60 s; a rollback in 30 s, also a second one and after a restart | Whole: 8.8 s; 1.4 s. Reduced, disjoint: 3.8 s; 3.4 s. | Met, but not for disjoint versions with 10 million posts |
| Leaves or roots restart: no loss from cold state | Reduced, 480/s: none outside the only root's outage. Hosts: 52 and 22 for one leaf's and one root's power loss, and 2,259 when a zone that was cut off returned. | Met on one machine |
| ... ready in 60 s with 10 million posts | Hosts: roots in 57 s; leaves in 52, 120 and 128 s (half, 90%, last). With those two changes: roots in 27 s and leaves in 39, 51 and 66 s on [the second quarter](quarter-with-faults.md#second-cluster), and 39 s and 44, 71 and 93 s at [full size](full-size.md#third-cluster). | **Missed** for the last leaves |
| A canary with 30 added features serves in 30 s | Hosts: 19.4 s for the last of 14 | Met |
| The active publisher is killed, paused or cut off: no loss, no reload | No reload. Hosts: no loss at a power loss. Reduced: none at a kill. Whole: none for a pause, an isolation or a delay, but 163 in the second after the kill. | Met on hosts, missed on one machine |
| All publishers down for a minute: no stale row, and service returns unaided | Whole `publisher-faults`: passed, with 99.93% outside the outage and no row over 28.9 s old. No table loaded again. 92.4% were complete during the outage's 97 s. | Met |
| 20,000 updates and 1,000 new posts per second: 99.9%, level memory | Reduced, 250/s, two publishers: 99.957%, and 99.845% with half of the warm-up. All losses were in the first 8 s, and no row was over 1.8 s old. Over 70 s the leaves stayed at 6.9 GB, and the publishers grew from 4.4 to 4.7 GB. | Met at that size. Not rerun on hosts, where it had failed. |
| Half of the posts fit: 70% of the capacity | Reduced, steps of 200/s: complete up to 1,000 and 1,200/s, against 2,000/s, the last step, with all posts, where one lower step of each run had 99.87 and 99.5%. Serving CPU was 3.5 and 3.8 ms, against 2.5 and 2.2. | **Missed**: at most 60% |
| Promise 4, by the kernel's counters | Reduced: 0.94 to 0.96 at one request per second, 0.44 to 0.63 with small requests, and 0.08 to 0.14 under a backfill. All were 100% complete. | Met |

The rates are fixed ones, not 80% of a measured capacity. The kernel's counters miss the sockets that closed meanwhile: none, 2 and 5. The leaves' own worst ratios were 0.95, 0.63 and 0.14.

| What stands in the way | Evidence |
| --- | --- |
| The whole `simultaneous-rollouts` probably does not fit 128 GiB. | From second 126, 26 s after a promotion and before the next step, every process stood still for 17 s, the driver too. The run was 87.8% complete, and rows were up to 28 s old. Memory was not recorded. Without rollouts the leaves, roots and publishers have 94 GB, and these rollouts load 11 GB more. |
| All leaves of one machine meet an event together. | At the first promotion and the first kill, a root refused for a queue at its own threads. In a reduced run, a kill made each leaf deoptimize 5 to 16 times, mostly in Netty's reads and writes, and the root never. That this costs the responses is inferred. |
| One table loads at about 100 MB/s on those hosts. | The largest has 5.7 GB, so it needs 57 s: too long for a start, and for a second rollback to a disjoint version. The leaves beyond 62 s all had one slow publisher. |
| Rows outside the set are fetched and trimmed per request. | With half of the posts, the store read 0.088 rows per candidate in place of 0.002, and the root's CPU time doubled. Both runs also had rows of up to 4.4 s while the root was overloaded. |
| Heavy updates need three standbys where links are the limit. | With fewer, the active publisher's link carries the standbys' streams and its own leaves'. See [heavy updates](heavy-updates.md). |

Two more runs shared their cores with other work. A backfill beside a build was 74% complete, with rows of up to 14 s. A publisher's kill beside another benchmark lost nothing at the kill, but was 99.87% complete.

## Not built

A partial table for a rollback's target. The mirrors' last commit is 6331c605.
