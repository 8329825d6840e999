package io.trimfan.root.canary;

import io.trimfan.root.scoring.PartitionResult;
import org.jspecify.annotations.Nullable;

/**
 * How one partition's call ended.
 *
 * @param firstVersion the version of its first attempt, or null if no leaf could take the call
 * @param hasFailedAttempt whether a leaf rejected a frame, or its connection closed
 * @param latencyNanos from the first attempt to {@code result}
 * @param scoringNanos 0 if the leaf did not report it
 */
public record CallOutcome(
        @Nullable String firstVersion,
        @Nullable PartitionResult result,
        boolean hasFailedAttempt,
        long latencyNanos,
        int scoringNanos) {
    public boolean hasFailed() {
        return result == null || hasFailedAttempt;
    }
}
