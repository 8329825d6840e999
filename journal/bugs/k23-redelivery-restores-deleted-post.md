# K23: a redelivered write restored a deleted post

**Found.** An independent test of the connectors wrote a post with an event time 5 s ahead, deleted it without one, and repeated
the write. The post was scored again. On Valkey, a race between two roots did the same with correct clocks.

**Cause.** The deletion removed every group, but its tombstone had the commit time, which can precede the removed events.

**Fix.** With [rule version 2](../rule-versions.md), that tombstone lies a millisecond after the latest write or update that it removes, if the
commit is not later. Equal times apply, so the maximum alone would not do.

**Test.** `ChangeRuleTest.deletionWithoutATimeFollowsEveryEventThatItRemoves`.

**Cost.** After such a deletion, a write needs a later event time than the removed events, as it did before the deletion.
