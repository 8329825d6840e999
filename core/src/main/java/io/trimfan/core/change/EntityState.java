package io.trimfan.core.change;

import static io.trimfan.core.change.EntityMetadata.NO_TIME;

import com.google.common.collect.Maps;
import io.trimfan.core.change.EntityMetadata.GroupTimes;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entity, decoded for a change that commits at {@code commitMillis}. It orders events, so that their order of arrival
 * and their redelivery do not matter. See journal/stream-safe-writes.md.
 */
final class EntityState {
    private final Map<String, PackedGroup> groupsByName = new LinkedHashMap<>();
    private final EntityMetadata metadata;
    private final long commitMillis;
    private long revision;

    /** Leaves out the groups that have expired. */
    EntityState(@Nullable Row row, EntityMetadata metadata, long commitMillis) {
        this.metadata = metadata;
        this.commitMillis = commitMillis;
        if (row != null) {
            revision = row.getRevision();
            row.copyGroups().forEach(group -> groupsByName.put(getName(group.layout()), group));
        }
        metadata.timesByGroup.forEach((groupName, times) -> {
            if (times.expiryMillis <= commitMillis) {
                removeGroup(groupName);
                times.expiryMillis = StoredEntity.NEVER;
                times.updateMillisByFeature.clear();
                if (times.writeMillis != NO_TIME) {
                    // A tie applies, so a redelivery of the expired write would bring the group back.
                    times.writeMillis++;
                }
            }
        });
    }

    ChangeOutcome applyWrite(Row row, long eventMillis, long[] ttlMillis) {
        boolean existed = !groupsByName.isEmpty();
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeOutcome.DELETED;
        }
        if (!existed && isBefore(eventMillis, commitMillis - ChangeRule.RETENTION.toMillis())) {
            return ChangeOutcome.EVENT_TOO_OLD;
        }
        List<PackedGroup> groups = row.copyGroups();
        int writtenCount = 0;
        boolean keptUpdates = false;
        for (int index = 0; index < groups.size(); index++) {
            PackedGroup group = groups.get(index);
            GroupTimes times = metadata.getTimes(getName(group.layout()));
            if (isBefore(eventMillis, times.writeMillis)) {
                continue;
            }
            PackedGroup previous = groupsByName.put(getName(group.layout()), group);
            times.expiryMillis = ttlMillis[index] == 0 ? StoredEntity.NEVER : commitMillis + ttlMillis[index];
            writtenCount++;
            if (eventMillis != NO_TIME) {
                times.writeMillis = eventMillis;
                keptUpdates |= keepNewerUpdates(previous, group.layout(), times);
            }
        }
        if (writtenCount == 0) {
            return ChangeOutcome.STALE_EVENT;
        }
        revision = row.getRevision();
        return selectOutcome(existed, keptUpdates || writtenCount < groups.size());
    }

    /** Restores the features of {@code previous} that were updated after the group's write, and returns whether there are any. */
    private boolean keepNewerUpdates(@Nullable PackedGroup previous, GroupLayout layout, GroupTimes times) {
        times.updateMillisByFeature.values().removeIf(updateMillis -> updateMillis <= times.writeMillis);
        if (previous == null || !previous.layout().equals(layout) || times.updateMillisByFeature.isEmpty()) {
            times.updateMillisByFeature.clear();
            return false;
        }
        replaceValues(layout, Maps.filterKeys(previous.toValues(), times.updateMillisByFeature::containsKey));
        return true;
    }

    ChangeOutcome applyUpdate(long newRevision, List<FeatureAssignment> assignments, long eventMillis) {
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeOutcome.DELETED;
        }
        if (assignments.isEmpty()
                || !assignments.stream().map(FeatureAssignment::layout).allMatch(this::hasGroup)) {
            return ChangeOutcome.NOTHING_TO_UPDATE;
        }
        Map<GroupLayout, Map<String, FeatureValue>> valuesByLayout = new HashMap<>();
        boolean partial = false;
        for (FeatureAssignment assignment : assignments) {
            GroupTimes times = metadata.getTimes(getName(assignment.layout()));
            String featureName = assignment.getFeatureName();
            if (isBefore(eventMillis, times.getEventMillis(featureName))) {
                partial = true;
                continue;
            }
            valuesByLayout
                    .computeIfAbsent(assignment.layout(), _ -> new HashMap<>())
                    .put(featureName, assignment.value());
            if (eventMillis > times.writeMillis) {
                times.updateMillisByFeature.put(featureName, eventMillis);
            }
        }
        if (valuesByLayout.isEmpty()) {
            return ChangeOutcome.STALE_EVENT;
        }
        valuesByLayout.forEach(this::replaceValues);
        revision = newRevision;
        return selectOutcome(true, partial);
    }

    /** A later update does not save a group: in the order of events, it had nothing to update. */
    ChangeOutcome applyDeletion(long eventMillis) {
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeOutcome.STALE_EVENT;
        }
        metadata.deletionMillis =
                Math.max(metadata.deletionMillis, eventMillis == NO_TIME ? commitMillis : eventMillis);
        metadata.timesByGroup.values().removeIf(times -> !isBefore(eventMillis, times.writeMillis));
        List<String> groupNames = List.copyOf(groupsByName.keySet());
        groupNames.stream()
                .filter(name -> !metadata.timesByGroup.containsKey(name))
                .forEach(this::removeGroup);
        return !groupNames.isEmpty() && groupsByName.size() == groupNames.size()
                ? ChangeOutcome.STALE_EVENT
                : selectOutcome(!groupNames.isEmpty(), !groupsByName.isEmpty());
    }

    StoredEntity encode() {
        if (!groupsByName.isEmpty()) {
            return new StoredEntity(RowFormat.encode(revision, List.copyOf(groupsByName.values())), metadata.encode());
        }
        return metadata.getExpiryMillis(false) <= commitMillis
                ? StoredEntity.ABSENT
                : new StoredEntity(StoredEntity.ABSENT.row(), metadata.encode());
    }

    private void replaceValues(GroupLayout layout, Map<String, FeatureValue> newValues) {
        groupsByName.computeIfPresent(getName(layout), (_, group) -> {
            Map<String, FeatureValue> values = new HashMap<>(group.toValues());
            values.putAll(newValues);
            return PackedGroup.of(layout, values);
        });
    }

    /**
     * The rest of the row needs a new revision, on which all replicas and copies agree whenever they remove the group. A
     * layout ID is a hash, so the result is as random as the old revision.
     */
    private void removeGroup(String groupName) {
        PackedGroup removed = groupsByName.remove(groupName);
        if (removed != null) {
            revision = (revision ^ removed.layout().getId()) & Long.MAX_VALUE;
        }
    }

    private boolean hasGroup(GroupLayout layout) {
        PackedGroup group = groupsByName.get(getName(layout));
        return group != null && group.layout().equals(layout);
    }

    private static boolean isBefore(long eventMillis, long storedMillis) {
        return eventMillis != NO_TIME && eventMillis < storedMillis;
    }

    private static ChangeOutcome selectOutcome(boolean existed, boolean partial) {
        return partial ? ChangeOutcome.APPLIED_IN_PART : ChangeOutcome.ofApplied(existed);
    }

    private static String getName(GroupLayout layout) {
        return layout.getGroup().name();
    }
}
