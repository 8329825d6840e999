# The store check

## Problem

`bin/check-promises` pauses and kills one standalone server, and passed while a replicated store lost acknowledged writes to a
single fault. The store's new safety argument needed a check that is independent of its code, with random schedules, under
load. `bin/check-store` was written from the documents and from the store's command line, before the new store code existed.

## What is promised

| Promise | Source | Reported as |
| --- | --- | --- |
| No acknowledged write or deletion is lost, whatever one node does | The store's requirements; "never lose data that was confirmed as saved" | `NO_LOSS` |
| No row is scored that was superseded more than 30 s before the request, under any fault | The job's correctness measure | `NO_STALE_ROW` |
| A shard whose history went backwards is not read until an operator accepts the restore | The store's requirements | `NO_STALE_ROW` |
| A new entity or group is treated as unwritten for at most 1 s | `docs/features.md` | `NO_STALE_ROW` |
| The root that takes a change uses it at once | `docs/api.md` | `OWN_WRITES` |
| When healthy, every root uses a change within 2 s | The change feed's requirements | `PROMPT_CHANGES` |
| A score comes from the revision that the response names, and a revision is never reused | `docs/guarantees.md` | `EXACT_SCORES` |
| With one failed node, reads continue; the job's floor is 99.9% | The store's requirements | `READS_CONTINUE` |
| With one failed node, writes resume within 10 s | The store's requirements | `WRITES_RESUME` |
| One failed shard does not block a root's other shards, or a new root | The store's requirements | `SHARD_ISOLATION`, `READS_CONTINUE` |
| A restarted node catches up by itself | The store's requirements | `RECOVERY` |

## Method

**A score names its write.** Each written group gets a unique stamp, as 16 integers that add up to it, and each group has a model that
adds them. Revisions alone would not do: a failed write has none that the client knows, and a right revision can carry wrong bytes.

**Each group of each entity is a register.** An acknowledged change supersedes a value if it started after that value's call ended. A
failed call may take effect at any later time, but only once: from the first response that shows it, later changes supersede it. A full
linearizability search was not needed, because stamps are unique and reads may be stale anyway. The promise check stops writing an entity
after its first failed call; here that would remove the very entities that a fault touched.

**Three things hide a loss, and the workload avoids each.** A later write hides it, so an archive of entities is changed at most twice.
A cache hides it, so the final audit reads every entity through a new root, with no allowance for staleness. A restore hides it, so a
restore is modelled as a change of exactly the restored slots, to a value that was possible during the backup.

**Availability.** 12 probe entities are each written alone, through each root, about 5 times a second. The longest gap between a probe's
acknowledgements is its outage, so a call that hangs counts even if a new one would succeed. If every probe stalls for over 2 s, one
shard has blocked the others. A request counts as failed if it lacks a row that certainly exists; a replica need not confirm an absence.
A fault of several servers excuses only the slots of their shard. The deadline is 1 s, because the machine is shared and
this is no latency test.

**Schedules.** A seed shuffles 17 kinds of fault (`FaultKind`), and draws their targets and durations. The next fault starts 7 s after every
server is healthy. The seed fixes the schedule, not the timing, so a race may need several runs.

**Not covered.** Network partitions (a pause cuts a node off from everyone, not from some), power loss (SIGKILL keeps the page cache, so a
missing fsync goes unnoticed), a pause or a lost disk in the middle of a resharding, a restore of every shard that no root outlives,
standalone servers, SQLite, TLS and `features load`. The runs below resharded with `redis-cli`. The kill in the middle of a move was
written together with `move-store-slots`, so it is less independent, and [its runs](store-resharding.md#results) are listed separately.

## It can fail

`HistoryReportTest` gives it histories on both sides of each limit. With `--plain-servers`, on commit 252ab9c (counts are of registers):

| Server, seed | Faults | Lost | Stale | Requests without a row | Longest write gap |
| --- | --- | ---: | ---: | ---: | ---: |
| Redis 7.0.15, 1 | All 17 | 111,226 | 50,829 | 2,942 of 27,408 | 40.9 s, on every shard for 30 s |
| Valkey 9.1.0, 2 | `OLD_DISK` three times | 3,513 | 307 | 173 of 5,086 | 7.6 s |
| Redis 7.0.15, 3 | `PAUSE_ROOT` twice, `FAILOVER`, `RESHARD` | 0 | 0 | 0 of 7,386 | 0.7 s |

The last row is the control: faults that the release survives raise no false alarm. Without a fault, that release used a superseded row
for up to 28.9 s, as its expiry predicts.

## Runs

All on one machine that other builds shared, at load averages of 20 to 86 on 32 cores. Redis is 7.0.15 and Valkey 9.1.0. **No run lost
a change, used a stale row or gave a wrong score**; the audits of runs 1 and 2 could not read the restored shards.
"Failed" counts the requests that lacked an existing row
without an excuse. "Age" is the longest use of a superseded row without a fault; the change feed exists from c8ac989 on. Runs marked * had
the warm-up of roots and leaves off.

| Commit | Server, seed | Faults | Scores | Failed | Longest write gap | Age | Result |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| f61266b | Redis, 1 | Ended in the 5th | 1.7 M | 14 of 9,845 | Never resumed | 28.8 s | Findings 1 and 2 |
| f61266b | Valkey, 2 | Ended in the 2nd | 0.6 M | 1 of 5,744 | Never resumed | 28.3 s | Finding 1 |
| f61266b | Valkey, 3 | 15, no restores | 2.6 M | 5 of 26,106 | 5.5 s | 27.7 s | Passed |
| f61266b | Redis, 4 | 15, no restores | 2.3 M | 9 of 24,354 | 6.6 s | 20.2 s | Passed |
| c8ac989 | Redis, 5 | All | 3.5 M | 16 of 44,829 | 5.3 s | 1.52 s | Passed |
| c8ac989 | Valkey, 6 | All | 3.5 M | 8 of 42,683 | 5.3 s | 1.71 s | Passed |
| 3310bae | Redis, 7* | All, with 2 replicas | 3.5 M | 34 of 41,857 | 5.9 s | 1.72 s | Passed |
| 3310bae | Valkey, 8* | All | 3.7 M | 2 of 45,792 | 6.5 s | 1.54 s | Passed |
| 69ae1fb | Redis, 9* | 22 kills, restarts and pauses | 3.6 M | 27 of 44,824 | 6.8 s | 1.56 s | Passed |
| 6e11178 | Valkey, 10* | 4 restores and 2 others | 2.7 M | 0 of 23,708 | 0.4 s | 1.31 s | Passed |
| 0923dc1 | Valkey, 11* | 12, on `--plain-servers=change_feed=log` | 2.3 M | 134 of 29,091 | 7.4 s | 1.72 s | Finding 3 |
| d33999a | Redis, 12* | 4 restores and a resharding | 2.4 M | 0 of 18,966 | 0.4 s | 1.45 s | Passed |
| d63b9c1 | Valkey, 13* | All | 3.3 M | 0 of 41,628 | 7.0 s | 1.60 s | Passed |
| d63b9c1 | Redis, 14* | All | 3.4 M | 0 of 41,861 | 6.2 s | 1.58 s | Passed |
| 7fad1e9 | Valkey, 15 | All | 3.3 M | 0 of 41,469 | 5.4 s | 1.64 s | Passed |
| 7fad1e9 | Redis, 16 | All | 3.3 M | 0 of 41,513 | 5.4 s | 1.48 s | Passed |
| 2995c23 | Valkey, 21 | All, with `move-store-slots` | 3.2 M | 0 of 40,692 | 5.3 s | 1.33 s | Passed |
| 2995c23 | Redis, 22 | All, with `move-store-slots` | 3.2 M | 0 of 40,156 | 6.7 s | 1.43 s | Passed |

## Findings

1. **A restore could not be accepted.** The ACL that closes a regressed node also denied the command's own script. Fixed in c8ac989.
2. **A primary that returned before its failover failed its shard's reads for about 0.7 s**, so every orderly restart cost 2 to 20
   requests. The first guess blamed resharding, because the first four cases followed one; they were only the schedules' shortest
   downtimes. Fixed before run 11. The shipped layout has shown no such failure since.
3. **The same on plain servers, for about 1.2 s**, also after that fix. The cause was not established. Nothing was lost or stale.

## Mistakes of the check, and changes to it

Each change made it stricter, so runs 1 to 4 and those on 252ab9c had the weakest form, and a seed's faults differ between forms.

- Its health test took the flag `nofailover` for `fail`, so the first two starts never injected a fault.
- A fault of one shard excused failures on all, and an old disk was always from the start of the run or an earlier backup. From run 5 on,
  only that shard's slots are excused, half of the old disks are 0.3 s old, and the bound of 2 s is a check instead of a figure.
- A new root took longer to start than the operator took to accept a restore, so it never saw the restored shard. From run 7 on, the
  acceptance waits for it. Then seven restores of the store in a row drew no new root, so from run 13 on every restore has one.

## The Raft store

202 schedules of two faults each ran on 2 and 3 shards with a listener each, on commits bb1ef3a to 857c75f. Two or three clusters
shared 6 cores of a machine with a load average of 50 to 130. **Of 1.27 million acknowledged changes and 30 million scores, none was lost,
stale or wrong.** Without a fault, a superseded row was used for at most 1.49 s. With `--disable-vote-guard`, the first schedule of
`OLD_DISK_ELECTION` lost 249 registers.

| Reported | Schedules | Cause |
| --- | ---: | --- |
| `RECOVERY` | 2 | A listener died while joining, and blocked every change of the members. Fixed in be25999; see [the store's journal](raft-store.md). |
| `RECOVERY` | 1 | A dead listener kept a ready one from becoming a member, so it could not replace a voter. Fixed in 857c75f. |
| `RECOVERY` | 1 | A root did not return its metrics while the 6 cores were saturated. |
| `READS_CONTINUE` | 11 | 429s and late responses while the cores were saturated, at times in two clusters at once. |
| `READS_CONTINUE` | 2 | 46 and 19 requests failed within 3 s and 1 s, the first and last with 429. The cause was not established. |
| `WRITES_RESUME` | 1 | 3.0 s, after a one-way partition of the leader, while the cores were saturated. The next longest stall was 2.5 s. |
| `EVENT_ORDER` | 2 | The check's mistake. It judged an expiry during a fault of several nodes, before that fault was in the history. |

## On separate machines

One run of 9 minutes on commit e2a246d watched 2 shards and 2 listeners that held a million rows of the main job. The faults were a power
loss of one node and, twice, of all; two-way, one-way and partial partitions; an old disk while another node lagged and the third was
dead; and an empty, a damaged and a full disk. Of 124,000 acknowledged changes and 1.8 million scores, none was lost or stale. The store
recovered unaided, and the audit read 163,223 entities.

## With the row cache, and expiry at reads

109 schedules ran on commit a0e5a35, with 2 shards and a listener each. **Of 441,000 acknowledged changes, none was lost, stale or wrong.**
Two store commits earlier, the first schedule with `--disable-vote-guard` reported 92 losses.

**These runs do not show that reads continue, and every one of them failed.** Twelve clusters on 26 cores was a mistake: the load average reached 280, and six
ended early because a root did not return its metrics. The other six often still saturated the cores. 68 schedules had failed reads, and 14 a write
stall of 3 s or more.

The 429s come from the root's admission control, which now logs the stage that has a standing queue. Of 341 such lines, 330 named only the root's own
threads or whole responses, and 5 named the store. Failures often began or ended together in unrelated clusters with different faults, in one case
within 25 ms. That points to the machine, but does not rule out a fault of the store among them. The check now prints when CPU pressure exceeds 80%.
It missed 25 of the 68; the figure covers the whole machine, whose 6 other cores were not available to the check.

**Four clusters on an otherwise idle machine of 32 cores then passed,** on commit 8142152 with the same store code and new seeds. Their 24 schedules and
122,985 acknowledged changes had no loss, stale row or failed read, and the longest write stall was 1.7 s.

Untested guess: nodes log synchronously, so a stalled disk may stop a root's thread just when a store fault makes it log a warning.

## After reads stopped needing a leader

With [K73](bugs/k73-own-write-blocked-reads.md) and [K74](bugs/k74-absence-during-an-election.md) fixed, the check no longer excuses an unproven absence after one node's
fault. 32 schedules on three reserved cores passed, the new faults included, and the longest write stall was 2.0 s.

Seven more ran on four cores that other programs shared, and one of them failed `READS_CONTINUE` (seed 66, with `--faults REPLACE_VOTER,EXCHANGE_ADDRESSES,INBOUND_CUT,RESTART_ROOT`).
A root gave 429 to 11 requests, 11 s after the leader's kill, while the replaced voter was starting again. Its log named a standing queue in its own threads, and both roots had been taking 120 to
580 ms per request. That points to a lack of CPU time rather than to the store, but the run was not repeated. The CPU pressure report printed nothing.

## On four reserved cores

| Commit | Options | Acknowledged changes | Scores | Longest write stall | Result |
| --- | --- | ---: | ---: | ---: | --- |
| 0b1c321a | `--schedules 8 --faults INBOUND_CUT,WRONG_CLOCK,DAMAGE_WHILE_RUNNING,KILL_DURING_COPY` | 99,552 | 2.2 M | 1.7 s | Passed |
| 371becdc | `--seed 169048 --schedules 24`, the shortest range among the first 200,000 seeds that draws all 30 faults | 178,888 | 4.2 M | 2.5 s | `READS_CONTINUE` in one schedule |

Nothing was lost, stale or wrong. The violation was 2 requests, and [a bug of the store's client](bugs/stale-reply-beside-waiting-writes.md). 
The stall of 2.5 s followed a cut of the leader's outbound connections to its peers.

**The failures under load, which the sections above leave open (record 7).** In these 32 schedules no write stalled for 3 s, and every root returned its metrics. Roots refused requests only in the
check's first seconds and just after one root's restart, when their JVMs are cold because the check turns the warm-up off. That supports a lack of CPU time as the cause of the earlier 429s and stalls.
It does not explain every earlier failed read: K73 to K75 and the bug above each fail reads on idle cores. The run with seed 66 and one `RECOVERY` violation on a saturated machine were not repeated.

`bin/check-store --seed 169048 --schedules 24`, which covers every kind of fault, passed on commit 51e944d3 on 4 reserved cores. `bin/check-upgrade` from 729a25e9 passed on commit 20b33617.

## Whether a lack of CPU time explains the failed reads

A move check and two upgrade checks had failed `READS_CONTINUE` on shared cores. Their last failures were 429s. In the move check, the first failure was a response after 1,004 ms, and the root logged a queue at its own threads.
So this experiment changed only the competition. All runs used commit c9805b92 and 3 cores, which the check alone keeps 86% busy.

| Options | Busy loops on the same cores, for 30 s | Slowest request | Result |
| --- | ---: | ---: | --- |
| `--schedules 5 --faults PAUSE_NODE` | 12, during the third schedule | 181 ms without them, 467 ms with them | Passed |
| `--schedules 4 --faults PAUSE_NODE` | 48, during the third schedule | 111 ms without them, 1,203 ms with them | `READS_CONTINUE`, `WRITES_RESUME` and `TRUE_STATUS` in that schedule alone |

The 405 failed requests began in the loops' first second, before the schedule's first fault, and ended before the loops did. They had the same signs: a response after 1,013 ms, then 429s, and that log line.
Nothing was lost or stale. So contention suffices to cause these failures. That does not prove that it caused each earlier one.

Without competition, `--schedules 10` passed on that commit with 78,093 acknowledged changes, 2.2 million scores and write stalls of at most 1.7 s. `--move-from replicated` passed on 49d981d7, which has the same store code.
Two earlier attempts at the ten schedules failed `RECOVERY` through their set-up. One lacked libfaketime. In the other, the shell that had started the check exited while a node was paused, and that node ended with SIGHUP.
