package io.trimfan.core.snapshot;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.value.FeatureValue;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values that a caller sent, of any scope. Each replaces the stored feature for every candidate. Immutable. */
public final class InlineFeatures {
    public static final InlineFeatures NONE = new Builder(0).build();

    private final int candidateCount;
    private final Map<String, Column> columnByName;
    private final Set<Scope> scopes = EnumSet.noneOf(Scope.class);

    private InlineFeatures(Builder builder) {
        candidateCount = builder.candidateCount;
        columnByName = new HashMap<>(builder.columnByName);
        columnByName.values().forEach(column -> scopes.add(column.getFeature().scope()));
    }

    /** Returns the values of the feature with an equal definition, or null. */
    public @Nullable Column findColumn(Feature feature) {
        Column column = columnByName.get(feature.name());
        return column != null && column.getFeature().equals(feature) ? column : null;
    }

    public Collection<Column> getColumns() {
        return Collections.unmodifiableCollection(columnByName.values());
    }

    public boolean hasScope(Scope scope) {
        return scopes.contains(scope);
    }

    boolean matchesCandidateCount(int count) {
        return count == candidateCount || !(hasScope(Scope.CANDIDATE) || hasScope(Scope.PAIR));
    }

    /** Collects one row for a user or context feature, and one row per candidate for any other. */
    public static final class Builder {
        private final int candidateCount;
        private final Map<String, Column> columnByName = new HashMap<>();

        public Builder(int candidateCount) {
            this.candidateCount = candidateCount;
        }

        /** Returns the number of rows that a column of {@code feature} must have. */
        public int getRowCount(Feature feature) {
            return feature.scope().isPerCandidate() ? candidateCount : 1;
        }

        public Builder addColumn(Column column) {
            Feature feature = column.getFeature();
            if (column.getRowCount() != getRowCount(feature)) {
                throw invalidArgument(
                        "%s feature '%s' has %d values, expected %d",
                        feature.scope(), feature.name(), column.getRowCount(), getRowCount(feature));
            }
            if (columnByName.putIfAbsent(feature.name(), column) != null) {
                throw invalidArgument("feature '%s' is given twice", feature.name());
            }
            return this;
        }

        public Builder addValues(Feature feature, List<FeatureValue> values) {
            return addColumn(Column.of(feature, values));
        }

        public InlineFeatures build() {
            return new InlineFeatures(this);
        }
    }
}
