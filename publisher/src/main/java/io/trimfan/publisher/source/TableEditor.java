package io.trimfan.publisher.source;

import static io.trimfan.publisher.table.RowTable.NO_ORDINAL;

import io.trimfan.core.row.Row;
import io.trimfan.publisher.table.RowState;
import io.trimfan.publisher.table.RowTable;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.wire.Position;
import java.util.stream.IntStream;

/** The active publisher's changes of its table, which assign the ordinals. Every caller is inside {@link RowTable#applyChange}. */
final class TableEditor {
    /** Ages count batches, which are a quarter of a second apart, so a standby and a paused process agree on them. */
    private static final int RETENTION_BATCH_COUNT = 128;

    private static final int MIN_RETENTION_BATCH_COUNT = 13;
    private static final int SPARE_DIVISOR = 10;

    private final RowTable table;
    private final TableLimits limits;
    private final OrdinalQueue emptyOrdinals = new OrdinalQueue();

    /** Oldest first. */
    private final OrdinalQueue supersededOrdinals = new OrdinalQueue();

    private int openBatch;

    TableEditor(RowTable table, TableLimits limits, int firstBatch) {
        this.table = table;
        this.limits = limits;
        openBatch = firstBatch;
        IntStream.range(0, table.getOrdinalCount())
                .filter(ordinal -> table.getState(ordinal) == RowState.EMPTY)
                .forEach(emptyOrdinals::addLast);
        IntStream.range(0, table.getOrdinalCount())
                .filter(ordinal -> table.getState(ordinal) == RowState.SUPERSEDED)
                .mapToLong(ordinal -> (long) table.getStateBatches().getBatch(ordinal) << Integer.SIZE | ordinal)
                .sorted()
                .forEach(batchAndOrdinal -> supersededOrdinals.addLast((int) batchAndOrdinal));
    }

    void closeBatch() {
        table.getReplication().setPosition(Position.ofBatch(openBatch++));
    }

    /** Withdraws the entity's row from the roots, and returns its ordinal. An unknown entity gets one without a row. */
    int markStale(long id) {
        int ordinal = table.findOrdinal(id);
        if (ordinal == NO_ORDINAL) {
            ordinal = allocateOrdinal(true);
            table.clearContent(ordinal, id, openBatch);
        }
        if (table.getState(ordinal) != RowState.STALE) {
            table.setState(ordinal, RowState.STALE, openBatch);
        }
        return ordinal;
    }

    /**
     * Makes {@code row} the entity's current one. Returns false if that must wait until superseded rows may be dropped.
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
        if (!reserveBytes(row.getByteSize())) {
            return false;
        }
        int ordinal = hasRow || previous == NO_ORDINAL ? allocateOrdinal(!hasRow) : previous;
        if (ordinal == NO_ORDINAL) {
            return false;
        }
        if (hasRow) {
            removeEntity(id);
        }
        table.allocateContent(
                ordinal,
                id,
                row.getRevision(),
                table.internShape(row.getLayouts()),
                row.getByteSize(),
                hasRow ? previous : NO_ORDINAL,
                openBatch);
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
            (hasRow ? supersededOrdinals : emptyOrdinals).addLast(ordinal);
        }
    }

    /** Returns {@link RowTable#NO_ORDINAL} if an entity that already has one must wait. */
    private int allocateOrdinal(boolean isNewEntity) {
        boolean isSpareFull = supersededOrdinals.getSize()
                >= table.getRowCount(RowState.CURRENT) / SPARE_DIVISOR + limits.minSpareOrdinalCount();
        if (hasSupersededRow(isSpareFull ? MIN_RETENTION_BATCH_COUNT : RETENTION_BATCH_COUNT)) {
            return supersededOrdinals.removeFirst();
        }
        if (emptyOrdinals.getSize() > 0) {
            return emptyOrdinals.removeFirst();
        }
        if (isSpareFull && !isNewEntity) {
            return NO_ORDINAL;
        }
        if (table.getByteCount() > limits.maxBytes() && supersededOrdinals.getSize() == 0) {
            throw limits.createMemoryFailure(table);
        }
        table.growOrdinals(table.getOrdinalCount() + 1);
        return table.getOrdinalCount() - 1;
    }

    private boolean reserveBytes(int byteCount) {
        while (table.getByteCount() + byteCount > limits.maxBytes()) {
            if (supersededOrdinals.getSize() == 0) {
                throw limits.createMemoryFailure(table);
            }
            if (!hasSupersededRow(MIN_RETENTION_BATCH_COUNT)) {
                return false;
            }
            int ordinal = supersededOrdinals.removeFirst();
            table.clearContent(ordinal, 0, openBatch);
            table.setState(ordinal, RowState.EMPTY, openBatch);
            emptyOrdinals.addLast(ordinal);
        }
        return true;
    }

    private boolean hasSupersededRow(int minAgeBatchCount) {
        return supersededOrdinals.getSize() > 0
                && openBatch - table.getStateBatches().getBatch(supersededOrdinals.getFirst()) >= minAgeBatchCount;
    }
}
