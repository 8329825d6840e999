package io.trimfan.core.column;

import io.trimfan.core.feature.Feature;
import java.util.List;

/** The numbers of a signature's nullable columns that have one row in all, and one row per candidate. */
public record PresenceCount(int sharedColumnCount, int candidateColumnCount) {
    public static PresenceCount of(List<Feature> features) {
        List<Feature> nullable = features.stream().filter(Feature::nullable).toList();
        int perCandidate = (int) nullable.stream()
                .filter(feature -> feature.scope().isPerCandidate())
                .count();
        return new PresenceCount(nullable.size() - perCandidate, perCandidate);
    }

    /** Returns the number of presence bits in a payload of {@code rowCount} candidates. */
    public long countBits(int rowCount) {
        return rowCount == 0 ? 0 : sharedColumnCount + (long) candidateColumnCount * rowCount;
    }
}
