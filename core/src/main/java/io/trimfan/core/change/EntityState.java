package io.trimfan.core.change;

import static io.trimfan.core.change.EntityMetadata.NO_TIME;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.EntityMetadata.GroupTimes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.GroupReader;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One entity, decoded for a change that commits at {@code commitMillis}. It orders events, so that their order of arrival
 * and their redelivery do not matter. See journal/stream-safe-writes.md.
 */
final class EntityState {
    private final Map<String, PackedGroup> groupsByName = new LinkedHashMap<>();
    private final EntityMetadata metadata;
    private final HeldUpdates heldUpdates;
    private final ExpiredWrites expiredWrites;
    private final long commitMillis;
    private final boolean isVersion1;
    private final boolean keepsRealWriteTimes;
    private final boolean splitsUpdates;
    private final boolean tracksLifetimes;

    /** The groups for which this change's own TTL had ended before they were created. */
    private final Set<String> outlivedGroupNames = new HashSet<>();

    private long revision;

    /** Leaves out the groups that have expired. Throws {@code DATA_LOSS} if {@code metadata} has a malformed update. */
    EntityState(@Nullable Row row, EntityMetadata metadata, long commitMillis, int ruleVersion) {
        this.metadata = metadata;
        this.commitMillis = commitMillis;
        isVersion1 = ruleVersion == 1;
        heldUpdates = isVersion1 ? new HeldUpdates() : HeldUpdates.extractFrom(metadata);
        keepsRealWriteTimes = ruleVersion >= 3;
        splitsUpdates = ruleVersion >= 4;
        tracksLifetimes = ruleVersion >= 5;
        expiredWrites = keepsRealWriteTimes ? ExpiredWrites.extractFrom(metadata) : new ExpiredWrites();
        if (row != null) {
            revision = row.getRevision();
            row.copyGroups().forEach(group -> groupsByName.put(getName(group.layout()), group));
        }
        // In this order, the result is the same whether one change removes the groups or several do.
        List<Map.Entry<String, GroupTimes>> expired = new ArrayList<>();
        metadata.timesByGroup.forEach((groupName, times) -> {
            if (times.expiryMillis <= commitMillis) {
                expired.add(Map.entry(groupName, times));
            }
        });
        expired.sort(Comparator.comparingLong(entry -> entry.getValue().expiryMillis));
        expired.forEach(entry -> expireGroup(entry.getKey(), entry.getValue()));
    }

    private void expireGroup(String groupName, GroupTimes times) {
        if (tracksLifetimes) {
            GroupLifetimes.recordExpiry(metadata, groupName, times.expiryMillis);
        }
        removeGroup(groupName, times, times.writeMillis);
        times.expiryMillis = StoredEntity.NEVER;
        times.updateMillisByFeature.clear();
        // A tie applies, so a redelivery of the expired write would bring the group back.
        if (keepsRealWriteTimes) {
            expiredWrites.addGroup(groupName);
        } else if (times.writeMillis != NO_TIME) {
            times.writeMillis++;
        }
    }

    /** @param ttlStartMillis the time from which {@code ttlMillis} count */
    ChangeOutcome applyWrite(Row row, long eventMillis, long ttlStartMillis, long[] ttlMillis, TtlSource ttlSource) {
        boolean existed = !groupsByName.isEmpty();
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeOutcome.DELETED;
        }
        if (!existed && isBefore(eventMillis, commitMillis - ChangeRule.RETENTION.toMillis())) {
            return ChangeOutcome.EVENT_TOO_OLD;
        }
        List<PackedGroup> groups = row.copyGroups();
        boolean changed = false;
        boolean partial = false;
        for (int index = 0; index < groups.size(); index++) {
            ChangeOutcome outcome =
                    writeGroup(groups.get(index), eventMillis, ttlStartMillis, ttlMillis[index], ttlSource);
            changed |= !outcome.isSkipped();
            partial |= outcome != ChangeOutcome.APPLIED_TO_EXISTING;
        }
        boolean released = applyHeldUpdates();
        if (!changed && !released) {
            return ChangeOutcome.STALE_EVENT;
        }
        revision = row.getRevision();
        return selectOutcome(existed, partial || released);
    }

    /** Returns {@code APPLIED_TO_EXISTING}, {@code APPLIED_IN_PART} or {@code STALE_EVENT}. */
    private ChangeOutcome writeGroup(
            PackedGroup group, long eventMillis, long ttlStartMillis, long ttlMillis, TtlSource ttlSource) {
        String groupName = getName(group.layout());
        heldUpdates.recordWrite(groupName, eventMillis);
        GroupTimes times = metadata.getTimes(groupName);
        long minEventMillis = getMinEventMillis(groupName);
        boolean replacesExpiredWrite = !isVersion1
                && minEventMillis == eventMillis + 1
                && WriteFingerprints.hasOtherWriteAt(metadata, group, eventMillis, ttlMillis, ttlSource);
        if (isBefore(eventMillis, minEventMillis) && !replacesExpiredWrite) {
            return ChangeOutcome.STALE_EVENT;
        }
        if (!GroupLifetimes.admitEvent(
                metadata, groupName, eventMillis, computeExpiryMillis(ttlStartMillis, ttlMillis), commitMillis)) {
            return ChangeOutcome.STALE_EVENT;
        }
        PackedGroup previous = groupsByName.put(groupName, group);
        long previousExpiryMillis = times.expiryMillis;
        times.expiryMillis = computeExpiryMillis(ttlStartMillis, ttlMillis);
        if (eventMillis == NO_TIME) {
            return ChangeOutcome.APPLIED_TO_EXISTING;
        }
        times.expiryMillis = ExpiryRenewals.recordWrite(metadata, groupName, eventMillis, times.expiryMillis);
        boolean isTie = (previous != null || keepsRealWriteTimes) && times.writeMillis == eventMillis;
        expiredWrites.removeGroup(groupName);
        GroupLifetimes.recordWrite(metadata, groupName);
        times.writeMillis = eventMillis;
        if (!isVersion1) {
            WriteFingerprints.recordWrite(metadata, group, eventMillis, ttlMillis, ttlSource, isTie);
        }
        if (!keepNewerUpdates(previous, group.layout(), times)) {
            return ChangeOutcome.APPLIED_TO_EXISTING;
        }
        boolean changesNothing = times.expiryMillis == previousExpiryMillis
                && times.updateMillisByFeature.size()
                        == group.layout().getFeatures().size();
        return changesNothing && !isVersion1 ? ChangeOutcome.STALE_EVENT : ChangeOutcome.APPLIED_IN_PART;
    }

    /** Returns the first event time that the group's last write has not replaced, and that has not expired. */
    private long getMinEventMillis(String groupName) {
        return Math.max(
                metadata.getTimes(groupName).writeMillis + (expiredWrites.hasGroup(groupName) ? 1 : 0),
                getMinLiveMillis(groupName));
    }

    private long getMinLiveMillis(String groupName) {
        long expiredMillis = GroupLifetimes.findExpiredEventMillis(metadata, groupName);
        return expiredMillis == NO_TIME ? NO_TIME : expiredMillis + 1;
    }

    private static long computeExpiryMillis(long ttlStartMillis, long ttlMillis) {
        return ttlMillis == 0 ? StoredEntity.NEVER : ttlStartMillis + ttlMillis;
    }

    /** Returns whether any value was set. */
    private boolean applyHeldUpdates() {
        boolean applied = false;
        for (HeldUpdates.ReleasedUpdate update : heldUpdates.releaseUpdates(this::findLayout)) {
            try {
                applied |= assignFeatures(update.assignments(), update.eventMillis()) > 0;
            } catch (TrimfanException e) {
                // In the order of events, the write succeeds and an oversized update is refused.
                if (e.getCode() != TrimfanException.Code.TOO_LARGE) {
                    throw e;
                }
            }
        }
        return applied;
    }

    /** Restores the features of {@code previous} that were updated after the group's write, and returns whether there are any. */
    private boolean keepNewerUpdates(@Nullable PackedGroup previous, GroupLayout layout, GroupTimes times) {
        times.updateMillisByFeature.values().removeIf(updateMillis -> updateMillis <= times.writeMillis);
        if (previous == null || !isSameGroup(previous.layout(), layout) || times.updateMillisByFeature.isEmpty()) {
            times.updateMillisByFeature.clear();
            return false;
        }
        groupsByName.put(
                getName(layout),
                replaceValues(
                        previous.layout(),
                        Maps.filterKeys(previous.toValues(), times.updateMillisByFeature::containsKey)));
        return true;
    }

    /**
     * With an event time, each group's part applies by itself. Whether all of the groups existed at that time cannot be told
     * from bounded state, so the result would depend on the order of arrival. See journal/bugs/k22-update-before-its-write.md.
     */
    ChangeResult applyUpdate(long newRevision, List<FeatureAssignment> assignments, long eventMillis) {
        if (!splitsUpdates || eventMillis == NO_TIME || assignments.size() <= 1) {
            return ChangeResult.of(applyAllOrNone(newRevision, assignments, eventMillis));
        }
        Map<Long, ChangeOutcome> outcomesByLayoutId = new LinkedHashMap<>();
        assignments.stream()
                .collect(Collectors.groupingBy(
                        assignment -> assignment.layout().getId(), LinkedHashMap::new, Collectors.toList()))
                .forEach((layoutId, part) ->
                        outcomesByLayoutId.put(layoutId, applyAllOrNone(newRevision, part, eventMillis)));
        return ChangeResult.ofParts(outcomesByLayoutId);
    }

    /**
     * Like {@link #applyUpdate}, but sets the expiry of the updated groups, and first creates the missing ones of {@code
     * coldStartGroups}. See journal/kafka-consumer.md.
     */
    ChangeResult applyUpdateWithTtl(
            long newRevision,
            List<FeatureAssignment> assignments,
            long eventMillis,
            Map<GroupLayout, Long> ttlMillisByLayout,
            List<PackedGroup> coldStartGroups) {
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeResult.of(ChangeOutcome.DELETED);
        }
        boolean existed = !groupsByName.isEmpty();
        long ttlStartMillis = eventMillis == NO_TIME ? commitMillis : eventMillis;
        List<PackedGroup> creatableGroups = mayCreateGroups(eventMillis) ? coldStartGroups : List.of();
        Map<GroupLayout, Long> expiryMillisByLayout = new LinkedHashMap<>();
        boolean changed = false;
        for (Map.Entry<GroupLayout, Long> ttl : ttlMillisByLayout.entrySet()) {
            String groupName = getName(ttl.getKey());
            if (isBefore(eventMillis, getMinEventMillis(groupName))) {
                continue;
            }
            long ownExpiryMillis = computeExpiryMillis(ttlStartMillis, ttl.getValue());
            if (!GroupLifetimes.admitEvent(metadata, groupName, eventMillis, ownExpiryMillis, commitMillis)) {
                outlivedGroupNames.add(groupName);
                continue;
            }
            long expiredMillis = Math.max(
                    ttl.getValue() == 0 ? 0 : Math.max(0, ttlStartMillis - ttl.getValue()),
                    ExpiryRenewals.findExpiredEventMillis(metadata, groupName, ttlStartMillis));
            long expiryMillis = eventMillis == NO_TIME
                    ? ownExpiryMillis
                    : ExpiryRenewals.recordUpdate(metadata, groupName, eventMillis, ownExpiryMillis);
            expiryMillisByLayout.put(ttl.getKey(), expiryMillis);
            for (PackedGroup group : creatableGroups) {
                // A redelivery must not bring an expired group back.
                if (group.layout().equals(ttl.getKey())
                        && !groupsByName.containsKey(groupName)
                        && Math.min(ownExpiryMillis, expiryMillis) > commitMillis) {
                    createGroup(group, expiredMillis);
                    GroupLifetimes.recordCreation(metadata, groupName, ttlStartMillis);
                    changed = true;
                }
            }
        }
        ChangeResult result = applyUpdate(newRevision, assignments, eventMillis);
        if (eventMillis == NO_TIME && result.outcome().isSkipped() && !changed) {
            return result;
        }
        for (Map.Entry<GroupLayout, Long> expiry : expiryMillisByLayout.entrySet()) {
            GroupTimes times = metadata.getTimes(getName(expiry.getKey()));
            if (hasGroup(expiry.getKey()) && times.expiryMillis != expiry.getValue()) {
                times.expiryMillis = expiry.getValue();
                changed = true;
            }
        }
        if (changed && result.outcome().isSkipped()) {
            revision = newRevision;
            return new ChangeResult(ChangeOutcome.APPLIED_IN_PART, result.skippedParts());
        }
        return result.outcome() == ChangeOutcome.APPLIED_TO_EXISTING
                ? ChangeResult.of(ChangeOutcome.ofApplied(existed))
                : result;
    }

    /** Only a write restores a deleted entity. Otherwise a late like would, and the result would depend on the order of arrival. */
    private boolean mayCreateGroups(long eventMillis) {
        if (!groupsByName.isEmpty()) {
            return !isBefore(eventMillis, metadata.deletionMillis + 1);
        }
        boolean isDeleted = metadata.deletionMillis != NO_TIME && metadata.getDeletionExpiryMillis() > commitMillis;
        return !isDeleted && !isBefore(eventMillis, commitMillis - ChangeRule.RETENTION.toMillis());
    }

    /** Adds a group that every write replaces, with the held updates after {@code expiredMillis}. The others would have expired. */
    private void createGroup(PackedGroup group, long expiredMillis) {
        String groupName = getName(group.layout());
        groupsByName.put(groupName, group);
        GroupTimes times = metadata.getTimes(groupName);
        if (metadata.deletionMillis != NO_TIME) {
            // A redelivery of the last deletion must not remove it.
            times.writeMillis = Math.max(times.writeMillis, metadata.deletionMillis + 1);
        }
        // A cold-start value is newer than the expired update that it replaces, so a redelivery of that is stale.
        heldUpdates.findEventMillisByFeature(group.layout(), expiredMillis).forEach((featureName, updateMillis) -> {
            if (updateMillis >= times.writeMillis) {
                times.updateMillisByFeature.put(featureName, updateMillis + 1);
            }
        });
        heldUpdates.recordWrite(groupName, expiredMillis);
        var _ = applyHeldUpdates();
    }

    private ChangeOutcome applyAllOrNone(long newRevision, List<FeatureAssignment> assignments, long eventMillis) {
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeOutcome.DELETED;
        }
        // Such a change has an event time, so all of these assignments are to one group.
        if (!assignments.isEmpty()
                && outlivedGroupNames.contains(getName(assignments.getFirst().layout()))) {
            return ChangeOutcome.STALE_EVENT;
        }
        Set<String> missingGroups = new HashSet<>();
        for (FeatureAssignment assignment : assignments) {
            if (!hasGroup(assignment.layout())) {
                missingGroups.add(getName(assignment.layout()));
            }
        }
        if (assignments.isEmpty() || !missingGroups.isEmpty()) {
            if (!isVersion1 && eventMillis != NO_TIME) {
                heldUpdates.addUpdate(eventMillis, assignments, missingGroups);
            }
            return ChangeOutcome.NOTHING_TO_UPDATE;
        }
        int assignedCount = assignFeatures(assignments, eventMillis);
        if (assignedCount == 0) {
            return ChangeOutcome.STALE_EVENT;
        }
        revision = newRevision;
        return selectOutcome(true, assignedCount < assignments.size());
    }

    /** Applies the assignments that have no newer event, and returns their number. Changes nothing if it throws. */
    private int assignFeatures(List<FeatureAssignment> assignments, long eventMillis) {
        List<FeatureAssignment> newest = new ArrayList<>(assignments);
        newest.removeIf(assignment -> isBefore(eventMillis, getMinAssignmentMillis(assignment)));
        Map<GroupLayout, Map<String, FeatureValue>> valuesByLayout = new HashMap<>();
        newest.forEach(assignment -> valuesByLayout
                .computeIfAbsent(assignment.layout(), _ -> new HashMap<>())
                .put(assignment.getFeatureName(), assignment.value()));
        List<PackedGroup> groups = new ArrayList<>();
        valuesByLayout.forEach((layout, values) -> groups.add(replaceValues(layout, values)));
        groups.forEach(group -> groupsByName.put(getName(group.layout()), group));
        for (FeatureAssignment assignment : newest) {
            GroupTimes times = metadata.getTimes(getName(assignment.layout()));
            if (eventMillis > times.writeMillis) {
                times.updateMillisByFeature.put(assignment.getFeatureName(), eventMillis);
            }
            heldUpdates.recordAssignment(assignment, eventMillis);
        }
        return newest.size();
    }

    private long getMinAssignmentMillis(FeatureAssignment assignment) {
        String groupName = getName(assignment.layout());
        return Math.max(
                metadata.getTimes(groupName).getEventMillis(assignment.getFeatureName()), getMinLiveMillis(groupName));
    }

    /** A later update does not save a group, but it is held for a write that lies between the two. */
    ChangeOutcome applyDeletion(long eventMillis) {
        if (isBefore(eventMillis, metadata.deletionMillis)) {
            return ChangeOutcome.STALE_EVENT;
        }
        metadata.deletionMillis =
                Math.max(metadata.deletionMillis, eventMillis == NO_TIME ? getUntimedDeletionMillis() : eventMillis);
        heldUpdates.recordDeletion(eventMillis);
        List<String> groupNames = List.copyOf(groupsByName.keySet());
        for (String groupName : groupNames) {
            GroupTimes times = metadata.getTimes(groupName);
            if (!isBefore(eventMillis, times.writeMillis)) {
                removeGroup(groupName, times, metadata.deletionMillis);
                times.expiryMillis = StoredEntity.NEVER;
                times.updateMillisByFeature.clear();
            }
        }
        // A later write may have the deletion's event time too, so the earlier ones with that time stay known.
        boolean keepsTies = keepsRealWriteTimes && eventMillis != NO_TIME;
        metadata.timesByGroup
                .values()
                .removeIf(times ->
                        keepsTies ? times.writeMillis < eventMillis : !isBefore(eventMillis, times.writeMillis));
        if (!isVersion1 && metadata.deletionMillis < commitMillis) {
            metadata.getTimes(EntityMetadata.DELETION_COMMIT_RECORD).writeMillis = commitMillis;
        }
        return !groupNames.isEmpty() && groupsByName.size() == groupNames.size()
                ? ChangeOutcome.STALE_EVENT
                : selectOutcome(!groupNames.isEmpty(), !groupsByName.isEmpty());
    }

    /** Such a deletion follows every event that it removes, even one whose source has a clock that is ahead. */
    private long getUntimedDeletionMillis() {
        long latestMillis = Math.max(metadata.getLatestEventMillis(), heldUpdates.getLatestEventMillis());
        return isVersion1 ? commitMillis : Math.max(commitMillis, latestMillis + 1);
    }

    StoredEntity encode() {
        expiredWrites.writeTo(metadata);
        heldUpdates.writeTo(metadata, commitMillis);
        if (!groupsByName.isEmpty()) {
            return new StoredEntity(RowFormat.encode(revision, List.copyOf(groupsByName.values())), metadata.encode());
        }
        return metadata.getTombstoneExpiryMillis() <= commitMillis
                ? StoredEntity.ABSENT
                : new StoredEntity(StoredEntity.ABSENT.row(), metadata.encode());
    }

    /**
     * Returns a copy of the group, which must exist, with {@code newValues}. A group that omits retired features takes
     * {@code layout} once it has a value for each that {@code layout} requires.
     */
    private PackedGroup replaceValues(GroupLayout layout, Map<String, FeatureValue> newValues) {
        PackedGroup group = requireNonNull(groupsByName.get(getName(layout)));
        if (layout.equals(group.layout())) {
            return group.withValues(newValues);
        }
        Map<String, FeatureValue> values = group.toValues();
        boolean fitsLayout = true;
        for (int index = 0; index < layout.getFeatures().size(); index++) {
            Feature feature = layout.getFeatures().get(index);
            boolean isStoredAsNullable = group.layout().getFeatures().get(index).nullable();
            FeatureValue newValue = newValues.get(feature.name());
            // A null for a feature that is not nullable stands for an omission, which is not an update.
            if (newValue != null && (isStoredAsNullable || !newValue.isNull())) {
                values.put(feature.name(), newValue);
            }
            fitsLayout &= feature.nullable()
                    ? isStoredAsNullable
                    : !requireNonNull(values.get(feature.name())).isNull();
        }
        return PackedGroup.of(fitsLayout ? layout : group.layout(), values);
    }

    /**
     * Holds the group's updates that follow {@code removalMillis}. The rest of the row needs a new revision, on which all
     * replicas and copies agree whenever they remove the group. A layout ID is a hash, so the result is as random as the
     * old revision.
     */
    private void removeGroup(String groupName, GroupTimes times, long removalMillis) {
        PackedGroup removed = groupsByName.remove(groupName);
        if (removed == null) {
            return;
        }
        GroupLayout layout = removed.layout();
        revision = (revision ^ layout.getId()) & Long.MAX_VALUE;
        heldUpdates.recordGroupRemoval(groupName);
        if (!isVersion1 && !times.updateMillisByFeature.isEmpty()) {
            GroupReader reader = GroupReader.of(layout, removed.bytes(), 0);
            Map<Long, List<FeatureAssignment>> assignmentsByTime = new TreeMap<>();
            times.updateMillisByFeature.forEach((featureName, updateMillis) -> {
                int index = layout.indexOf(featureName);
                if (updateMillis > removalMillis && index >= 0) {
                    assignmentsByTime
                            .computeIfAbsent(updateMillis, _ -> new ArrayList<>())
                            .add(new FeatureAssignment(layout, index, reader.getValue(index)));
                }
            });
            assignmentsByTime.forEach(
                    (updateMillis, assignments) -> heldUpdates.addUpdate(updateMillis, assignments, Set.of(groupName)));
        }
    }

    private @Nullable GroupLayout findLayout(long layoutId) {
        return groupsByName.values().stream()
                .map(group -> group.layout().getNullableForm())
                .filter(layout -> layout.getId() == layoutId)
                .findAny()
                .orElse(null);
    }

    private boolean hasGroup(GroupLayout layout) {
        PackedGroup group = groupsByName.get(getName(layout));
        return group != null && isSameGroup(group.layout(), layout);
    }

    /** From rule version 2 on, the two may differ in the retired features that they omit. */
    private boolean isSameGroup(GroupLayout first, GroupLayout second) {
        return first.equals(second) || (!isVersion1 && first.getNullableForm().equals(second.getNullableForm()));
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
