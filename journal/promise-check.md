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

## Upgrade to protocol version 2

Commit 252ab9c started 2 roots with `--row-reuse on`, 3 partitions of 2 leaves, 3 registry members and Redis, and stored the rows
and models. The new build's `cluster restart` then replaced one node at a time, with the registry last, and a canary and a rollback
followed each role. The store kept running. The load was 50 requests per second of 100 to 900 candidates, and about 9 writes or
deletions per second. The client stopped using a root 0.5 s before its restart, and never retried. The scenario is not in the repository.

| Build | First | Deadline | Requests | Scores | Write or delete calls |
| --- | --- | ---: | ---: | ---: | ---: |
| 4f2e8b8 | Leaves | 500 ms | 16,287 | 7.8 million | 2,880 |
| 4f2e8b8 | Roots | 500 ms | 16,214 | 7.6 million | 2,852 |
| 0c0ee53 | Leaves | 120 ms | 8,897 | 4.3 million | 1,678 |
| 0c0ee53 | Roots | 120 ms | 9,336 | 4.4 million | 1,747 |

No call failed, no response was late or incomplete, and no score was wrong. The leaves reused rows before and after, and none
between the releases. `ProtocolVersion1Test` compares the codec with frames that 252ab9c encoded.

## Row reuse in one exchange

`ReuseScenarioTest`, `ReuseScheduleTest` and `ReuseByteBoundTest` simulate the paths that ordinary traffic rarely takes, and count
that each ran. They compute required bytes from the store's values, because a root now only estimates them. They found no wrong score,
and a review found no read outside a row's memory and its padding. Without the digest check, the first two fail.
After the fixes below, 600 schedules of `ReuseScheduleTest` and 30,000 of `RandomScheduleTest` passed.

| Fault | Cause | Fix |
| --- | --- | --- |
| A partition with one paused and one cold leaf was missing. | The hedge needed the values of a row that had changed, and the request did not start again while the paused leaf's attempt was pending. | A changed row always restarts the request. |
| With a stalled store, all partitions were missing instead of listing `FETCH_FAILED`. | A frame without rows waited for the values of all candidates. | It loads none. |
| Up to 1.25 times the required bytes, on uniform traffic in which one row of 100 is long. | The sample applied a long row's trimming ratio to the short rows before it, and the byte budget earned that estimate. | The sample is systematic, and inline rows count with their exact size. The ratio is 1.04. |
| 1.101 times the required bytes, in 1 of 48 combinations of row size, leaf cache and update rate. | A restarted request sent and earned its bytes twice. | After a frame above half of its required bytes, requests fetch all values for a second, and so do not restart. |

The last fix leaves a restarted request's required bytes counted twice in the metrics. A limit of 32 MiB for reuse frames came from
reading alone: a leaf's form of sparse rows is up to three times their size, and must stay within 128 MiB.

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

## Store replicas

All of this ran at b617ccb, on 4 to 8 cores, with Valkey 9.1. Each run was made once.

`bin/check-promises` passed: 3.0 million scores, and none of 10,071 requests to running roots late or incomplete. Its store has no
replicas, so a separate black-box check, which is not in the repository, covered them. It starts 3 shards with one replica each and a
`cluster-node-timeout` of 2 s, and 2 roots with 1 MB caches. It sends about 180 requests and up to 80 writes or deletions per second
over HTTP, and reads every changed entity from both roots 30 s after the last change. Seven errors inserted into its record each
added violations of the expected kind. The table counts responses about 40 entities that exist and never change.

| Run | Fault | Times | Incomplete responses | Entities with a lost change |
| --- | --- | --- | --- | --- |
| 1 | A primary paused for 1.2 s | 3 | 0 of 707 | 0 |
| 1 | A primary paused until replaced, with a 15 s node timeout | 1 | 0 of 1,610 | 0 |
| 1 | A replica paused or killed | 6 | 0 of 2,592 | 0 |
| 1, 2 | `CLUSTER FAILOVER`; none of 1,330 changes failed | 8 | 0 of 1,280 | 0 |
| 2, 3 | A primary killed, or paused until replaced | 6 | 4 of 5,892 | 0 |
| 1 | The same, 2 s after the shard's planned failover | 6 | **1,569 of 3,242** | 0 |
| 2 | The same, 2 s after the previous primary rejoined as a replica | 2 | **354 of 1,032** | 0 |
| 3 | A replica paused for 7 s, then its primary for 1.2 s | 1 | 31 of 767 | 0 |
| 3 | A replica killed, and restarted as its primary is killed; it was not elected | 1 | 689 of 1,324 | 0 |
| 3 | A replica paused for 7 s, and resumed as its primary is killed | 1 | 207 of 1,291 | **24** |

The last three faults leave no current server, so their incomplete responses are expected. Runs 1 and 2 had 45,990 requests, 2.0 million
scores and 13,029 acknowledged write or delete calls, with no wrong score, silent partial response, stale row or false absence.

| Finding | Evidence | Cause |
| --- | --- | --- |
| A failover can lose acknowledged writes. | The last row. `CLIENT KILL` closed the replication link after 4 s, so that socket buffers did not deliver the later writes. The loss also showed as 40 stale reads on the writing root, 31 false absences and 9 unexpected scores. | The writer stops waiting for a replica that is declared failed, but Valkey elects that replica if it returns. |
| Replicas are not read soon after a failover. | All 8 faults that followed a change of roles by 2 s. Kills 14 s and 39 s after a planned failover left 1 of 595 and 0 of 648 incomplete. | Not confirmed. The topology or checkpoint used for replica reads probably still has the old roles. |
| A write just before a primary's death leaves its slot `FETCH_FAILED` on the writing root until the election. | One kill in run 2: 14 responses about recent changes, and one about unchanged entities. | Inferred from the code: no checkpoint is newer than the write. |
| A root's first replica read can be late. | 3 responses about unchanged entities, in the first 30 ms of the first fault of runs 2 and 3. | Unknown. Class loading is a guess. |

`ValkeyStoreTest.hedgedFetchesAreBoundedUntilStalledConnectionReconnects` now pauses the server while it fills the limit, and also
requires that the stalled connection closes. It passes unmodified, and fails under both mutations:

| Mutation | Failure |
| --- | --- |
| `ResponseTimeoutHandler` never closes the channel | The wait for recovery times out after 60 s. |
| A hedge's success releases the first attempt's permit | The last fetch times out instead of being refused with "has not answered 1024 reads". |

### After the fixes

Both checks ran once more at 1e10fcd, at the same time, on 4 cores each. `bin/check-promises` passed: 3.6 million scores, none of
11,708 requests to running roots late or incomplete, and at most 1.002 times the required bytes, or 0.323 with row reuse.

The repetition of run 1 had 24,751 requests, 1.2 million scores and 5,796 acknowledged write or delete calls, with no wrong score,
late or silent partial response, stale row, false absence or lost change. Another 596 calls failed with 503 during faults of a primary.
The seven inserted errors added violations of every expected kind.

| Fault | Times | Incomplete responses |
| --- | --- | --- |
| A primary paused for 1.2 s, or until replaced with a 15 s node timeout | 4 | 0 of 2,569 |
| A replica paused or killed | 6 | 0 of 2,623 |
| `CLUSTER FAILOVER`; none of 1,035 changes failed | 6 | 0 of 1,016 |
| A primary killed, or paused until replaced, 2 s after the shard's planned failover | 6 | **1 of 3,483**, from 1,569 of 3,242 |

That response listed 17 of 40 entities as `FETCH_FAILED` after 2 ms. Its request began 36 ms after an election, as the paused primary
resumed. A request about recent changes, 2 ms earlier on the same root, also had an existing entity unscored. The checker reports both as
violations of availability. The cause is unknown.

Three changes to `ValkeyReplicasTest` were reviewed, and the last two also mutated, with Valkey 9.1.

| Case | As strict? | Fails if | Still passes if |
| --- | --- | --- | --- |
| Replication resumes with `SYNC` denied | Yes. No assertion changed. | | |
| A write that only the demoted primary has | **No.** It no longer requires `UNAVAILABLE`, accepts any message with "connect" on every server, and retries the final read for 60 s. | The write is acknowledged. | Its error code is `TOO_LARGE`. |
| A planned failover | Stricter. It only gained assertions. | A checkpoint never refreshes the topology. | Shards without a known replica get no checkpoint. |

The change to `ReuseBudget` was reviewed by reading, and keeps promise 4. A failed reuse transfer and its plain frame together change the
balance by at most 1.02 times the required bytes minus the sent bytes, and the cap is arithmetically the same as before. Two gaps
predate it: concurrent trials reserve no balance, and a cache query is not charged if its attempt is abandoned before the answer.
