package io.trimfan.leaf.table;

import io.trimfan.core.catalog.Signature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Where a version's candidate features come from: at most two tables, since each costs a cache miss per row. So a canary loads only
 * the features that it adds, and a version that has drifted far from the existing tables gets its own.
 *
 * @param missingFeatures the features of a new table, which precedes the others. There may be none.
 * @param tables the existing tables to read. A feature comes from the first that has a column for it.
 */
record TablePlan<T extends TablePlan.Columns>(Signature missingFeatures, List<T> tables) {
    /** A frame transposes the unread columns of a table too. */
    private static final double MIN_READ_FRACTION = 2.0 / 3;

    /** What the plan needs to know of a table. */
    interface Columns {
        /** Returns the features that have a column. */
        Signature getFeatures();

        /** Returns those of the features that the stream still keeps current. */
        Signature getStreamedFeatures();
    }

    static <T extends Columns> TablePlan<T> planTables(Signature features, List<T> existing) {
        T base = existing.stream()
                .filter(table -> isWorthReading(table, features))
                .max(Comparator.comparingLong(table -> countReadFeatures(table, features)))
                .orElse(null);
        if (base == null) {
            return new TablePlan<>(features, List.of());
        }
        Signature missing = Signature.of(features.getFeatures().stream()
                .filter(feature -> !feature.equals(base.getStreamedFeatures().findFeature(feature.name())))
                .toList());
        List<T> tables = new ArrayList<>();
        if (!missing.getFeatures().isEmpty()) {
            existing.stream()
                    .filter(table -> table.getStreamedFeatures().containsAll(missing)
                            && isWorthReading(table, missing)
                            && !hasStaleColumn(table, features))
                    .findFirst()
                    .ifPresent(tables::add);
        }
        Signature newFeatures = tables.isEmpty() ? missing : Signature.of(List.of());
        tables.add(base);
        return new TablePlan<>(newFeatures, tables);
    }

    private static boolean isWorthReading(Columns table, Signature features) {
        return countReadFeatures(table, features)
                >= MIN_READ_FRACTION * table.getFeatures().getFeatures().size();
    }

    private static long countReadFeatures(Columns table, Signature features) {
        return table.getStreamedFeatures().getFeatures().stream()
                .filter(feature -> feature.equals(features.findFeature(feature.name())))
                .count();
    }

    /** Whether {@code table} would hide a later table's current column behind one that is no longer streamed. */
    private static boolean hasStaleColumn(Columns table, Signature features) {
        return table.getFeatures().listNamesNotIn(table.getStreamedFeatures()).stream()
                .anyMatch(name -> features.indexOf(name) >= 0);
    }
}
