package io.trimfan.ingest;

import static io.trimfan.ingest.LoadSchema.ID_SLOT;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.TtlSource;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.EntityDeletion;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.EntityWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives each feature slot a writer, and turns what the writers hold into one event per row. Not thread-safe. */
sealed interface EventBuilder {
    static EventBuilder of(LoadSchema schema) {
        return switch (schema.getEventOptions().operation()) {
            case WRITE -> new Writes(schema);
            case UPDATE -> new Updates(schema);
            case DELETE -> new Deletions();
        };
    }

    /** Where a slot's value goes. */
    record Target(GroupWriter writer, int featureIndex) {}

    /** Returns the target of a feature that the current row names. */
    Target claimTarget(int slot);

    /** Ends the current row. */
    EntityEvent finishEvent(long id, long eventTimeMillis);

    /** Discards the current row. */
    void discardRow();

    /** Has one writer per group. */
    final class Writes implements EventBuilder {
        private final Map<String, Long> ttlSecondsByGroup;
        private final TtlSource ttlSource;
        private final List<GroupWriter> writers = new ArrayList<>();
        private final Target[] targetBySlot;

        Writes(LoadSchema schema) {
            ttlSecondsByGroup = schema.getTtlSecondsByGroup();
            ttlSource = schema.getEventOptions().ttlSeconds() == null ? TtlSource.CATALOG : TtlSource.REQUEST;
            targetBySlot = new Target[schema.getSlotNames().size()];
            int slot = ID_SLOT + 1;
            for (GroupLayout layout : schema.getLayouts()) {
                writers.add(new GroupWriter(layout, schema.getRetiredNames()));
                for (int index = 0; index < layout.getFeatures().size(); index++) {
                    targetBySlot[slot++] = new Target(writers.getLast(), index);
                }
            }
        }

        @Override
        public Target claimTarget(int slot) {
            return targetBySlot[slot];
        }

        @Override
        public EntityEvent finishEvent(long id, long eventTimeMillis) {
            List<PackedGroup> groups = new ArrayList<>(writers.size());
            for (GroupWriter writer : writers) {
                groups.add(writer.finish());
            }
            return new EntityWrite(id, groups, eventTimeMillis, ttlSecondsByGroup, ttlSource);
        }

        @Override
        public void discardRow() {
            writers.forEach(GroupWriter::reset);
        }
    }

    /** Has one writer per feature, so that an update converts values exactly as a write does. */
    final class Updates implements EventBuilder {
        private final LoadSchema schema;
        private final Map<Integer, Target> targetBySlot = new HashMap<>();
        private final Map<Integer, GroupWriter> claimedWriters = new HashMap<>();

        Updates(LoadSchema schema) {
            this.schema = schema;
        }

        @Override
        public Target claimTarget(int slot) {
            Target target = targetBySlot.computeIfAbsent(slot, _ -> {
                Feature feature = schema.getFeature(slot);
                return new Target(
                        new GroupWriter(
                                GroupLayout.of(new FeatureGroup(feature.scope(), feature.group(), List.of(feature)))),
                        0);
            });
            claimedWriters.put(slot, target.writer());
            return target;
        }

        @Override
        public EntityEvent finishEvent(long id, long eventTimeMillis) {
            Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup = new HashMap<>();
            claimedWriters.forEach((slot, writer) -> valuesByGroup
                    .computeIfAbsent(schema.getLayout(slot), _ -> new HashMap<>())
                    .putAll(writer.finish().toValues()));
            claimedWriters.clear();
            return new EntityUpdate(id, valuesByGroup, eventTimeMillis);
        }

        @Override
        public void discardRow() {
            claimedWriters.values().forEach(GroupWriter::reset);
            claimedWriters.clear();
        }
    }

    /** Its schema has no feature slots. */
    final class Deletions implements EventBuilder {
        @Override
        public Target claimTarget(int slot) {
            throw new IllegalArgumentException("a deletion has no feature slot=" + slot);
        }

        @Override
        public EntityEvent finishEvent(long id, long eventTimeMillis) {
            return new EntityDeletion(id, eventTimeMillis);
        }

        @Override
        public void discardRow() {}
    }
}
