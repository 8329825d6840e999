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

## Release 0.3.0

The fixed scenario cut no link, and had no pool, zone, overload or gRPC call. It allowed every row 30 s, audited no write, and spread its 0.1% over the whole run.
`--schedules` adds those, and applies the limits to each schedule. Its oracle still shares no code with the servers.

| Promise | Stated in | Reported as |
| --- | --- | --- |
| A score is exact for the named version and revisions, and comes from a leaf of its partition. | guarantees.md, 1 | `EXACT_SCORES` |
| No absent feature is scored, and each reason is true. | guarantees.md, 2 | `NO_ABSENT_FEATURE` |
| Every partition and candidate is answered or listed in time. Overload is refused with 429. | guarantees.md, 3 | `NO_SILENT_PARTIAL`, `DEADLINE` |
| A leaf gets at most 1.1 times its required bytes. Publishers' faults reload no table. | guarantees.md, 4; publisher.md | `BYTE_BOUND` |
| A rollback takes at most 30 s, also through a relay. Each leaf and user gets the selected version. | guarantees.md, 5; rollouts.md | `ROLLOUT_AND_ROLLBACK` |
| A change is used at once by its root, and by others after 2 s, or 30 s with a fault. An absence lasts 1 s. | features.md | `FRESH_ROWS`, `PROMPT_CHANGES` |
| No acknowledged write or deployment change is lost. | store.md, registry.md | `NO_LOSS`, `DURABLE_REGISTRY` |
| The loss of a replica, a store node, a zone, the publishers or the registry, and a move, cost no response. The Java client hides a root. | guarantees.md, pool.md, api.md | `AVAILABILITY` |
| The pool replaces a leaf. One publisher becomes active, and frames become resident, unaided. | pool.md, publisher.md | `RECOVERY` |

Not covered: tree and ONNX models, TLS, TTLs and updates, several store shards, shadows, the Python client, and rates above 100 requests per second outside the overload.
A power loss here keeps unsynced writes; `bin/check-store` has the disk faults.

### It can fail

`HistoryCheckTest` tests both sides of the limits and excuses, and each final run detected all 8 mutations of its own record. One build had six bugs:

| Bug | Result |
| --- | --- |
| A leaf ignores the rows' digest | 141 wrong scores after all publishers restarted |
| The index is used for 60 s without a proof | 4,002 stale rows |
| A leaf ignores relayed deployments, and roots allow a withdrawn version 90 s | **Missed at first**, because roots used the other replica. With the canary on every leaf: 3,057 violations. |
| Cached rows are refreshed after 2.5 s; the pool waits 1,500 s for a restart | No effect: no row was over 1.8 s old, and spares replaced the leaves. |

The fixed scenario's new limit on streamed rows measured 6,879 extra rows at 2739ac7e, which reloads its tables, and 57 at 850c7489. The limit is 1,500.

### The final runs

All are of 850c7489, at 100 requests per second on a shared host, once each. No score was wrong, no response silently partial, no row too old and no write lost.
**Both runs of schedules failed,** in 3 of 32 schedules. "Late" and "Incomplete" leave out what an outage excuses.

The fixed scenario passed with seed 7 at 120 ms on 6 cores: 5.6 million scores, and of 21,963 requests to running roots 11 late and none incomplete.
`bin/check-upgrade --shards 1` from 6331c605 passed on 6 cores.

At 250 ms on 5 cores, with 50,000 extra rows:

| Schedule and seed | Nodes failed by | Requests | Scores, millions | To running roots | Late | Incomplete | Oldest row, s | Violations |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `ACTIVE_PUBLISHER-401` | power loss | 5,749 | 1.5 | 5,749 | 0 | 0 | 2.6 | None |
| `ALL_PUBLISHERS-402` | short pauses | 2,815 | 0.7 | 2,815 | 0 | 0 | 1.6 | None |
| `FAULT_IN_PUBLISHER_START-403` | SIGKILL, pause | 5,989 | 0.7 | 1,262 | 0 | 0 | 1.0 | None |
| `PUBLISHER_WITHOUT_STORE-404` | links cut | 4,984 | 1.3 | 4,984 | 0 | 0 | 28.6 | None |
| `PUBLISHER_SPLIT-405` | links cut | 3,065 | 0.7 | 3,065 | 0 | 0 | 1.5 | None |
| `REPLACEMENT-406` | cut off | 3,913 | 0.9 | 3,913 | 0 | 0 | 1.7 | None |
| `REPLACEMENT-407` | pause | 3,913 | 0.9 | 3,913 | 0 | 0 | 1.7 | None |
| `FAULT_IN_MOVE-408` | power loss | 8,088 | 1.8 | 8,088 | 0 | 251 | 1.6 | `AVAILABILITY` |
| `CANARY_IN_MOVE-409` | power loss, pause | 8,022 | 1.8 | 8,022 | 0 | 0 | 1.7 | None |
| `ZONE-410` | pause | 3,311 | 0.7 | 2,935 | 0 | 0 | 13.4 | None |
| `REGISTRY_IN_ROLLBACK-411` | pause | 6,215 | 1.4 | 6,215 | 0 | 0 | 1.7 | None |
| `ROLLBACK_WITHOUT_REGISTRY-412` | links cut | 6,013 | 1.4 | 6,013 | 0 | 0 | 1.6 | None |
| `EVERYTHING-413` | SIGTERM | 11,660 | 0.4 | 1,727 | 0 | 0 | 1.6 | None |
| `FAULT_IN_BACKFILL-414` | pause | 3,461 | 0.9 | 3,461 | 0 | 0 | 3.1 | None |
| `COMBINATION-415` | links cut, power loss | 5,563 | 1.3 | 5,563 | 0 | 0 | 28.5 | None |
| `FAULT_IN_MOVE-416` | power loss, pause | 6,370 | 1.7 | 6,370 | 0 | 0 | 1.7 | None |
| `ROOT_WITHOUT_STREAM-417` | links cut | 5,043 | 1.2 | 5,043 | 0 | 0 | 28.7 | None |
| `LEAF_WITHOUT_STREAM-418` | links cut | 5,027 | 1.1 | 5,027 | 0 | 0 | 1.6 | None |
| `COMBINATION-419` | SIGTERM, links cut | 7,914 | 1.6 | 7,914 | 0 | 0 | 19.9 | None |
| `audit` |  | 600 | 0.0 | 600 | 0 | 0 | 0.0 | None |

At 120 ms on 7 cores:

| Schedule and seed | Nodes failed by | Requests | Scores, millions | To running roots | Late | Incomplete | Oldest row, s | Violations |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `LEAF-501` | SIGKILL | 4,022 | 1.1 | 4,022 | 0 | 0 | 1.6 | None |
| `ROOT-502` | pause | 1,850 | 0.4 | 1,719 | 0 | 0 | 3.0 | None |
| `STORE_LEADER-503` | power loss | 6,410 | 1.5 | 6,410 | 0 | 0 | 1.8 | None |
| `ZONE-504` | pause | 3,567 | 0.8 | 3,192 | 0 | 0 | 13.6 | None |
| `OVERLOAD-505` |  | 3,555 | 2.4 | 1,300 | 0 | 0 | 1.7 | `DEADLINE` |
| `PARTITION-506` | SIGKILL | 4,715 | 1.0 | 4,715 | 0 | 0 | 1.7 | None |
| `REGISTRY_LEADER-507` | cut off | 3,311 | 0.7 | 3,311 | 0 | 0 | 1.6 | None |
| `STORE-508` | SIGKILL | 2,406 | 0.6 | 2,406 | 0 | 0 | 9.2 | None |
| `COMBINATION-509` | cut off, SIGKILL, links cut | 8,114 | 1.8 | 7,184 | 0 | 298 | 28.7 | `ROLLOUT_AND_ROLLBACK`, `AVAILABILITY` |
| `STEADY_STATE-510` |  | 8,126 | 1.8 | 8,126 | 0 | 0 | 1.8 | None |
| `ZONE-511` | SIGKILL | 6,708 | 1.2 | 5,363 | 0 | 0 | 1.6 | None |
| `ALL_PUBLISHERS-512` | cut off | 5,429 | 1.2 | 5,429 | 0 | 0 | 28.8 | None |
| `ACTIVE_PUBLISHER-513` | pause | 2,974 | 0.7 | 2,974 | 0 | 0 | 3.2 | None |
| `audit` |  | 600 | 0.0 | 600 | 0 | 0 | 0.0 | None |

| Failure | What happened | Judgement |
| --- | --- | --- |
| 408 | A partition's two other leaves lost power just as the third began to move. It left 1.4 s later, and the partition was listed as missing for 17 s, in 1,509 responses. | A fault of the pool, whose controller learns of a crash after 10 s. It is a known issue. |
| 505 | Of 6,000 HTTP requests of 3,000 candidates to a root on one core, 11 got scores late, 7 of them in the first second. The limit is 6. | A miss of promise 3 under overload. |
| 509, versions | A zone was cut off when a canary by user started and was promoted. For 12 s after its return, its leaf still served the earlier stable version, which 17 results had over 30 s after the canary's start. | The version was named, and not withdrawn. The docs bound only rollbacks, and the check every change. Two of the results were traced, and why the leaf was that slow is not known. |
| 509, availability | A partition's only live leaf was in the zone that was cut off, whose root had no store. The Java client returned that root's 298 responses with `FETCH_FAILED`. | No root could answer completely, so the check lacks an excuse. It was left strict. |

### Earlier runs

All failed. None had a wrong score, a stale row, or a late or incomplete response outside an outage or overload. All but the first were stopped before their audit.

| Commit | First seed | Schedules | Scores, millions | Failures |
| --- | ---: | ---: | ---: | --- |
| 2739ac7e | 1 | 22 | 23.1 | A canary by user was withdrawn for 3 responses when the publishers returned, which 70977857 fixed. 216 `NO_ABSENT_FEATURE`, which were the check's error. |
| 50eac3be | 101 | 5 | 10.9 | `RECOVERY` in two schedules. 254 late answers in the overload. |
| c06eb49d | 101 | 3 | 6.5 | `RECOVERY` in one. 295 and 244 late answers in two overloads, whose refusals took 295 ms at the median, of a deadline of 250. |
| 0b63af7f | 201 | 15 | 16.6 | 374 late answers in the overload. |
| 3fc0ba1c | 301 | 9 | 13.5 | After c619d15f, 97 late answers in one overload, and 2 in another. This run had a partial resident set. |

Two things in the check changed after a failure:

- It took `FETCH_FAILED` beside a row's revision for a false reason. features.md allows that for a group that the root has skipped. Such a response now counts as a failed fetch, which only an outage of the store excuses.
- It loaded 53,000 rows while the leaves were idle, which operations.md advises against. After 2.5 minutes of traffic, four of six leaves had not used one resident row. That known issue caused the `RECOVERY` failures
  of c06eb49d, and probably those of 50eac3be. The leaves now start after the load. A restart of all publishers and roots took the same slow path, until 12f135da.

### Changed tests

Every test that changed or was deleted between 2739ac7e and 850c7489 was reviewed by reading, and no limit was loosened. The deleted ones went with their mechanisms: protocols before 6331c605's,
replication with the node token, and cache entries without values. `ChangePacerTest` now limits idle round trips instead of slices, with the same numbers. `SimulatedRequests` leaves deleted entities out of both miss rates.
