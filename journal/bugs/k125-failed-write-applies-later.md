# K125: a failed write undid later acknowledged changes

**Found.** An independent test of the store cut one root off for 11 s. The client's write failed with 503, so it repeated the write on
another root, and then changed one post and deleted another. When the cut ended, both had the first write's value again.

**Cause.** The kernel kept retransmitting the batch after the root had closed the connection and failed the call. A shard applied a batch however late it came.

**Fix.** A node's status has the [shard's time](k17-wrong-leader-clock.md), and the client continues it with its monotonic clock. Each batch has a deadline
on that clock, half a second before the client would give up. The shard refuses a new batch after its deadline, and still answers a repeated one with
its result. A batch that was appended in time precedes every later write in the log, or is never committed. Also, a full queue of one shard no
longer fails a call while its changes for other shards are pending.

**Rejected.** Resetting the connection does not reach a batch in a paused node or a proxy. The client's own wall clock may be wrong.

**Test.** `FailedWriteTest` delivers the batches of a failed call after a later write.

**Cost.** Batches have a format version 2, which a client sends only once the shard has [rule version 2](../rule-versions.md). The deadline binds only
a call that the root has failed: if the client stops waiting first, the root may still run it.

## Two suspicions from the same test

- A deletion with an event time over 7 days old was forgotten at once. After a new write of one group, an older write then restored another.
  A tombstone now also records its commit, and lasts 7 days from that, for 24 more bytes. Test: `ChangeRuleTest.oldDeletionIsRememberedForTheRetentionAfterItsCommit`.
- A feature named `event_time_ms` anywhere in the catalog made every JSON row with that key fail. It now counts only in the call's own groups.
  Test: `FeatureWriteApiTest.rowsKeepTheirEventTimesAfterAnotherGroupGetsAFeatureOfThatName`. An update without `groups` in that feature's scope
  has both readings, and still sets the feature, as documented.

**A paused root.** The same loss occurred if the root was paused, its client gave up and closed the connection, and the root then ran the request that had
waited in its socket. A root now submits a change in a separate task, and only if the connection is open and the call is not cancelled
(`AbandonedChangeTest`, which fails without that check). A root that is paused between that check and its commit can still apply the change late. Only event times
order such a call.

A client that half-closes its connection after a write looks the same. Of 50 such writes, none was answered and none applied, in each of six runs. No acknowledged write is
lost, so this is documented and unchanged.
