package io.trimfan.root.fetch;

import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The rows of one request and scope, some of which may still be on their way. Not thread-safe. */
public final class RowLookup {
    private record Miss(int index, PendingRow row) {}

    private final long[] ids;
    private final @Nullable Row[] rows;
    private final List<Miss> misses = new ArrayList<>();

    RowLookup(long[] ids) {
        this.ids = ids;
        rows = new Row[ids.length];
    }

    void setCachedRow(int index, @Nullable Row row) {
        rows[index] = row;
    }

    void addMiss(int index, PendingRow row) {
        misses.add(new Miss(index, row));
    }

    int getMissCount() {
        return misses.size();
    }

    /** Returns a future that is done, normally or not, once every fetch is. */
    public CompletableFuture<Void> getCompletion() {
        return CompletableFuture.allOf(
                misses.stream().map(miss -> miss.row.batch()).distinct().toArray(CompletableFuture<?>[]::new));
    }

    /** Ends the lookup with the rows that have arrived. The others count as failed. */
    public FetchedRows collectRows() {
        BitSet failedIndexes = new BitSet();
        for (Miss miss : misses) {
            if (miss.row.batch().state() == Future.State.SUCCESS) {
                rows[miss.index] = miss.row.batch().resultNow()[miss.row.batchIndex()];
            } else {
                failedIndexes.set(miss.index);
            }
        }
        return new FetchedRows(ids, rows, failedIndexes);
    }
}
