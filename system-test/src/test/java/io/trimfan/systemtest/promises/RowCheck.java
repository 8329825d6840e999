package io.trimfan.systemtest.promises;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.promises.History.Entity;
import io.trimfan.systemtest.promises.History.RowChange;
import java.util.List;
import java.util.stream.IntStream;

/** Checks what one response says about one entity against the entity's recorded changes. */
final class RowCheck {
    private static final long MAX_ROW_AGE_NANOS = SECONDS.toNanos(30);
    private static final long MAX_ABSENCE_AGE_NANOS = SECONDS.toNanos(1);

    private final Entity entity;
    private final String revision;
    private final Call call;
    private final List<RowChange> changes;

    /** The index of the change that created {@code revision}, or -1. */
    private final int changeIndex;

    RowCheck(History history, Entity entity, String revision, Call call) {
        this.entity = entity;
        this.revision = revision;
        this.call = call;
        changes = history.getChanges(entity).stream()
                .filter(change -> change.call().startNanos() <= call.endNanos())
                .toList();
        changeIndex = revision == null
                ? -1
                : IntStream.range(0, changes.size())
                        .filter(index -> revision.equals(changes.get(index).revision())
                                || !changes.get(index).call().isSuccessful())
                        .findFirst()
                        .orElse(-1);
    }

    boolean hasRow() {
        return revision != null;
    }

    /** Returns the seed of the group's values in the named revision, or null if it lacks the group. */
    Long findSeed(String group) {
        return changeIndex < 0 ? null : changes.get(changeIndex).seedByGroup().get(group);
    }

    /** Whether the named revision, if any, was written for this entity and could still be used. */
    boolean isRevisionFresh() {
        return revision == null || (changeIndex >= 0 && isUsable(changeIndex, MAX_ROW_AGE_NANOS));
    }

    /** Returns for how long the named revision had been superseded when the call began, or 0. */
    long getAgeNanos() {
        return changeIndex < 0
                        || changeIndex + 1 == changes.size()
                        || !changes.get(changeIndex + 1).call().isSuccessful()
                ? 0
                : Math.max(
                        0,
                        call.startNanos() - changes.get(changeIndex + 1).call().endNanos());
    }

    /** Whether the entity lacked {@code group}, and was not deleted, recently enough for the response to rely on that. */
    boolean isAbsenceFresh(String group) {
        return IntStream.range(-1, changes.size())
                .filter(index -> index < 0
                        || (!isDeletion(index)
                                && !changes.get(index).seedByGroup().containsKey(group)))
                .anyMatch(index -> isUsable(index, MAX_ABSENCE_AGE_NANOS));
    }

    /** Whether a deletion was the entity's last change recently enough for the response to rely on that. */
    boolean isDeletionFresh() {
        return revision == null
                && IntStream.range(0, changes.size())
                        .anyMatch(index -> isDeletion(index) && isUsable(index, MAX_ABSENCE_AGE_NANOS));
    }

    private boolean isDeletion(int index) {
        return changes.get(index).seedByGroup().isEmpty();
    }

    // The root that takes a change must use it at once.
    private boolean isUsable(int index, long maxAgeNanos) {
        return changes.stream()
                .skip(index + 1L)
                .map(RowChange::call)
                .filter(Call::isSuccessful)
                .allMatch(later ->
                        call.startNanos() - later.endNanos() <= (later.root().equals(call.root()) ? 0 : maxAgeNanos));
    }

    @Override
    public String toString() {
        return "%s %d at revision %s".formatted(entity.scope(), entity.id(), revision);
    }
}
