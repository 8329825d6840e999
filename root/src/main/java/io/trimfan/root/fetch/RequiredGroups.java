package io.trimfan.root.fetch;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import java.util.List;

/**
 * The stored groups that the leaves' signatures read.
 *
 * @param extendedNanos when a group was last added; a row fetched earlier may predate that group's backfill
 */
public record RequiredGroups(List<String> userGroups, List<String> candidateGroups, long extendedNanos) {
    /** Returns the groups of {@code signatures}, as the successor of this value. */
    public RequiredGroups replaceSignatures(List<Signature> signatures, long nowNanos) {
        return new RequiredGroups(
                listGroups(signatures, Scope.USER),
                listGroups(signatures, Scope.CANDIDATE),
                signatures.stream().allMatch(this::coversSignature) ? extendedNanos : nowNanos);
    }

    public boolean coversSignature(Signature signature) {
        return userGroups.containsAll(signature.getGroupNames(Scope.USER))
                && candidateGroups.containsAll(signature.getGroupNames(Scope.CANDIDATE));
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

    private static List<String> listGroups(List<Signature> signatures, Scope scope) {
        return signatures.stream()
                .flatMap(signature -> signature.getGroupNames(scope).stream())
                .distinct()
                .toList();
    }
}
