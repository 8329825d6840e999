package io.trimfan.root.fetch;

import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.util.Arrays;

/**
 * The batch that brought each row of a root's index, which tells the rows that a lagging leaf has from those that it lacks. One
 * thread writes, and any reads without a lock: a read that races with a change costs at most a rejected frame.
 */
public final class IndexBatches {
    private volatile int[] batchByOrdinal = {};
    private volatile StreamPosition position = StreamPosition.NONE;

    /** No row is of a later batch. Unlike the position, it stands still while no row changes. */
    private volatile int lastRowBatch;

    /** Returns those of {@code rows} that a leaf's {@code table} has: the same instance if it has all. */
    public ResidentRows retainHeldRows(ResidentRows rows, TablePosition table) {
        if (hasEveryRow(table)) {
            return rows;
        }
        int passBatch = findLastCommonBatch(table);
        int baseBatch = Math.min(passBatch, table.baseBatch());
        int[] batches = batchByOrdinal;
        return rows.retainRows(ordinal -> batches[ordinal] <= (ordinal < table.nextOrdinal() ? passBatch : baseBatch));
    }

    public boolean hasEveryRow(TablePosition table) {
        return Math.min(findLastCommonBatch(table), table.baseBatch()) >= lastRowBatch;
    }

    /** Precedes the index's own reservation, so that no row has an ordinal beyond the array. */
    void reserveOrdinals(int ordinalCount) {
        if (ordinalCount > batchByOrdinal.length) {
            batchByOrdinal = Arrays.copyOf(batchByOrdinal, ordinalCount + ordinalCount / 8);
        }
    }

    /** Precedes the index's application of {@code block}, none of whose rows is later than {@code lastBatch}. */
    void recordBlock(IndexBlock block, int lastBatch) {
        int[] batches = batchByOrdinal;
        lastRowBatch = Math.max(lastRowBatch, lastBatch);
        for (int index = 0; index < block.ordinals().length; index++) {
            // A request in progress may still name a superseded row.
            if (block.shapes()[index] != null) {
                batches[block.ordinals()[index]] = lastBatch;
            }
        }
    }

    /** Precedes the blocks of a batch that ends at {@code next}. After a fork, they mix two epochs' rows until {@link #endBatch}. */
    void startBatch(StreamPosition next) {
        position = position.intersect(next);
    }

    void endBatch(StreamPosition next) {
        lastRowBatch = Math.min(lastRowBatch, next.findLastBatch());
        position = next;
    }

    private int findLastCommonBatch(TablePosition table) {
        return position.intersect(table.pass()).findLastBatch();
    }
}
