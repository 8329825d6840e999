# K305: a killed root's write overtook its client's later changes

**Found by** an independent test of the core. The link from a root to the store's leader dropped packets for under 1 s, and the
root was killed with a write in transit. The client continued on another root with a newer value and a deletion. Both were acknowledged, and
then undone.

**Cause.** The dead root's kernel retransmitted the batch within its deadline of 9.5 s, and the shard ordered only the batches of one writer.
A batch that waited in a paused follower had the same effect.

**First fix.** It changed no stored format, protocol or rule version.

- A batch's deadline is now 5 s after it is sent, so the leader can derive the send time.
- The leader remembers which entities each writer has changed in the last 5 s (`LateBatchFilter`). If a batch is over 100 ms late, and another writer has
  changed one of its entities since it was sent, the leader appends an empty copy with deadline 0, which every replica refuses. It does the same
  with a late batch from before its term. A live root repeats the batch, and a dead one cannot.
- After each refusal, the root adds a growing allowance to the send time. Otherwise a slow root could never change an entity that others change often.
- Store connections have `SO_LINGER` 0, so a killed process's kernel discards unsent data.

The reproduction script and the variant with a paused follower each went from 3 wrong trials of 3 to none.

**What that left open.** A batch that had left the root's machine could overtake a change if it reached the log within 100 ms of being sent, or within
its allowance after a refusal. Batches of release 0.2.0 have no deadline, and are not checked.

**Second fix: the leader probes the sender.** No bound on the delay can tell a dead sender from a slow one, so the leader asks.

- A batch conflicts if another writer's change of one of its entities is waiting, or was appended at most 500 ms before the batch's send time or later, or if that
  time precedes the leader's term. The margin covers the nodes' different estimates of the shard's time.
- The leader sends the client a `Probe` (protocol version 4), through the follower if that forwarded the batch (`PROPOSE_BATCHES`, `PROBE_SENDER`). The
  client's event loop returns it.
- Until then, the batch waits, and so does every later batch with one of its entities or of its writer. Other batches pass.
- Without an answer in 250 ms, or in 2 s for a writer that was refused in the last 10 s, the batch is refused as before.
- The allowance and the restart of the write timeout are deleted, so a call waits at most 10 s again.

**Why that suffices.** Suppose that batch X follows change Y of the same entity in the log, and a client sent Y after X's root had died. Y arrived
after X was sent, so X conflicts. Y also arrived before X, since it would have waited otherwise. X's probe therefore left after Y had arrived, and a
dead root cannot have answered it. A new term refuses every waiting batch, because another leader may have appended changes meanwhile.

A client of an earlier protocol version, and a batch that a follower forwards before its shard has rule version 4, get the first fix's rule.

**Designs that were not built.**

- Refusing every conflict, however short the delay: writers that share an entity would refuse each other on nearly every batch.
- Refusing, and reserving the entities for the repetition: it needs no new message, but N roots that share a counter would each commit once per N commits.
- Holding the whole log during a probe: simpler, but one distant or paused root would delay every write of the shard.
- `SO_LINGER` alone: it does not reach a batch in a proxy or a follower.

**Valkey** does not have the mistake, because its script replaces only an entity that is still as the writer read it. A killed writer's script, delayed
by a proxy, changed nothing after a later write, a deletion, or the deletion of an absent entity. Without a later change it applied.

**Tests.** `LateBatchFilterTest`, `SenderProbeTest`, `NodeConnectorTest`, and in `FailedWriteTest`, `clientAnswersProbesUntilItCloses`,
`delayedBatchOfADeadWriterDoesNotOverwriteALaterChange` and `liveWriterRepeatsALateBatchThatConflicts`.

**Cost.** The leader decodes each batch once more, and keeps 8 bytes per change for 5.5 s. A conflicting batch takes a round trip to its client, and a refused one
another commit and 75 ms, also if it has event times. A root that is paused or cut off with such a batch delays the other writers of its entities by the probe's timeout.
A copy that takes over 5 s to reach the log is refused and repeated.

Three roots were offered 600 single writes per second of the same two entities, with all processes on 3 cores, in one run per build that was still warming up. In three consecutive
windows of 5 s, the median was 38, 28 and 22 ms with 6331c605, and 49, 41 and 36 ms with probes. The p99 was 80, 63 and 49 ms against 103, 80 and 73 ms, and the rate 598, 697 and 601 against 464, 561 and 647. No call failed.
