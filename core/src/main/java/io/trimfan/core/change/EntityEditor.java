package io.trimfan.core.change;

import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies consecutive changes of one entity, with the results of {@link ChangeRule#applyChange}. That copies the whole entity for
 * each change, so a run of writes and updates of a large one is applied to a projection that omits the groups they do not use.
 */
public final class EntityEditor {
    private static final int MIN_PROJECTED_ROW_BYTES = 64 << 10;

    /** One applied change. Both entities may omit the same groups, which the change has left as they were. */
    public record Step(int changeIndex, StoredEntity previous, ChangeRule.Result result) {}

    /** @param omittedBytes an upper bound on what the omitted groups count against {@link StoredEntity#MAX_BYTES} */
    private record Projection(Row original, StoredEntity entity, long omittedBytes) {}

    private final ChangeRule rule;
    private final List<EntityChange> changes;
    private final long commitMillis;
    private final Consumer<Step> listener;
    private int nextIndex;

    /** Each run is projected at most once, since that reads all of its changes. */
    private int runEndIndex;

    private EntityEditor(ChangeRule rule, List<EntityChange> changes, long commitMillis, Consumer<Step> listener) {
        this.rule = rule;
        this.changes = changes;
        this.commitMillis = commitMillis;
        this.listener = listener;
    }

    /** Returns the entity after all {@code changes}, and calls {@code listener} for each. Throws like {@link ChangeRule#applyChange}. */
    public static StoredEntity applyChanges(
            ChangeRule rule,
            StoredEntity previous,
            List<EntityChange> changes,
            long commitMillis,
            Consumer<Step> listener) {
        return new EntityEditor(rule, changes, commitMillis, listener).applyAll(previous);
    }

    private StoredEntity applyAll(StoredEntity previous) {
        StoredEntity entity = previous;
        while (nextIndex < changes.size()) {
            // The change before a run removes what has expired.
            ChangeRule.Result result = rule.applyChange(entity, changes.get(nextIndex), commitMillis);
            listener.accept(new Step(nextIndex++, entity, result));
            entity = result.entity();
            if (entity.row().length >= MIN_PROJECTED_ROW_BYTES && nextIndex >= runEndIndex) {
                entity = applyRun(entity);
            }
        }
        return entity;
    }

    /** Applies as many of the next changes as give the same results on a projection, which may be none. */
    private StoredEntity applyRun(StoredEntity entity) {
        List<EntityChange> run = changes.subList(nextIndex, changes.size()).stream()
                .takeWhile(
                        change -> change.kind() == EntityChange.Kind.WRITE || change.kind() == EntityChange.Kind.UPDATE)
                .toList();
        runEndIndex = nextIndex + run.size();
        Projection projection = run.size() < 2 ? null : tryProject(entity, run);
        if (projection == null) {
            return entity;
        }
        StoredEntity projected = projection.entity;
        for (EntityChange change : run) {
            // An expiry could remove an omitted group.
            if (projected.getExpiryMillis() <= commitMillis) {
                break;
            }
            ChangeRule.Result result = rule.applyChange(projected, change, commitMillis);
            if (result.outcome() == ChangeOutcome.TOO_LARGE || mayExceedLimit(result.entity(), projection)) {
                break;
            }
            listener.accept(new Step(nextIndex++, projected, result));
            projected = result.entity();
        }
        return mergeProjection(projection.original, projected);
    }

    /** Returns null if no group can be omitted, or if the entity or a change is malformed, which the rule then reports. */
    private @Nullable Projection tryProject(StoredEntity entity, List<EntityChange> run) {
        try {
            Row row = rule.decodeRow(entity);
            EntityMetadata metadata = EntityMetadata.decode(entity.metadata());
            // A write may release held updates of other groups.
            Set<String> usedNames = HeldUpdates.extractFrom(metadata).collectGroupNames();
            run.forEach(change -> rule.listLayouts(change)
                    .forEach(layout -> usedNames.add(layout.getGroup().name())));
            List<PackedGroup> groups = new ArrayList<>(row.copyGroups());
            // The rule treats an entity without groups differently.
            usedNames.add(getName(Collections.min(groups, Comparator.comparingInt(group -> group.bytes().length))));
            if (!groups.removeIf(group -> !usedNames.contains(getName(group)))) {
                return null;
            }
            byte[] projectedRow = RowFormat.encode(row.getRevision(), groups);
            return new Projection(
                    row,
                    new StoredEntity(projectedRow, entity.metadata()),
                    entity.row().length - projectedRow.length + HeldUpdates.computeMaxGrowthBytes(row, metadata));
        } catch (RuntimeException _) {
            return null;
        }
    }

    private boolean mayExceedLimit(StoredEntity projected, Projection projection) {
        long byteCount = projected.getByteCount() + projection.omittedBytes;
        return byteCount > StoredEntity.MAX_BYTES / 2
                && byteCount
                                + HeldUpdates.computeMaxGrowthBytes(
                                        rule.decodeRow(projected), EntityMetadata.decode(projected.metadata()))
                        > StoredEntity.MAX_BYTES;
    }

    /** Keeps the rule's order of the groups: a replaced one stays at its index, and a new one goes last. */
    private StoredEntity mergeProjection(Row original, StoredEntity projected) {
        Row row = rule.decodeRow(projected);
        Map<String, PackedGroup> groupsByName = new LinkedHashMap<>();
        original.copyGroups().forEach(group -> groupsByName.put(getName(group), group));
        row.copyGroups().forEach(group -> groupsByName.put(getName(group), group));
        return new StoredEntity(
                RowFormat.encode(row.getRevision(), List.copyOf(groupsByName.values())), projected.metadata());
    }

    private static String getName(PackedGroup group) {
        return group.layout().getGroup().name();
    }
}
