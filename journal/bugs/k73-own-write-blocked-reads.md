# K73: a root's own write blocked its reads until the election

**Found.** An independent test of the cluster under faults paused a leader just after it had acknowledged an update. Every fetch with that
candidate then failed for 0.8 to 3.2 s, and up to 85 unrelated rows with it.

**Cause.** A fetch names the index of the root's last write of its keys, and a replica waits for that index. The leader acknowledged a write as soon
as it had applied it. A follower had the entry, but only the failed leader knew that it was committed.

**Fix.** The leader acknowledges a write only once a majority knows of the commit (`Proposals.publishCommit`). Followers already report their commit index in each
reply to an append, so there is no new message, and followers and roots of the earlier release take part. The second follower and the listeners may
still lack the write. So a fetch that waits only for replicas that may lack it goes to another without a hedge credit, and prefers one that is known to have
it, then a voter.

**Rejected.**

- A follower commits what its peer also holds. The leader's copy need not be on its disk, so an entry on one follower can still be overwritten. Applying it would
  split the replicas for good.
- Recently written keys go in a message of their own. That saves the other rows, but not the written one.
- A separate call carries the commit index. It would not wait behind an append's fsync, but Ratis has no public way to wake its applier, and the call needs its own retries.

**Test.** `LeaderlessReadTest.aMajorityKnowsOfACommitBeforeItIsAcknowledged`. The choice of the next replica only saves time, and no test asserts it.

The reproduction script then had no incomplete response in 70 pauses. A store of 729a25e9 was also upgraded node by node under a root of that release, with a kill of
the leader at each step, and none of 3,112 writes failed.

**Cost.** Each write takes one more round trip to a follower, and under load that includes the fsync of the next append. With three nodes and
`store.StoreMeasurement` on one idle 32-vCPU machine, three alternating runs showed no cost beyond their spread:

| | Before | After |
| --- | --- | --- |
| 2,000 writes per second, median | 13.0, 12.9, 12.9 ms | 13.6, 13.0, 12.7 ms |
| The same, p99 | 31, 25, 22 ms | 26, 27, 24 ms |
| Loading 500,000 rows | 14.2, 9.6, 9.2 s | 9.2, 9.3, 8.4 s |

Slower disks, and a real network, were not measured.
A leader of the earlier release still has the bug.
