package io.trimfan.publisher.source;

import static io.trimfan.publisher.table.PublishedRowTable.NO_ORDINAL;

import io.trimfan.publisher.residency.Popularity;
import io.trimfan.publisher.residency.ResidentSet;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import java.util.function.LongFunction;

/**
 * The active publisher's admissions and evictions. To the stream they are creations and deletions, since an index proves no absence.
 * Only the publisher's thread uses it, inside {@link PublishedRowTable#applyChange}.
 */
final class SetEditor {
    /** A set that was whole has no counts yet, so a shrink first collects samples for 2 s. */
    private static final int SHRINK_DELAY_TICK_COUNT = 8;

    /** Leaves truncate their tables only when the standbys have had 2 s to shrink too. */
    private static final int SHRINK_NOTICE_TICK_COUNT = 8;

    /** These bound a tick's hold of the table's lock to tens of milliseconds. */
    private static final int MAX_SHRINK_STEP_COUNT = 1 << 17;

    private static final int MAX_VICTIM_STEP_COUNT = 1 << 17;

    /** A move costs each leaf a copy. */
    private static final int MAX_MOVE_COUNT = 1 << 14;

    /** A version waits for the shrink, so after 12 s even popular rows are evicted. Requests soon admit them again. */
    private static final int MAX_MOVE_TICK_COUNT = 48;

    /** Admissions wait while this share of the rows has yet to be fetched, so that an outage of the store does not empty the set. */
    private static final int MAX_STALE_DIVISOR = 64;

    private final PublishedRowTable table;
    private final ResidentSet set;
    private final Popularity popularity;
    private final TableEditor editor;
    private final LongFunction<ShardFollower> shardById;
    private final Refill refill;
    private int nextVictimOrdinal;
    private int shrinkTickCount;
    private int noticeTickCount;

    /** The popular rows beyond the limit that wait for an ordinal. */
    private int waitingCount;

    SetEditor(SourceContext context, TableEditor editor, LongFunction<ShardFollower> shardById) {
        table = context.table();
        set = context.residentSet();
        popularity = set.getPopularity();
        this.editor = editor;
        this.shardById = shardById;
        refill = new Refill(context, editor);
    }

    /** Runs once per batch, before the shards open it. */
    void editSet() {
        editor.setOrdinalLimit(set.getOrdinalLimit());
        int excessCount = countRowsAboveLimit();
        boolean isShrinking = excessCount > 0 || table.getContentOrdinalCount() > set.getOrdinalLimit();
        noticeTickCount = isShrinking ? SHRINK_NOTICE_TICK_COUNT : Math.max(0, noticeTickCount - 1);
        set.setShrinking(noticeTickCount > 0);
        shrinkTickCount = excessCount > 0 ? shrinkTickCount + 1 : 0;
        if (excessCount > 0 && editor.getRoom() < 0) {
            editor.recordOmission();
        }
        if (excessCount > 0 && shrinkTickCount <= SHRINK_DELAY_TICK_COUNT && table.getProvenNanos() != null) {
            return;
        }
        // The previous tick's admissions evict only now, when those of IDs that the store lacks have been undone.
        evictUnpopularRows(Math.min(waitingCount, excessCount) - editor.getRoom() - excessCount);
        waitingCount = 0;
        if (excessCount > 0) {
            vacateOrdinalsAboveLimit();
        } else if (set.isPartial() && table.getRowCount(RowState.STALE) <= editor.getRowLimit() / MAX_STALE_DIVISOR) {
            admitEntities();
        }
    }

    void stopEditing() {
        refill.cancelListing();
        set.setShrinking(false);
    }

    private int countRowsAboveLimit() {
        int count = 0;
        for (int ordinal = set.getOrdinalLimit(); ordinal < editor.getUsedOrdinalCount(); ordinal++) {
            count += table.getState(ordinal).isMapped() ? 1 : 0;
        }
        return count;
    }

    /** The CLOCK algorithm, with the counts in place of reference bits. */
    private void evictUnpopularRows(int rowCount) {
        int ordinalCount = Math.min(table.getOrdinalCount(), set.getOrdinalLimit());
        int remainingCount = rowCount;
        for (int step = Math.min(ordinalCount, MAX_VICTIM_STEP_COUNT); step > 0 && remainingCount > 0; step--) {
            nextVictimOrdinal = (nextVictimOrdinal + 1) % ordinalCount;
            if (table.getState(nextVictimOrdinal).isMapped()
                    && popularity.isUnpopular(table.getId(nextVictimOrdinal))) {
                evictRow(nextVictimOrdinal);
                remainingCount--;
            }
        }
    }

    /** Moves the popular rows, or all if the set stays whole, and evicts the others and those that must be fetched. */
    private void vacateOrdinalsAboveLimit() {
        int moveCount = Math.min(MAX_MOVE_COUNT, editor.countAdmissibleRows());
        int stepCount = MAX_SHRINK_STEP_COUNT;
        for (int ordinal = editor.getUsedOrdinalCount() - 1;
                ordinal >= set.getOrdinalLimit() && stepCount > 0;
                ordinal--) {
            if (!table.getState(ordinal).isMapped()) {
                continue;
            }
            stepCount--;
            long id = table.getId(ordinal);
            if (shardById.apply(id).isPending(ordinal)
                    || shrinkTickCount > MAX_MOVE_TICK_COUNT
                    || !(popularity.isPopular(id) || !set.isPartial())) {
                evictRow(ordinal);
            } else if (moveCount-- > 0) {
                editor.moveRow(ordinal);
            } else {
                waitingCount = Math.min(waitingCount + 1, editor.getRowLimit() / 2);
            }
        }
    }

    private void admitEntities() {
        int budget = Math.min(set.getAdmissionBudget(), editor.countAdmissibleRows());
        boolean hasRoom = editor.getRoom() > 0;
        long[] ids = popularity.sortIds(set.streamMissedIds()
                .filter(id -> hasRoom || popularity.isPopular(id))
                .toArray());
        for (int index = 0; index < ids.length && budget > 0; index++) {
            if (editor.getRoom() <= 0 && !popularity.isPopular(ids[index])) {
                break;
            }
            budget -= !editor.isKnownAbsent(ids[index]) && tryAdmit(ids[index]) ? 1 : 0;
        }
        refill.admitListedIds(budget, this::tryAdmit);
    }

    private boolean tryAdmit(long id) {
        if (table.findOrdinal(id) != NO_ORDINAL) {
            return false;
        }
        int ordinal = editor.addEntity(id);
        if (ordinal != NO_ORDINAL) {
            shardById.apply(id).addPendingOrdinal(ordinal);
            set.recordAdmission();
        }
        return ordinal != NO_ORDINAL;
    }

    private void evictRow(int ordinal) {
        long id = table.getId(ordinal);
        shardById.apply(id).forgetEntity(id, ordinal);
        editor.removeEntity(id);
        editor.recordOmission();
        set.recordEviction();
    }
}
