package io.trimfan.root.scoring;

import com.google.common.collect.Lists;
import io.trimfan.core.snapshot.FeatureSnapshot;
import java.util.BitSet;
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
        FeatureSnapshot snapshot,
        Timeline timeline) {
    public ScoreResult withFetchError(String error) {
        return new ScoreResult(requestId, results, missingPartitions, snapshot, timeline.withFetchError(error));
    }

    public boolean isComplete() {
        return missingPartitions.isEmpty()
                && results.stream().allMatch(result -> result.unscored().isEmpty());
    }

    /** Whether any result was computed from the user's cold-start row. */
    public boolean isColdStartUser() {
        return snapshot.isColdStartUser(Lists.transform(results, PartitionResult::signature));
    }

    /** Returns the indexes of the candidates for which any result was computed from a cold-start row. */
    public BitSet findColdStartCandidates() {
        return snapshot.findColdStartCandidates(Lists.transform(results, PartitionResult::signature));
    }
}
