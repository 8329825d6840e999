package io.trimfan.root.fetch;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import java.util.List;

/**
 * The stored groups that the leaves' signatures read.
 *
 * @param extendedNanos when a group was last added; a row fetched earlier may predate that group's backfill
 */
public record RequiredGroups(List<String> userGroups, List<String> candidateGroups, long extendedNanos) {
    /** Returns the groups of {@code features}, as the successor of this value. */
    public RequiredGroups replaceFeatures(List<Feature> features, long nowNanos) {
        return new RequiredGroups(
                listGroups(features, Scope.USER),
                listGroups(features, Scope.CANDIDATE),
                coversFeatures(features) ? extendedNanos : nowNanos);
    }

    public boolean coversSignature(Signature signature) {
        return userGroups.containsAll(signature.getGroupNames(Scope.USER))
                && candidateGroups.containsAll(signature.getGroupNames(Scope.CANDIDATE));
    }

    private boolean coversFeatures(List<Feature> features) {
        return userGroups.containsAll(listGroups(features, Scope.USER))
                && candidateGroups.containsAll(listGroups(features, Scope.CANDIDATE));
    }

    List<String> getGroups(Scope scope) {
        return scope == Scope.USER ? userGroups : candidateGroups;
    }

    boolean isSatisfiedBy(Scope scope, Row row) {
        for (String group : getGroups(scope)) {
            if (!row.hasGroup(group)) {
                return false;
            }
        }
        return true;
    }

    /** Whether what was absent at {@code currentNanos} may still be treated as absent. */
    boolean isRecent(long currentNanos, long nowNanos) {
        return nowNanos - currentNanos < CacheEntry.MAX_ABSENCE_AGE_NANOS && currentNanos - extendedNanos >= 0;
    }

    private static List<String> listGroups(List<Feature> features, Scope scope) {
        return features.stream()
                .filter(feature -> feature.scope() == scope)
                .map(Feature::group)
                .distinct()
                .toList();
    }
}
