package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.FeatureAssignment;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.backend.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * New values for some features of one entity, by name. Without an event time, it is skipped unless the entity has all of their
 * groups. With one, each group's part applies by itself, and that of a missing group waits for an older write.
 */
public record EntityUpdate(long id, Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup, long eventTimeMillis)
        implements EntityEvent {
    private static final int VALUE_HEADER_BYTES = 16;

    public EntityUpdate {
        EntityWrite.checkSize(id, countBytes(valuesByGroup));
    }

    @Override
    public long getByteCount() {
        return countBytes(valuesByGroup);
    }

    @Override
    public RowChange toRowChange(Scope scope, long revision) {
        List<FeatureAssignment> assignments = new ArrayList<>();
        valuesByGroup.forEach((layout, values) -> values.forEach((name, value) -> {
            int featureIndex = layout.indexOf(name);
            if (featureIndex < 0) {
                throw invalidArgument(
                        "group '%s' has no feature '%s'", layout.getGroup().name(), name);
            }
            assignments.add(new FeatureAssignment(layout, featureIndex, value));
        }));
        return new RowChange(
                EntityChange.ofUpdate(scope, id, revision, assignments, eventTimeMillis),
                List.copyOf(valuesByGroup.keySet()));
    }

    private static long countBytes(Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup) {
        return valuesByGroup.values().stream()
                .flatMap(values -> values.values().stream())
                .mapToLong(value -> VALUE_HEADER_BYTES
                        + (value.isNull()
                                ? 0
                                : (long) value.getLength() * value.getType().getByteWidth()))
                .sum();
    }
}
