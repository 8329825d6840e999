# An independent check of the promises

## Problem

The simulation takes expected scores from the product's `ReferenceScorer` and required bytes from the root, and the benchmark
links the product's catalog, store and registry code. Neither starts from the documents, so a gap between those and the code
could pass both.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Independence | Source launch with only Jackson on the class path, and arithmetic written from docs/models.md. | The system tests' fixture, which links the launcher and the registry client. |
| Row reuse on and off | One root of each kind in one cluster, with a byte window per root. | Two clusters. One takes 23 s to start on 4 cores. |
| A write that fails | The entity is never changed again, so its one unknown revision has known content. | Tracking every combination of writes that may have been applied. |

One wrong guess: the first scenario expected a rollback to succeed while a leaf was paused past its registry session. The
command exits with status 1 and names the leaf, as documented, and the check now requires that.

## It can fail

One run had six bugs put into the servers together. Each showed under the expected promise.

| Bug | Result |
| --- | --- |
| Reuse keys ignore the revision | 100,120 wrong scores |
| Cold-start candidates are not listed | 214,933 scores with an absent feature |
| Unavailable partitions are not listed | 704 violations of coverage |
| The deadline's margin is added | 294 of 10,698 responses late |
| Plain frames are untrimmed where the union is complete | 1.263 times the required bytes, against 1.005 |
| A write does not invalidate its root's cache | 22,398 stale rows |

No server bug was tried for the rollback, availability and registry checks. The first is covered by a mutation of the record.

## Faults found

The first complete run failed with 194 `FRESH_ROWS` violations, which the first fix below removed. The other faults were found
only by reading the root, the leaf and the transport. Each has a regression test, and all but the last were seen to fail before the fix.

| Fault | Cause | Fix |
| --- | --- | --- |
| A cold-start row was scored although the store had real values. | A cached row that lacked the group counted as the store's answer when its refetch failed. | The group is `FETCH_FAILED`. The cost: in a store outage, such candidates are unscored after 1 s instead of 29 s. |
| The root that took a write could serve the old row for 29 s. | An invalidation between a fetch's completion and its insertion was lost. | One lock covers both. |
| After a clock step of 1 s, every partition was missing. | The leaf's estimate of the clock offset recovers at 1% of elapsed time, so about 90 s, and `EXPIRED` caused no failover. | A root that gets `EXPIRED` before the timeout reconnects. |
| A request for one model got another's scores. | The model was checked when choosing a replica, not on the reply. | It is checked on both. |
| A leaf could keep an artifact of an earlier registry epoch. | A new epoch dropped loaded versions, but not loads in progress. | Such a load is repeated. |
| Answered requests stayed in memory for up to 10 s. | Frames pending on a silent leaf referred to them. Cache queries are too small to fill the send queue early. | An answered request abandons its attempts. |
| An idle lane could keep a whole generation of cache slabs. | Its projector held the last snapshot, whose rows are views of slabs. | The snapshot is released with the payloads. |

After the fixes, two runs on 4 cores passed: seed 1 at 100 requests per second (1.3 million scores; of 9,788 requests, 1 late
and 1 incomplete) and seed 2 at 300 (4.0 million scores; none of 29,031 late or incomplete).

Seed 3 at 300 then failed with one violation. A canary on a new group was announced during a request that had no time left to
fetch again, so the root sent the old snapshot, and a backfilled group counted as unwritten. That partition is now listed as
missing.

## Not fixed

With that fix, seed 3 had no wrong answer, but failed `DEADLINE`: 33 of 28,823 responses were late, against a limit of 28. Of
those, 32 were in one stall of about 300 ms on the root with row reuse, as the first canary began. The previous run had 7 late
responses at the same point, and the other root had none in either. Other work shared the cores (load average 65). The cause is
unknown; deoptimization of the reuse encoder on a new signature is a guess.

Admission counts requests, not their rows' bytes. Hundreds of concurrent requests of 20,000 uncached candidates each could
hold gigabytes of rows. This was not reproduced.

Those runs also had a bug that reserved 4 MB per reuse payload. Without it, seed 3 passes, but 11 of its 13 late responses are
still in the phase of the first canary.

## Large payloads

The check passed after zero-copy sends were added, but never used them. Its requests had at most 79 candidates, or about 44 KB,
and `sendfile` starts at 64 KiB. One request in ten now has 300 to 900 candidates, and a run fails unless the root without row
reuse sends such a payload. Payloads with row reuse are always copied. No limit changed.

These are all the runs at c620d37, at 100 requests per second and 120 ms, on a shared host. None had a violation.

| Scenario | Seed | Cores | Scores, millions | Requests to running roots | Late | Incomplete |
| --- | --- | --- | --- | --- | --- | --- |
| Faults, small requests only | 1 | 8 | 1.8 | 13,005 | 0 | 0 |
| Faults, small requests only | 2 | 8 | 1.8 | 13,120 | 0 | 1 |
| Faults, with large requests | 1 | 8 | 3.7 | 12,912 | 0 | 0 |
| Faults, with large requests | 2 | 4 | 3.6 | 12,583 | 0 | 0 |
| Upgrade, no row reuse | 1 | 4 | 4.5 | 16,428 | 4 | 8 |
| Upgrade, `--row-reuse on` | 2 | 4 | 4.8 | 18,070 | 10 | 8 |

The check still has no tree model and no overload phase, so it does not cover the tree scorers or refusals by admission control.

## Upgrade from the first release

The upgrade runs used the same load and response checks with another scenario, which is not in the repository. Commit 25a080f
started the cluster and stored the rows and models. The new build's `cluster restart` then replaced one registry member, one leaf
of each partition, and both roots. A canary, a promotion and a rollback ran on the mixed cluster, and then the other nodes and
the store were restarted. So each release's roots used each release's leaves. The rows, artifacts and rollout history stayed
readable. All late and incomplete responses were in the rollout phase, just after the roots had restarted; their cause was not
determined.

## The two 75% bounds of `SaturatedLinkTest`

Its comment says that a limit of about two requests leaves the link idle for a fifth of the time. Both cases use fair queuing,
and were measured with seeds 1 to 6.

| Link, offered per second | Complete, of the link's rate | Link busy | Mean limit, requests | Admitted but incomplete, per run |
| --- | --- | --- | --- | --- |
| 50, 60 | 76.8 to 79.6% | 76.7 to 79.8% | 3.1 to 3.2 | 0 |
| 25, 50 | 77.2 to 87.2% | 79.6 to 86.6% | 1.9 to 2.0 | 0 to 5 |

The reason holds: the loss is almost all idle time, although the first case's limit is three. The bounds still reject the first
release, which completed 0% (hedging-and-admission.md). The idle time is a cost of the latency target, not a limit of the link:
with one queue, the same loads complete 83 to 90%.
