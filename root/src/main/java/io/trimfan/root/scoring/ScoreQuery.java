package io.trimfan.root.scoring;

import io.trimfan.core.snapshot.InlineFeatures;
import java.time.Duration;
import java.util.List;

/**
 * A validated scoring request.
 *
 * @param timeout the time from admission to the deadline
 * @param partitions the partitions to ask, in addition to those of {@code models}
 * @param models the models to ask; if both lists are empty, every partition with a model is asked
 * @param requiredModels each is an {@link OutputKey} whose model one of the asked partitions must have
 * @param keepsValues whether the result's snapshot must have the values of every row, even if no leaf needs them
 */
@SuppressWarnings("ArrayRecordComponent") // Boxed IDs would cost an allocation per candidate.
public record ScoreQuery(
        long userId,
        long[] candidateIds,
        InlineFeatures features,
        Duration timeout,
        List<String> partitions,
        List<String> models,
        List<String> requiredModels,
        boolean keepsValues) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(120);

    public ScoreQuery(
            long userId,
            long[] candidateIds,
            InlineFeatures features,
            Duration timeout,
            List<String> partitions,
            List<String> models) {
        this(userId, candidateIds, features, timeout, partitions, models, List.of(), false);
    }
}
