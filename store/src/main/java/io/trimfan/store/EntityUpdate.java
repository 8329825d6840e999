package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.Maps;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.FeatureAssignment;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.backend.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * New values for some features of one entity, by name. Without an event time, it is skipped unless the entity has all of their
 * groups. With one, each group's part applies by itself, and that of a missing group waits for an older write.
 *
 * @param renewal null for an update that keeps the expiry of its groups
 */
public record EntityUpdate(
        long id,
        Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup,
        long eventTimeMillis,
        @Nullable Renewal renewal)
        implements EntityEvent {
    private static final int VALUE_HEADER_BYTES = 16;

    /**
     * Sets the expiry of each group that an update names.
     *
     * @param ttlSecondsByGroup how long after the event time, or else the commit, each group expires. With 0 or no entry it never does.
     * @param coldStartGroups the values with which the missing groups are created: none, or some for each group of the update
     */
    public record Renewal(Map<String, Long> ttlSecondsByGroup, List<PackedGroup> coldStartGroups) {}

    public EntityUpdate {
        EntityWrite.checkSize(id, countBytes(valuesByGroup, renewal));
        if (renewal != null) {
            EntityWrite.checkTtls(id, renewal.ttlSecondsByGroup);
        }
    }

    public EntityUpdate(long id, Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup, long eventTimeMillis) {
        this(id, valuesByGroup, eventTimeMillis, null);
    }

    @Override
    public long getByteCount() {
        return countBytes(valuesByGroup, renewal);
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
        List<GroupLayout> layouts = List.copyOf(valuesByGroup.keySet());
        if (renewal == null) {
            return new RowChange(EntityChange.ofUpdate(scope, id, revision, assignments, eventTimeMillis), layouts);
        }
        Map<GroupLayout, Long> ttlMillisByLayout = Maps.toMap(
                layouts,
                layout -> TimeUnit.SECONDS.toMillis(
                        renewal.ttlSecondsByGroup.getOrDefault(layout.getGroup().name(), 0L)));
        byte[] coldStartRow =
                renewal.coldStartGroups.isEmpty() ? new byte[0] : RowFormat.encode(revision, renewal.coldStartGroups);
        return new RowChange(
                EntityChange.ofUpdateWithTtl(
                        scope, id, revision, assignments, eventTimeMillis, ttlMillisByLayout, coldStartRow),
                layouts);
    }

    private static long countBytes(
            Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup, @Nullable Renewal renewal) {
        return (renewal == null ? 0 : EntityWrite.countBytes(renewal.coldStartGroups))
                + valuesByGroup.values().stream()
                        .flatMap(values -> values.values().stream())
                        .mapToLong(value -> VALUE_HEADER_BYTES
                                + (value.isNull()
                                        ? 0
                                        : (long) value.getLength()
                                                * value.getType().getByteWidth()))
                        .sum();
    }
}
