package io.trimfan.root.scoring;

import com.google.common.primitives.ImmutableLongArray;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * When the engine reached each stage of a request, in {@link System#nanoTime}. If the request started again with a newer
 * snapshot, the fetch lasts until the last fan-out.
 *
 * @param answerNanos when each of {@link ScoreResult#results} arrived, in that order
 * @param fetchError why the fetch ended without some rows, or null
 */
public record Timeline(
        long fetchNanos,
        long fanOutNanos,
        long lastSendNanos,
        long endNanos,
        ImmutableLongArray answerNanos,
        @Nullable String fetchError) {
    public Timeline(
            long fetchNanos, long fanOutNanos, long lastSendNanos, long endNanos, ImmutableLongArray answerNanos) {
        this(fetchNanos, fanOutNanos, lastSendNanos, endNanos, answerNanos, null);
    }

    Timeline withFetchError(String error) {
        return new Timeline(fetchNanos, fanOutNanos, lastSendNanos, endNanos, answerNanos, error);
    }

    /** Returns the timeline of a request whose {@code resultCount} results were all ready at {@code nanos}. */
    public static Timeline ofInstant(long nanos, int resultCount) {
        return new Timeline(
                nanos, nanos, nanos, nanos, ImmutableLongArray.copyOf(Collections.nCopies(resultCount, nanos)));
    }
}
