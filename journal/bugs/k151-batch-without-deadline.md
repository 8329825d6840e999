# K151: a batch without a deadline undid later acknowledged changes

**Found.** An independent test of the fix of [K125](k125-failed-write-applies-later.md) restarted a follower that could not reach the other voters, and then cut a root
off. The root's failed write arrived after later changes, and undid them.

**Cause.** The client took the shard's time from the target node alone. That follower had none, so the batch had no deadline, as in a shard of rule version 1.

**Fix.** The client keeps the last time that any replica of the shard has reported, and uses it for a node without one. A client that has seen no time
sends batches only to a node that reports itself writable, since only there a missing time indicates rule version 1.

**Tests.** `FailedWriteTest.batchKeepsItsDeadlineAfterTheNodeHasLostItsClock` and `clientWithoutAClockSendsNoBatchToANodeThatIsNotWritable`.

**Cost.** Without any time, a write can wait one more retry for a node's new status. The protocol is unchanged.

## A client that has never seen the shard's time

It still sent no deadline to a writable node without a time: until its first status after rule version 1, or if the node lacked clock samples
from a majority. The client cannot tell those from rule version 1, but the node can. So a node with rule version 2 now refuses a batch without a deadline from
a client of protocol version 3, whenever it arrives. The client reads the status again and repeats the batch.

**Tests.** `FailedWriteTest.failedWriteOfAClientThatNeverSawTheShardTimeChangesNothing` and `clientWithAnOutdatedStatusRepeatsItsBatchWithADeadline`.

**Cost.** A new client cannot write if it reaches only nodes without clock samples, such as a listener that reaches one voter. Reporting the last
entry's time there was tried, and dropped as more code than that case is worth. Roots of 0.2.0, and shards that still have a member of it, have no deadlines.
