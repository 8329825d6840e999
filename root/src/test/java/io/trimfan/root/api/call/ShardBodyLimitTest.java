package io.trimfan.root.api.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ShardBodyLimitTest {
    private static final int STALLED_BODY_BYTES = 1 << 20;
    private static final int LARGE_BODY_BYTES = 12 << 20;

    @Test
    void twoStalledShardsLeaveSpaceForALargeBody() {
        assertThat(new ShardBodyLimit().hasSpace(LARGE_BODY_BYTES, 0, fillShards(2)))
                .isTrue();
    }

    @Test
    @ExpectedToFail("K407: each stalled shard halves the memory that remains")
    void threeStalledShardsLeaveSpaceForALargeBody() {
        assertThat(new ShardBodyLimit().hasSpace(LARGE_BODY_BYTES, 0, fillShards(3)))
                .isTrue();
    }

    /** Returns the bytes of the calls that the stalled shards admit. */
    private static long fillShards(int shardCount) {
        long pendingBytes = 0;
        for (int shard = 0; shard < shardCount; shard++) {
            ShardBodyLimit limit = new ShardBodyLimit();
            for (int callCount = 0; limit.hasSpace(STALLED_BODY_BYTES, callCount, pendingBytes); callCount++) {
                limit.recordCall(STALLED_BODY_BYTES);
                pendingBytes += STALLED_BODY_BYTES;
            }
        }
        return pendingBytes;
    }
}
