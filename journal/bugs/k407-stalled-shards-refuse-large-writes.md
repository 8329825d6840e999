# K407: three stalled shards cause 429 for a healthy shard's large writes (open)

**Found by** an independent test of the store's fixes. With three of four shards paused, a root refused 12 MB calls to the fourth. With four of five, it refused 1 MB calls.

**Cause.** Each shard may use half of the body memory that the others leave, so each stalled shard halves the remainder. That follows `docs/limits.md`, but `docs/store.md` made the earlier and stronger promise that
a stalled shard delays only its own calls.

**Why it is open.** No fix was tried. A reserve for the largest body in each of up to 64 shards exceeds a root's memory, and evicting a waiting call needs a way to cancel its write.

**Way out.** Retry, or send smaller calls. A refused call has changed nothing.

**Test.** `ShardBodyLimitTest.threeStalledShardsLeaveSpaceForALargeBody`, which is expected to fail.
