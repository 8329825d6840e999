package io.trimfan.publisher.source;

import static io.trimfan.publisher.table.PublishedRowTable.NO_ORDINAL;

import io.trimfan.core.row.Row;
import io.trimfan.publisher.residency.ResidentSet;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.resident.RowShape;
import io.trimfan.stream.wire.Position;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.stream.IntStream;

/** The active publisher's changes of its table, which assign the ordinals. Every caller is inside {@link PublishedRowTable#applyChange}. */
final class TableEditor {
    /** Ages count batches, which are a quarter of a second apart, so a standby and a paused process agree on them. */
    private static final int RETENTION_BATCH_COUNT = 128;

    private static final int MIN_RETENTION_BATCH_COUNT = 13;
    private static final int SPARE_DIVISOR = 10;

    /** Admissions leave this share of a full set's spare ordinals to writes. */
    private static final int WRITE_RESERVE_DIVISOR = 4;

    /** Bounds a batch's hold of the table's lock. */
    private static final int MAX_CLEARED_COUNT = 1 << 17;

    private static final int MAX_ABSENT_ID_COUNT = 1 << 16;

    private final PublishedRowTable table;
    private final TableLimits limits;
    private final ResidentSet set;
    private final int recoveredBatch;
    private final OrdinalQueue emptyOrdinals = new OrdinalQueue();

    /** Oldest first. */
    private final OrdinalQueue supersededOrdinals = new OrdinalQueue();

    /** The superseded ordinals beyond the limit, oldest first. They are cleared instead of reused. */
    private final OrdinalQueue retiredOrdinals = new OrdinalQueue();

    /** IDs that a partial set need not admit, because the store lacked them and the feed has not named them since. Oldest first. */
    private final LinkedHashSet<Long> absentIds = new LinkedHashSet<>();

    private int openBatch;
    private int ordinalLimit;

    /** No ordinal beyond both this and the limit is in use. */
    private int vacatedOrdinal;

    private boolean acceptsNewEntities;

    /** {@code recoveredBatch} is the batch of the keys that an {@link OrdinalRecovery} has just put into the table, or else 0. */
    TableEditor(PublishedRowTable table, TableLimits limits, ResidentSet set, int firstBatch, int recoveredBatch) {
        this.recoveredBatch = recoveredBatch;
        this.table = table;
        this.limits = limits;
        this.set = set;
        openBatch = firstBatch;
        ordinalLimit = set.getOrdinalLimit();
        // A table that is not whole yet is listed in any case.
        set.setPartial(set.isPartial() && table.getProvenNanos() != null);
        acceptsNewEntities = !set.isPartial();
        collectFreeOrdinals();
    }

    void closeBatch() {
        for (int count = 0;
                count < MAX_CLEARED_COUNT && isOld(retiredOrdinals, 0, MIN_RETENTION_BATCH_COUNT);
                count++) {
            clearOrdinal(retiredOrdinals.removeFirst());
        }
        table.getReplication().setPosition(Position.ofBatch(openBatch++));
    }

    /** No row gets an ordinal from {@code limit} on. The caller moves or removes those that have one. */
    void setOrdinalLimit(int limit) {
        boolean affectsTable = limit != ordinalLimit && Math.min(limit, ordinalLimit) < table.getOrdinalCount();
        ordinalLimit = limit;
        if (affectsTable) {
            collectFreeOrdinals();
        }
    }

    int getRowLimit() {
        return TableLimits.computeRowLimit(ordinalLimit);
    }

    /** Returns how many more entities the set has room for, which is negative if it has too many. */
    int getRoom() {
        return getRowLimit() - table.getRowCount(RowState.CURRENT) - table.getRowCount(RowState.STALE);
    }

    /** Returns the end of the ordinals beyond the limit that are in use, or at most the limit. */
    int getUsedOrdinalCount() {
        while (vacatedOrdinal > ordinalLimit && table.getState(vacatedOrdinal - 1) == RowState.EMPTY) {
            vacatedOrdinal--;
        }
        return vacatedOrdinal;
    }

    /** Returns how many ordinals can be taken now, and still leave some for the batch's writes. */
    int countAdmissibleRows() {
        int oldCount = 0;
        for (int step = Integer.highestOneBit(supersededOrdinals.getSize()); step > 0; step /= 2) {
            oldCount += isOld(supersededOrdinals, oldCount + step - 1, MIN_RETENTION_BATCH_COUNT) ? step : 0;
        }
        int freeCount = Math.max(0, ordinalLimit - table.getOrdinalCount()) + emptyOrdinals.getSize() + oldCount;
        return Math.max(0, freeCount - (ordinalLimit - getRowLimit()) / WRITE_RESERVE_DIVISOR);
    }

    /** Whether an entity that the feed or a listing names is added to the table. It is until one has had no room. */
    boolean acceptsNewEntities() {
        return acceptsNewEntities;
    }

    void resumeNewEntities() {
        acceptsNewEntities = true;
    }

    /** Records that the table may lack an entity of the store. */
    void recordOmission() {
        acceptsNewEntities = false;
        set.setPartial(true);
    }

    /** Takes note of a change that the feed has named, and returns whether the table needs it. */
    boolean recordChange(long id) {
        if (!absentIds.isEmpty()) {
            absentIds.remove(id);
        }
        return acceptsNewEntities || table.findOrdinal(id) != NO_ORDINAL;
    }

    /** Removes an entity that the store lacks. */
    void recordAbsence(long id) {
        removeEntity(id);
        if (set.isPartial() && absentIds.add(id) && absentIds.size() > MAX_ABSENT_ID_COUNT) {
            absentIds.removeFirst();
        }
    }

    boolean isKnownAbsent(long id) {
        return absentIds.contains(id);
    }

    /**
     * Withdraws the entity's row from the roots, and returns its ordinal. An unknown entity gets one without a row, or is omitted with
     * the result {@link PublishedRowTable#NO_ORDINAL}.
     */
    int markStale(long id) {
        int ordinal = table.findOrdinal(id);
        if (ordinal == NO_ORDINAL) {
            ordinal = acceptsNewEntities && getRoom() > 0 ? addEntity(id) : NO_ORDINAL;
            if (ordinal == NO_ORDINAL) {
                recordOmission();
            }
        } else if (table.getState(ordinal) != RowState.STALE) {
            table.setState(ordinal, RowState.STALE, openBatch);
        }
        return ordinal;
    }

    /** Gives an unknown entity a stale ordinal without a row, even beyond the row limit. Returns it, or {@link PublishedRowTable#NO_ORDINAL}. */
    int addEntity(long id) {
        int ordinal = allocateOrdinal(true);
        if (ordinal != NO_ORDINAL) {
            table.clearContent(ordinal, id, openBatch);
            table.setState(ordinal, RowState.STALE, openBatch);
        }
        return ordinal;
    }

    /** Gives a current row an ordinal within the limit, if one is free. Leaves get it as a copy. */
    void moveRow(int source) {
        int size = table.getSize(source);
        int ordinal = reserveBytes(size) ? allocateOrdinal(true) : NO_ORDINAL;
        if (ordinal != NO_ORDINAL) {
            long id = table.getId(source);
            RowShape shape = Objects.requireNonNull(table.findShape(source));
            removeEntity(id);
            table.allocateContent(ordinal, id, table.getRevision(source), shape, size, source, openBatch);
            System.arraycopy(
                    table.getBytes(source),
                    table.getOffset(source),
                    table.getBytes(ordinal),
                    table.getOffset(ordinal),
                    size);
            table.setExpiryNanos(ordinal, table.getExpiryNanos(source));
            table.setState(ordinal, RowState.CURRENT, openBatch);
        }
    }

    /**
     * Makes {@code row} the entity's current one. Returns false if that must wait for an ordinal or for memory.
     *
     * @param minExpiryNanos no group expires earlier
     * @param maxExpiryNanos the first group expires by then
     */
    boolean putRow(long id, Row row, long minExpiryNanos, long maxExpiryNanos, long nowNanos) {
        int previous = table.findOrdinal(id);
        boolean hasRow = previous != NO_ORDINAL && table.findShape(previous) != null;
        if (hasRow && table.getRevision(previous) == row.getRevision()) {
            long knownNanos = table.getExpiryNanos(previous);
            // Each read gives a slightly different bound, which is no reason to send the entry again.
            boolean keepsExpiry = knownNanos > nowNanos && knownNanos <= maxExpiryNanos;
            if (!keepsExpiry || table.getState(previous) != RowState.CURRENT) {
                table.setExpiryNanos(previous, minExpiryNanos);
                table.setState(previous, RowState.CURRENT, openBatch);
            }
            return true;
        }
        if ((previous == NO_ORDINAL && !(acceptsNewEntities && getRoom() > 0)) || !reserveBytes(row.getByteSize())) {
            return false;
        }
        boolean keepsOrdinal = !hasRow && previous != NO_ORDINAL && previous < ordinalLimit;
        int ordinal = keepsOrdinal ? previous : allocateOrdinal(!hasRow);
        if (ordinal == NO_ORDINAL) {
            return false;
        }
        if (!keepsOrdinal) {
            removeEntity(id);
        }
        table.allocateContent(
                ordinal,
                id,
                row.getRevision(),
                table.internShape(row.getLayouts()),
                row.getByteSize(),
                hasRow ? previous : NO_ORDINAL,
                keepsOrdinal && isRecoveredRow(ordinal, row)
                        ? table.getContentBatches().getBatch(ordinal)
                        : openBatch);
        row.copyTo(table.getBytes(ordinal), table.getOffset(ordinal));
        table.setExpiryNanos(ordinal, minExpiryNanos);
        table.setState(ordinal, RowState.CURRENT, openBatch);
        return true;
    }

    void removeEntity(long id) {
        int ordinal = table.findOrdinal(id);
        if (ordinal != NO_ORDINAL) {
            boolean hasRow = table.findShape(ordinal) != null;
            table.setState(ordinal, hasRow ? RowState.SUPERSEDED : RowState.EMPTY, openBatch);
            enqueueOrdinal(ordinal);
        }
    }

    /** Whether the leaves have {@code row} at {@code ordinal}. One that has loaded since the table became ready would lack it. */
    private boolean isRecoveredRow(int ordinal, Row row) {
        return table.getProvenNanos() == null
                && table.getContentBatches().getBatch(ordinal) <= recoveredBatch
                && table.getRevision(ordinal) == row.getRevision();
    }

    private void collectFreeOrdinals() {
        emptyOrdinals.clear();
        supersededOrdinals.clear();
        retiredOrdinals.clear();
        vacatedOrdinal = table.getOrdinalCount();
        IntStream.range(0, table.getOrdinalCount())
                .filter(ordinal -> table.getState(ordinal) == RowState.EMPTY)
                .forEach(this::enqueueOrdinal);
        IntStream.range(0, table.getOrdinalCount())
                .filter(ordinal -> table.getState(ordinal) == RowState.SUPERSEDED)
                .mapToLong(ordinal -> (long) table.getStateBatches().getBatch(ordinal) << Integer.SIZE | ordinal)
                .sorted()
                .forEach(batchAndOrdinal -> enqueueOrdinal((int) batchAndOrdinal));
    }

    private void enqueueOrdinal(int ordinal) {
        if (table.getState(ordinal) == RowState.SUPERSEDED) {
            (ordinal < ordinalLimit ? supersededOrdinals : retiredOrdinals).addLast(ordinal);
        } else if (ordinal < ordinalLimit) {
            emptyOrdinals.addLast(ordinal);
        }
    }

    private void clearOrdinal(int ordinal) {
        table.clearContent(ordinal, 0, openBatch);
        table.setState(ordinal, RowState.EMPTY, openBatch);
        enqueueOrdinal(ordinal);
    }

    /** Returns {@link PublishedRowTable#NO_ORDINAL} if the entity must wait. */
    private int allocateOrdinal(boolean isNewEntity) {
        boolean isSpareFull = supersededOrdinals.getSize()
                >= table.getRowCount(RowState.CURRENT) / SPARE_DIVISOR + limits.minSpareOrdinalCount();
        if (hasSupersededRow(isSpareFull ? MIN_RETENTION_BATCH_COUNT : RETENTION_BATCH_COUNT)) {
            return supersededOrdinals.removeFirst();
        }
        if (emptyOrdinals.getSize() > 0) {
            return emptyOrdinals.removeFirst();
        }
        if (table.getOrdinalCount() >= ordinalLimit || table.getByteCount() > limits.maxBytes()) {
            return hasSupersededRow(MIN_RETENTION_BATCH_COUNT) ? supersededOrdinals.removeFirst() : NO_ORDINAL;
        }
        if (isSpareFull && !isNewEntity) {
            return NO_ORDINAL;
        }
        table.growOrdinals(table.getOrdinalCount() + 1);
        return table.getOrdinalCount() - 1;
    }

    private boolean reserveBytes(int byteCount) {
        while (table.getByteCount() + byteCount > limits.maxBytes()) {
            if (!hasSupersededRow(MIN_RETENTION_BATCH_COUNT)) {
                return false;
            }
            clearOrdinal(supersededOrdinals.removeFirst());
        }
        return true;
    }

    private boolean hasSupersededRow(int minAgeBatchCount) {
        return isOld(supersededOrdinals, 0, minAgeBatchCount);
    }

    private boolean isOld(OrdinalQueue ordinals, int index, int minAgeBatchCount) {
        return index < ordinals.getSize()
                && openBatch - table.getStateBatches().getBatch(ordinals.getOrdinal(index)) >= minAgeBatchCount;
    }
}
