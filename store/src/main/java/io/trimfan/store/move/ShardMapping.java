package io.trimfan.store.move;

import com.google.common.math.IntMath;
import java.util.stream.IntStream;

/**
 * Relates the shards that a process knows, which are those of the store that it first opened, to those of the store that it has
 * moved to. A shard is the hash modulo the count, so two shards have common entities if they are equal modulo the counts' greatest common divisor.
 */
record ShardMapping(int knownCount, int actualCount) {
    IntStream listActualShards(int knownShard) {
        return listCongruentShards(knownShard, actualCount);
    }

    IntStream listKnownShards(int actualShard) {
        return listCongruentShards(actualShard, knownCount);
    }

    private IntStream listCongruentShards(int shard, int count) {
        int divisor = IntMath.gcd(knownCount, actualCount);
        return IntStream.iterate(shard % divisor, other -> other < count, other -> other + divisor);
    }
}
