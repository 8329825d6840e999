# K305: a killed root's write overtook its client's later changes (partly fixed)

**Found by** an independent tester (a model) of the core. The link from a root to the store's leader dropped packets for under 1 s, and the
root was killed with a write in transit. The client continued on another root with a newer value and a deletion. Both were acknowledged, and
then undone.

**Cause.** The dead root's kernel retransmitted the batch within its deadline of 9.5 s, and the shard ordered only the batches of one writer.
A batch that waited in a paused follower had the same effect.

**Fix.** It changes no stored format, protocol or rule version.

- A batch's deadline is now 5 s after it is sent, so the leader can derive the send time.
- The leader remembers which entities each writer has changed in the last 5 s (`LateBatchFilter`). If a batch is over 100 ms late, and another writer has
  changed one of its entities since it was sent, the leader appends an empty copy with deadline 0, which every replica refuses. It does the same
  with a late batch from before its term. A live root repeats the batch, and a dead one cannot.
- After each refusal, the root adds a growing allowance to the send time. Otherwise a slow root could never change an entity that others change often.
- Store connections have `SO_LINGER` 0, so a killed process's kernel discards unsent data.

The tester's script and the variant with a paused follower each went from 3 wrong trials of 3 to none.

**Still open.** A batch that has left the root's machine can overtake a change if it reaches the log within 100 ms of being sent, so the kill and the
client's next change must both fall into that time. A repetition after a refusal also has its allowance. Batches of release 0.2.0 have no deadline, and are not checked.

**Designs that were not built.**

- Refusing every conflict, however short the delay: writers that share an entity would refuse each other on nearly every batch.
- Asking the sender whether it is alive: the answer can be delayed like the batch, so the leader would have to hold back conflicting batches
  until it arrives, also for those that a follower forwards. That could close the rest, but needs new client and peer messages.
- `SO_LINGER` alone: it does not reach a batch in a proxy or a follower.

**Valkey** does not have the mistake, because its script replaces only an entity that is still as the writer read it. A killed writer's script, delayed
by a proxy, changed nothing after a later write, a deletion, or the deletion of an absent entity. Without a later change it applied.

**Tests.** `FailedWriteTest.delayedBatchOfADeadWriterDoesNotOverwriteALaterChange` replaces the test of that name in `EntryApplierTest`, which ran below the leader's
check. Also `FailedWriteTest.liveWriterRepeatsALateBatchThatConflicts`, `LateBatchFilterTest`, `ShardWriterTest` and `NodeConnectorTest`.
`LateBatchFilterTest.slightlyLateBatchIsRefusedAfterAnotherWritersChange` is expected to fail.

**Cost.** The leader decodes each batch once more, and keeps 8 bytes per change for 5 s. A refused batch takes another commit and 75 ms, also if it has event times.
A copy that takes over 5 s to reach the log is refused and repeated. After 4.5 s without progress, the 10 s timeout shortens the deadline, so the batch
looks late. Its refusal then restarts the timeout once, so a call, or a stopping root, can wait up to 20 s. A root that has deadlines but lacks this fix gets 503 there instead.
Two roots that wrote one entity from 16 threads had no failed call, and were no slower, in one run of 12 s.
