package io.trimfan.root.status;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.root.status.ClusterReport.Shard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the state of the store's shards without traffic, which the cache can answer for 29 s. A proof of the change feed shows that a
 * shard is alive, so only a shard without one is sent a read. Not thread-safe.
 */
final class StoreProbe {
    /** An election or a busy machine interrupts a shard for less. */
    static final int MIN_FAULT_TICK_COUNT = 3;

    private final Function<EntityKey, CompletableFuture<?>> reader;
    private final List<ShardProbe> shards;

    StoreProbe(int shardCount, Function<EntityKey, CompletableFuture<?>> reader) {
        this.reader = reader;
        shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardProbe(findKey(shard, shardCount)))
                .toList();
    }

    /** Call once per second. */
    List<Shard> checkShards(boolean hasChangeFeed, IntPredicate isProven) {
        return IntStream.range(0, shards.size())
                .mapToObj(shard -> shards.get(shard).checkShard(hasChangeFeed, isProven.test(shard)))
                .toList();
    }

    private static EntityKey findKey(int shard, int shardCount) {
        return LongStream.iterate(Long.MIN_VALUE, id -> id + 1)
                .mapToObj(id -> new EntityKey(Scope.USER, id))
                .filter(key -> key.computeShard(shardCount) == shard)
                .findFirst()
                .orElseThrow();
    }

    private final class ShardProbe {
        private final EntityKey key;
        private CompletableFuture<?> read = CompletableFuture.completedFuture(null);
        private long unprovenTickCount;
        private long unansweredTickCount;

        ShardProbe(EntityKey key) {
            this.key = key;
        }

        Shard checkShard(boolean hasChangeFeed, boolean isProven) {
            if (isProven) {
                unprovenTickCount = 0;
                unansweredTickCount = 0;
                return Shard.CURRENT;
            }
            boolean hasAnswered = unprovenTickCount > 0 && read.isDone() && !read.isCompletedExceptionally();
            unprovenTickCount++;
            unansweredTickCount = hasAnswered ? 0 : unansweredTickCount + 1;
            if (read.isDone()) {
                read = reader.apply(key);
            }
            if (unansweredTickCount >= MIN_FAULT_TICK_COUNT) {
                return Shard.UNREACHABLE;
            }
            return hasChangeFeed && unprovenTickCount >= MIN_FAULT_TICK_COUNT ? Shard.UNPROVEN : Shard.CURRENT;
        }
    }
}
