# K151: a batch without a deadline undid later acknowledged changes

**Found.** An independent tester (a model) of the fix of [K125](k125-failed-write-applies-later.md) restarted a follower that could not reach the other voters, and then cut a root
off. The root's failed write arrived after later changes, and undid them.

**Cause.** The client took the shard's time from the target node alone. That follower had none, so the batch had no deadline, as in a shard of rule version 1.

**Fix.** The client keeps the last time that any replica of the shard has reported, and uses it for a node without one. A client that has seen no time
sends batches only to a node that reports itself writable, since only there a missing time indicates rule version 1.

**Tests.** `FailedWriteTest.batchKeepsItsDeadlineAfterTheNodeHasLostItsClock` and `clientWithoutAClockSendsNoBatchToANodeThatIsNotWritable`.

**Cost.** Without any time, a write can wait one more retry for a node's new status. The protocol is unchanged.

**Limit.** A client that has never seen the shard's time still sends no deadline to a node that is writable and reports no time. That is so in
rule version 1, until the first status after it, and if the node lacks clock samples from a majority.
