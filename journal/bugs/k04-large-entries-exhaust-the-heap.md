# K4: a small write to large rows ended every voter, at every start

**Found.** An independent test of the store found it. One request wrote an `int32` group to 2,200 users of 540 kB. Each voter exited with an
`OutOfMemoryError`, and again whenever it replayed the entry. The expiry of such a group did the same without a request.

**Cause.** An entry was limited by the size of its changes, but its transaction held every changed row until the end.

**Fix.** A batch is applied entity by entity. Past 32 MiB, the results are discarded until the batch is known to be valid, and are then
computed again and written in parts. No result changes, so old entries replay in bounded memory too. Reads may see such a part, which is
committed. Checkpoints and scans wait for the whole entry. With [rule version 2](../rule-versions.md), an entry also stops expiring entities at 32 MiB.

Fetches had the same mistake: each could hold 256 MiB, and 24 clients that read 900 such rows ended a node. A fetch that passes 8 MiB now
starts again on one of two threads, with the limit of a frame, 128 MiB.

**Rejected.** Writing parts at once would expose a batch that fails later, which version 1 must roll back. Spilling to a file needs as much
disk again, and more if a batch changes one entity repeatedly. Limiting requests helps neither expiries nor a log that already has the entry.

**Test.** `LargeEntryTest` applies a write, a failing batch and an expiry to 160 MiB of rows in a heap of 144 MiB.
`ReadSchedulerTest` covers the fetches. A node of 729a25e9 that was in the crash loop started with the fix in 15 s, and had the write in all 2,200 rows.

**Cost.** The rows of a batch past 32 MiB are computed twice, and an expiry reads its row twice. The time of an entry still grows with the rows
that it rewrites, and the shard's other writes wait for it.

## Concurrent fetches of one large entity

A fetch learned that it had passed 8 MiB only by loading the entity, and did so on an event loop. With 40 clients that read an entity of 124 MiB every 2 s, a
node did not run out of heap, as was suspected. But it sent only 40 MiB in 10 s, and after a restart less than 1 MiB. `LargeEntities` now knows the
sizes of such entities, so their fetches go straight to the two threads. The same runs then sent 4,960 and 2,728 MiB. Forty clients that did not read their replies ended the node neither before nor after.

**Test.** `DatabaseTest.fetchWithASmallLimitDoesNotLoadALargeEntity`.

**Cost.** At its start, a node scans its rows once more if a table's blocks are large enough to hold an entity of 24 MiB.
