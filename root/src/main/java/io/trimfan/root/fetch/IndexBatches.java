package io.trimfan.root.fetch;

import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.transport.Message.TableStatus;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The batch that brought each row of a root's index, which tells the rows that a lagging leaf has from those that it lacks. One
 * thread writes, and any reads without a lock: a read that races with a change costs at most a rejected frame.
 */
public final class IndexBatches {
    /** A leaf that has not advanced for this long lacks rows that the index cannot delay any further. */
    private static final long REPORT_RETENTION_NANOS = IndexUpdater.MAX_DELAYED_AGE_NANOS;

    /** A table has the index's rows up to {@code passBatch} below {@code nextOrdinal}, and up to {@code baseBatch} from there on. Leaves that lag alike have equal limits. */
    public record BatchLimit(int passBatch, int nextOrdinal, int baseBatch) {}

    private record LagReport(List<TablePosition> tables, long receivedNanos) {}

    private final Map<String, LagReport> reportByLeafId = new ConcurrentHashMap<>();
    private volatile int[] batchByOrdinal = {};
    private volatile StreamPosition position = StreamPosition.NONE;

    /** No row is of a later batch. Unlike the position, it stands still while no row changes. */
    private volatile int lastRowBatch;

    /** Returns what limits the rows that a leaf's {@code tables} have, or nothing if they have every row. */
    public List<BatchLimit> listLimits(List<TablePosition> tables) {
        List<BatchLimit> limits = new ArrayList<>(tables.size());
        for (TablePosition table : tables) {
            int passBatch = position.findLastCommonBatch(table.pass());
            int baseBatch = Math.min(passBatch, table.baseBatch());
            if (baseBatch < lastRowBatch) {
                limits.add(new BatchLimit(passBatch, baseBatch == passBatch ? 0 : table.nextOrdinal(), baseBatch));
            }
        }
        return limits;
    }

    /** Returns those of {@code rows} that are within {@code limit}: the same instance if all are. */
    public ResidentRows retainHeldRows(ResidentRows rows, BatchLimit limit) {
        int[] batches = batchByOrdinal;
        return rows.retainRows(
                ordinal -> batches[ordinal] <= (ordinal < limit.nextOrdinal ? limit.passBatch : limit.baseBatch));
    }

    public boolean hasEveryRow(TablePosition table) {
        return hasBatch(table, position, lastRowBatch);
    }

    /** Any thread may call this. A leaf whose stream is paused has little traffic, so it delays no batch. */
    public void recordTableStatus(String leafId, TableStatus status, long nowNanos) {
        if (status.paused() || status.positions().isEmpty()) {
            reportByLeafId.remove(leafId);
        } else {
            reportByLeafId.put(leafId, new LagReport(status.positions(), nowNanos));
        }
    }

    /** Whether a leaf has recently reported that it lacks some of the batches of {@code next} up to {@code lastBatch}. */
    boolean hasLaggingLeaf(StreamPosition next, int lastBatch, long nowNanos) {
        reportByLeafId.values().removeIf(report -> nowNanos - report.receivedNanos > REPORT_RETENTION_NANOS);
        return reportByLeafId.values().stream()
                .flatMap(report -> report.tables.stream())
                .anyMatch(table -> !hasBatch(table, next, lastBatch));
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

    private static boolean hasBatch(TablePosition table, StreamPosition history, int batch) {
        return Math.min(history.findLastCommonBatch(table.pass()), table.baseBatch()) >= batch;
    }
}
