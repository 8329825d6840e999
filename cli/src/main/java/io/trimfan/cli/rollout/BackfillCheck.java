package io.trimfan.cli.rollout;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses a version that would leave entities unscored because a stored group has not been written for them.
 *
 * @param stable the signature that is serving now: empty for a first deployment
 */
record BackfillCheck(Catalog catalog, Signature stable, Signature proposed) {
    /** Below 100%, because pipelines write a new entity's groups at different times. */
    private static final int MIN_COVERAGE_PERCENT = 99;

    /** Returns the stored groups that only the proposed version reads and that have no cold-start row. */
    List<FeatureGroup> listNewGroups() {
        List<FeatureGroup> groups = new ArrayList<>(listStoredGroups(proposed));
        groups.removeAll(listStoredGroups(stable));
        return groups;
    }

    /** Returns warnings, or throws. */
    List<String> checkCoverage(StoreSample sample) {
        List<String> warnings = new ArrayList<>();
        for (FeatureGroup group : listNewGroups()) {
            // A first deployment may precede the first load, or be meant for inline values, and can make nothing worse.
            if (sample.getRows(group.scope()).isEmpty() && stable.getFeatures().isEmpty()) {
                warnings.add("the feature store has no %s rows; load group '%s', or supply its features inline"
                        .formatted(group.scope(), group.name()));
                continue;
            }
            List<Row> rows = selectScorableRows(sample, group.scope());
            long coveredCount =
                    rows.stream().filter(row -> row.hasGroup(group.name())).count();
            if (coveredCount == 0 || 100.0 * coveredCount / rows.size() < MIN_COVERAGE_PERCENT) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "%s group '%s' is not backfilled: %d of %d sampled rows have it, expected %d%%."
                                + " Load it, declare a cold-start row for it, or pass --force",
                        group.scope(),
                        group.name(),
                        coveredCount,
                        rows.size(),
                        MIN_COVERAGE_PERCENT);
            }
        }
        return warnings;
    }

    /** Omits the rows that the stable version cannot score either, unless that leaves none. */
    private List<Row> selectScorableRows(StoreSample sample, Scope scope) {
        List<String> stableGroups = listStoredGroups(stable).stream()
                .filter(group -> group.scope() == scope)
                .map(FeatureGroup::name)
                .toList();
        List<Row> rows = sample.getRows(scope).stream()
                .filter(row -> stableGroups.stream().allMatch(row::hasGroup))
                .toList();
        return rows.isEmpty() ? sample.getRows(scope) : rows;
    }

    private List<FeatureGroup> listStoredGroups(Signature signature) {
        return catalog.getGroups().stream()
                .filter(group -> group.scope().isStored() && !catalog.hasColdStartRow(group))
                .filter(group -> group.features().stream().anyMatch(feature -> signature.indexOf(feature.name()) >= 0))
                .toList();
    }
}
