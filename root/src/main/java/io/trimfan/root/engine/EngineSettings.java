package io.trimfan.root.engine;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.trimfan.node.Credentials;
import io.trimfan.root.replica.ReplicaOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link ScoringEngine}.
 *
 * @param trimming false sends every feature to every leaf, to measure what trimming saves
 * @param usesIndex whether the index may be filled, so that it must know of the root's writes
 * @param maxBatchWait the longest that a request waits for others to share its messages
 * @param seed determines request IDs and the random part of replica choice
 */
public record EngineSettings(
        String rootId,
        @Nullable String zone,
        Credentials credentials,
        long cacheBytes,
        boolean trimming,
        boolean usesIndex,
        Duration maxBatchWait,
        long seed) {
    public static final int DEFAULT_MAX_BATCH_WAIT_MILLIS = 15;
    public static final Duration DEFAULT_MAX_BATCH_WAIT = Duration.ofMillis(DEFAULT_MAX_BATCH_WAIT_MILLIS);

    /** The root's ordinal is the number that ends its ID, as in a StatefulSet's pod names, or else a hash of the ID. */
    ReplicaOrder getReplicaOrder() {
        String digits = rootId.substring(
                CharMatcher.inRange('0', '9').trimTrailingFrom(rootId).length());
        return new ReplicaOrder(requireNonNullElse(Ints.tryParse(digits), rootId.hashCode()) & 0xffff, zone);
    }
}
