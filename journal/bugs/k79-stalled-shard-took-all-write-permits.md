# K79: one shard's election refused writes to the others

**Found.** An independent test of the cluster under faults sent 600 writes per second through one root, and killed one of two leaders. Up to 171 writes to the
healthy shard got 429.

**Cause.** A root had 256 permits for the writes to all shards, and the calls that waited for the election took them.

**Fix.** The store counts the calls that wait for each shard, and a root refuses a call if one of its shards has 256. A semaphore per shard would not do: a call
to both shards would hold the healthy one's permit until the stalled one answers.

**Tests.** `StalledShardWriteTest`, and `ReplicatedStoreTest.callThatWaitsForOneShardIsNotPendingAtAnother`.

**Cost.** A root can have 256 writes in progress per shard.

## The bodies

The calls' bodies still shared 64 MiB. Seven calls of 8 MiB that waited for one shard made an eighth to another get 429, as
`StalledShardWriteTest.largeCallsThatWaitForOneShardLeaveMemoryForAnother` showed. Now 64 MiB may wait for each shard, and a root of a store with several has 128 MiB in all.
Halving the old budget instead would have refused bulk writers that worked before.

Several stalled shards still exhausted it, as `largeCallsThatWaitForSeveralShardsLeaveMemoryForAnother` showed. So a shard's limit is now half of what the calls that wait
only for other shards leave. Any 64 MiB of calls still fit, but writers that each use one of two shards get about 85 MiB together instead of 128.
