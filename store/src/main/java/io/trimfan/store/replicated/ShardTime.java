package io.trimfan.store.replicated;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/** A shard's clock had reached {@code shardMillis} by {@code receivedNanos} of the client's monotonic clock. */
record ShardTime(long shardMillis, long receivedNanos) {
    /** Returns a time that the shard's clock will have reached by {@code clientNanos}. */
    long toShardMillis(long clientNanos) {
        return shardMillis + NANOSECONDS.toMillis(clientNanos - receivedNanos);
    }
}
