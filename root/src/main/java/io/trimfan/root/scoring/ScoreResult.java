package io.trimfan.root.scoring;

import io.trimfan.core.snapshot.FeatureSnapshot;
import java.util.List;

/**
 * The answer to a query. Every requested partition is in exactly one of the two lists.
 *
 * @param snapshot the inputs and row revisions that every partition saw
 */
public record ScoreResult(
        String requestId,
        List<PartitionResult> results,
        List<MissingPartition> missingPartitions,
        FeatureSnapshot snapshot) {
    public boolean isComplete() {
        return missingPartitions.isEmpty()
                && results.stream().allMatch(result -> result.unscored().isEmpty());
    }
}
