package io.trimfan.core.change;

import static io.trimfan.core.change.EntityMetadata.NO_TIME;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityMetadata.GroupTimes;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An entity's updates that wait for an older write to create their groups. No read sees them, and each is dropped
 * {@link ChangeRule#RETENTION} after its event. Mutable.
 *
 * <p>Processes with rule version 1 may share a SQLite or Valkey store. So each update is stored as a reserved record of
 * {@link EntityMetadata}, which they keep, expire and delete like a group's times. The record's write time is the event
 * time, and its features' names are the Base64 text of the update in numbered chunks.
 */
final class HeldUpdates {
    private static final String RECORD_PREFIX = EntityMetadata.RESERVED_PREFIX + "u";
    private static final int CHUNK_LENGTH = 60_000;

    /** Has the ID of the nullable form of the layout, because the awaited write may omit retired features. */
    private record FeatureKey(String groupName, long layoutId, int featureIndex) {
        static FeatureKey of(FeatureAssignment assignment) {
            GroupLayout layout = assignment.layout().getNullableForm();
            return new FeatureKey(layout.getGroup().name(), layout.getId(), assignment.featureIndex());
        }
    }

    /**
     * The assignments stay encoded, because a store that has imported the entity may lack their layouts.
     *
     * @param missingGroups the groups that no known write has created before {@code eventMillis}
     */
    private record Update(long eventMillis, Set<String> missingGroups, Map<FeatureKey, byte[]> assignments) {}

    /** An update whose groups all exist. */
    record ReleasedUpdate(long eventMillis, List<FeatureAssignment> assignments) {}

    /** In order of arrival, which decides between equal event times. */
    private final List<Update> updates = new ArrayList<>();

    /** Moves the updates out of {@code metadata}. Throws {@code DATA_LOSS} if one is malformed. */
    static HeldUpdates extractFrom(EntityMetadata metadata) {
        HeldUpdates held = new HeldUpdates();
        try {
            metadata.timesByGroup.forEach((name, times) -> {
                // Rule version 1 empties a record when it expires.
                if (name.startsWith(RECORD_PREFIX) && !times.updateMillisByFeature.isEmpty()) {
                    held.updates.add(decodeUpdate(times));
                }
            });
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new TrimfanException(Code.DATA_LOSS, e, "stored metadata has a malformed update");
        }
        metadata.timesByGroup.keySet().removeIf(name -> name.startsWith(RECORD_PREFIX));
        return held;
    }

    /** Adds the updates that have not expired by {@code timeMillis} to {@code metadata}. */
    void writeTo(EntityMetadata metadata, long timeMillis) {
        int recordCount = 0;
        for (Update update : updates) {
            long expiryMillis = update.eventMillis + ChangeRule.RETENTION.toMillis();
            if (expiryMillis > timeMillis && !update.assignments.isEmpty()) {
                GroupTimes times = metadata.getTimes(RECORD_PREFIX + formatIndex(recordCount++));
                times.writeMillis = update.eventMillis;
                times.expiryMillis = expiryMillis;
                for (String chunk : Splitter.fixedLength(CHUNK_LENGTH)
                        .split(Base64.getEncoder().encodeToString(encodeUpdate(update)))) {
                    int index = times.updateMillisByFeature.size();
                    times.updateMillisByFeature.put(formatIndex(index) + chunk, update.eventMillis);
                }
            }
        }
    }

    /** Returns an upper bound on the bytes that an entity gains if all timed updates of {@code row} become held. */
    static long computeMaxGrowthBytes(Row row, EntityMetadata metadata) {
        long growthBytes = 0;
        for (PackedGroup group : row.copyGroups()) {
            String groupName = group.layout().getGroup().name();
            Set<String> updatedNames =
                    metadata.getTimes(groupName).updateMillisByFeature.keySet();
            if (updatedNames.isEmpty()) {
                continue;
            }
            for (FeatureValue value :
                    Maps.filterKeys(group.toValues(), updatedNames::contains).values()) {
                long valueBytes = value.isNull()
                        ? 0
                        : (long) value.getLength() * value.getType().getByteWidth();
                // Base64 adds a third, and chunk headers under 0.1%. A record has headers and the group's name twice.
                growthBytes += valueBytes / 3 + valueBytes / 1000 + 128 + 3L * Utf8.encodedLength(groupName);
            }
        }
        return growthBytes;
    }

    /** Returns text of a fixed length that sorts like {@code index}. */
    private static String formatIndex(int index) {
        return HexFormat.of().toHexDigits(index);
    }

    /** Keeps only the newest value of a feature, unless an older one may be released without it. */
    void addUpdate(long eventMillis, List<FeatureAssignment> assignments, Set<String> missingGroups) {
        Update added = new Update(eventMillis, new TreeSet<>(missingGroups), new LinkedHashMap<>());
        for (FeatureAssignment assignment : assignments) {
            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            new FeatureAssignment(assignment.layout().getNullableForm(), assignment.featureIndex(), assignment.value())
                    .writeTo(output);
            added.assignments.put(FeatureKey.of(assignment), output.toByteArray());
        }
        for (Update update : updates) {
            Update older = update.eventMillis <= eventMillis ? update : added;
            Update newer = update.eventMillis <= eventMillis ? added : update;
            if (older.missingGroups.containsAll(newer.missingGroups)) {
                older.assignments.keySet().removeAll(newer.assignments.keySet());
            }
        }
        updates.add(added);
    }

    /** A write replaces the group's values from earlier events, and creates the group for later ones. */
    void recordWrite(String groupName, long eventMillis) {
        for (Update update : updates) {
            if (isSupersededAt(update, eventMillis)) {
                update.assignments.keySet().removeIf(key -> key.groupName.equals(groupName));
            } else {
                update.missingGroups.remove(groupName);
            }
        }
    }

    /** Returns the time of the newest update of each of {@code layout}'s features, among those up to {@code maxEventMillis}. */
    Map<String, Long> findEventMillisByFeature(GroupLayout layout, long maxEventMillis) {
        Map<String, Long> millisByFeature = new HashMap<>();
        for (Update update : updates) {
            for (FeatureKey key : update.assignments.keySet()) {
                if (update.eventMillis <= maxEventMillis
                        && key.layoutId == layout.getNullableForm().getId()) {
                    millisByFeature.merge(
                            layout.getFeatures().get(key.featureIndex).name(), update.eventMillis, Math::max);
                }
            }
        }
        return millisByFeature;
    }

    /** Drops the earlier values of a feature that another update has set. */
    void recordAssignment(FeatureAssignment assignment, long eventMillis) {
        for (Update update : updates) {
            if (isSupersededAt(update, eventMillis)) {
                update.assignments.remove(FeatureKey.of(assignment));
            }
        }
    }

    void recordDeletion(long eventMillis) {
        updates.removeIf(update -> isSupersededAt(update, eventMillis));
    }

    void recordGroupRemoval(String groupName) {
        for (Update update : updates) {
            if (update.assignments.keySet().stream().anyMatch(key -> key.groupName.equals(groupName))) {
                update.missingGroups.add(groupName);
            }
        }
    }

    private static boolean isSupersededAt(Update update, long eventMillis) {
        return eventMillis == NO_TIME || update.eventMillis <= eventMillis;
    }

    /** Removes and returns, oldest first, the updates that can apply to a row with the layouts of {@code layoutResolver}. */
    List<ReleasedUpdate> releaseUpdates(LongFunction<@Nullable GroupLayout> layoutResolver) {
        if (updates.isEmpty()) {
            return List.of();
        }
        List<Update> released = updates.stream()
                .filter(update -> update.missingGroups.isEmpty()
                        && update.assignments.keySet().stream()
                                .allMatch(key -> layoutResolver.apply(key.layoutId) != null))
                .sorted(Comparator.comparingLong(Update::eventMillis))
                .toList();
        updates.removeAll(released);
        return released.stream()
                .map(update -> new ReleasedUpdate(
                        update.eventMillis,
                        update.assignments.values().stream()
                                .map(bytes -> FeatureAssignment.readFrom(ByteBuffer.wrap(bytes), layoutResolver))
                                .toList()))
                .toList();
    }

    /** Returns a mutable set of the groups that the updates assign to. */
    Set<String> collectGroupNames() {
        return updates.stream()
                .flatMap(update -> update.assignments.keySet().stream())
                .map(FeatureKey::groupName)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    long getLatestEventMillis() {
        return updates.stream().mapToLong(Update::eventMillis).reduce(NO_TIME, Math::max);
    }

    /*
     * Big-endian: an int32 count of missing groups and their names. Then assignments to the end, each the name of its
     * group, an int32 size and the FeatureAssignment.
     */
    private static byte[] encodeUpdate(Update update) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(update.missingGroups.size());
        update.missingGroups.forEach(groupName -> EntityMetadata.writeName(output, groupName));
        update.assignments.forEach((key, bytes) -> {
            EntityMetadata.writeName(output, key.groupName);
            output.writeInt(bytes.length);
            output.write(bytes);
        });
        return output.toByteArray();
    }

    private static Update decodeUpdate(GroupTimes times) {
        ByteBuffer input = ByteBuffer.wrap(Base64.getDecoder()
                .decode(times.updateMillisByFeature.keySet().stream()
                        .map(chunk -> chunk.substring(formatIndex(0).length()))
                        .collect(Collectors.joining())));
        Update update = new Update(times.writeMillis, new TreeSet<>(), new LinkedHashMap<>());
        for (int count = input.getInt(); count > 0; count--) {
            update.missingGroups.add(EntityMetadata.readName(input));
        }
        while (input.hasRemaining()) {
            String groupName = EntityMetadata.readName(input);
            byte[] bytes = new byte[RowTransition.readCount(input)];
            input.get(bytes);
            ByteBuffer assignment = ByteBuffer.wrap(bytes);
            update.assignments.put(new FeatureKey(groupName, assignment.getLong(), assignment.getInt()), bytes);
        }
        return update;
    }
}
