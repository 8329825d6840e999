package io.trimfan.core.pool;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * What every leaf tells the pool's controller. No node watches it, so an update wakes none.
 *
 * @param pooled whether the pool chooses the leaf's partition
 * @param partition the one that it is registered for: during a move the old one, and null before its first
 * @param load null unless it has scored frames of that partition in the last interval
 */
public record LeafReport(
        String leafId,
        String host,
        @Nullable String zone,
        int threadCount,
        boolean pooled,
        @Nullable String partition,
        State state,
        @Nullable LeafLoad load) {
    /** Whether a leaf serves. */
    public enum State {
        /** It serves no model yet. */
        LOADING,
        READY,
        /** It cannot load the model of its partition, or of the one that it is moving to. */
        FAILED
    }

    public LeafReport {
        requireNonNull(host, "host");
        requireNonNull(state, "state");
        checkArgument(threadCount > 0, "threadCount=%s, expected at least 1", threadCount);
    }

    /** Returns the report of a leaf that has no partition yet. */
    public static LeafReport createInitial(
            String leafId, String host, @Nullable String zone, int threadCount, boolean pooled) {
        return new LeafReport(leafId, host, zone, threadCount, pooled, null, State.LOADING, null);
    }

    public LeafReport withStatus(@Nullable String newPartition, State newState, @Nullable LeafLoad newLoad) {
        return new LeafReport(leafId, host, zone, threadCount, pooled, newPartition, newState, newLoad);
    }
}
