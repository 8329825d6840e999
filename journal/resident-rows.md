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

## Not built

Leaves that load from each other, and a partial table for a rollback's target. The mirrors' last commit is 6331c605.
