# The store check

## Problem

`bin/check-promises` pauses and kills one standalone server, and passed while a replicated store lost acknowledged writes to a
single fault. The store's new safety argument needed a check by an author who had not written it, with random schedules, under
load. `bin/check-store` was written from the documents and from the store's command line, without reading the new store code.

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
The deadline is 1 s, because the machine is shared and this is no latency test.

**Schedules.** A seed shuffles 17 kinds of fault (`FaultKind`), and draws their targets and durations. The next fault starts 7 s after every
server is healthy. The seed fixes the schedule, not the timing, so a race may need several runs.

**Not covered.** Network partitions (a pause cuts a node off from everyone, not from some), power loss (SIGKILL keeps the page cache, so a
missing fsync goes unnoticed), a fault in the middle of one slot's migration, standalone servers, SQLite, TLS and `features load`.

## It can fail

`HistoryReportTest` gives it histories on both sides of each limit. With `--plain-servers`, on commit 252ab9c (counts are of registers):

| Server, seed | Faults | Lost | Stale | Requests without a row | Longest write gap |
| --- | --- | ---: | ---: | ---: | ---: |
| Redis 7.0.15, 1 | All 17 | 111,226 | 50,829 | 2,942 of 27,408 | 40.9 s, on every shard for 30 s |
| Valkey 9.1.0, 2 | `OLD_DISK` three times | 3,513 | 307 | 173 of 5,086 | 7.6 s |
| Redis 7.0.15, 3 | `PAUSE_ROOT` twice, `FAILOVER`, `RESHARD` | 0 | 0 | 0 of 7,386 | 0.7 s |

The last row is the control: faults that the release survives raise no false alarm. Without a fault, that release used a superseded row
for up to 28.9 s, as its expiry predicts.
