package io.trimfan.core.snapshot;

import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Numbers a set of inline features. A caller sends the same set with each request, so plans are made once per instance. */
final class InlineSchema {
    private final Feature[] features;
    private final Map<Feature, Integer> indexByFeature = new HashMap<>();
    private final Set<Scope> scopes = EnumSet.noneOf(Scope.class);

    InlineSchema(InlineFeatures inline) {
        features = inline.getColumns().stream().map(Column::getFeature).toArray(Feature[]::new);
        for (int index = 0; index < features.length; index++) {
            indexByFeature.put(features[index], index);
            scopes.add(features[index].scope());
        }
    }

    boolean hasScope(Scope scope) {
        return scopes.contains(scope);
    }

    /** Returns the index of the feature with an equal definition, or -1. */
    int indexOf(Feature feature) {
        return indexByFeature.getOrDefault(feature, -1);
    }

    /** Returns the columns by index, or null unless {@code inline} has exactly these features. */
    Column @Nullable [] bindColumns(InlineFeatures inline) {
        if (inline.getColumns().size() != features.length) {
            return null;
        }
        Column[] columns = new Column[features.length];
        for (int index = 0; index < features.length; index++) {
            Column column = inline.findColumn(features[index]);
            if (column == null) {
                return null;
            }
            columns[index] = column;
        }
        return columns;
    }
}
