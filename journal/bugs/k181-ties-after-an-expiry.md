# K181: after an expiry, changes with the same event time were lost

**Found.** An independent test of the store gave several changes of a post one event time, around an expiry. After a write without a time had
restored the post, a deletion and an update were `STALE_EVENT`. So was a new write after a deletion. And a replay of a write, a deletion and a write restored the expired post.

**Cause.** An expiry added 1 ms to the group's write time, to stop redeliveries. Deletions and updates took that for an event. A deletion also
dropped the [fingerprints](k154-replay-restores-expired-group.md) of the writes with its own time.

**Fix.** With [rule version 3](../rule-versions.md), `ExpiredWrites` restores the real time when it decodes an entity, and only writes see that it has expired. The stored time keeps the
extra millisecond, for processes of earlier releases. A deletion keeps the times and fingerprints that equal its own time.

**Tests.** `ChangeRuleTest.eventsWithTheTimeOfAnExpiredWriteApplyToALaterWriteWithoutATime`, `deletionWithTheTimeOfAnExpiredWriteBlocksNoOtherWrite`
and `redeliveredWritesAroundADeletionWithTheirTimeDoNotRestoreAnExpiredGroup`.

**Cost.** An expired group without fingerprints has a record of about 30 bytes, which the verification of a copy ignores. A tombstone keeps the hashes of writes with
its event time. A group that an earlier version expired without fingerprints keeps its extra millisecond, since nothing tells it from a real time.
