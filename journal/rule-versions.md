# Rule versions

A store node rebuilds its rows by replaying its log, and nodes of two releases share a log during an upgrade. So a fix to `ChangeRule` could
change what an acknowledged write did, or make replicas diverge. Six fixes needed such a change at once.

## The replicated store

The first byte of a log entry, which was a format version of 1, now names the version of the rule. Version 1 keeps its results. Nodes report
their latest version in their polls, and a leader writes version 2 once every member of its shard, listeners included, has reported it. The
applier stores the highest version that it has seen and uses that from then on, so a new leader that cannot reach a member never goes back.
A node of 729a25e9 that joins afterwards stops at the first such entry instead of diverging.

| Option | Why not |
| --- | --- |
| The client names the version in its batch | It does not know the replicas, and old clients would keep the bugs. |
| An operator's command starts the version | A forgotten step would leave the bugs in place. |
| A separate entry starts it | It needs the same poll, and a new kind of entry. |

Until the last member is upgraded, the shard still has the bugs of version 1, and a voter that is down delays the start. Upgraded nodes refuse
imports meanwhile, since version 1 lets an import overwrite. `Kind.getMinRuleVersion` says which changes wait like this.

## SQLite and Valkey

Their clients apply the rule, and nobody knows all of them. A version 2 of the entity metadata was the first plan. But a root of 729a25e9
treats unknown metadata as malformed: it would fail the entity's writes, and score its expired groups. So the new state is stored in reserved
records of version 1, which old roots keep, expire and delete as if they were groups. That costs Base64's third more for held values, and
leaves backups in their format.

## Version 3

It starts in the same way. It changes [redeliveries with a default TTL](bugs/k154-replay-restores-expired-group.md),
[ties after an expiry](bugs/k181-ties-after-an-expiry.md) and the [limit on imports](bugs/k153-held-updates-exceed-entity-limit.md). Its state is again in reserved records.

## Version 4

It adds the [mark of an unfinished import](bugs/k426-unfinished-restore-is-scored.md). It also tells a follower that its leader
[probes senders](bugs/k305-killed-root-write-overtakes.md).

It also applies [each group of an update with an event time by itself](bugs/k22-update-before-its-write.md#updates-of-several-groups). That stores nothing new, so writers of 6331c605 can share a SQLite or Valkey store.

## Version 5

It adds two kinds of change, for [updates that create or renew a group](kafka-consumer.md). A node's status now names its shard's version, so that a client withholds
those changes and fails only their calls. It also adds the two kinds of an [online move](online-move.md). The renewal and the lifetimes of groups are reserved records again. A root of 6331c605 that shares a SQLite or Valkey store keeps it, but its own late write sets its own expiry.

## Tests

`EarlierReleaseTest` opens a directory and log that 729a25e9 wrote, and compares every entity with that release's own scan.
`ChangeRuleTest.ruleVersion1KeepsAndDeletesHeldUpdates` alternates the versions on one entity.

Three voters and a listener of 729a25e9 were also upgraded one at a time under 12,487 writes, updates and deletions with event times and TTLs, with no
snapshot. No call failed. The four replicas were equal byte for byte after each step, and after a kill and replay. No update was held until the listener had been upgraded.

## The upgrade check

`bin/check-upgrade` repeats such an upgrade with every role, on the store check's cluster. These runs had four reserved cores.

| From | To | Shards | Acknowledged changes | Scores | Longest write stall | Result |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| 729a25e9 | 0b1c321a | 2 | 99,230 | 2.2 M | 0.4 s | Passed |
| 0b1c321a | 7878acc9, with [one more fix](bugs/stale-reply-beside-waiting-writes.md) | 1 | 66,367 | 1.7 M | 0.3 s | Passed |

**It can fail.** A build that applied old entries by the latest rule was reported with `EVENT_ORDER` for 2 entities, on each replica. That run upgraded only the store nodes.
