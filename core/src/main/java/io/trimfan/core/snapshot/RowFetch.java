package io.trimfan.core.snapshot;

import io.trimfan.core.row.Row;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read of the feature store in progress.
 *
 * @param rows the current row of each ID, or null where the store has no such entity
 * @param fallbackRows what the available servers have, if {@code rows} is late or fails, and otherwise empty
 */
public record RowFetch(
        CompletableFuture<@Nullable Row[]> rows, CompletableFuture<List<FallbackRow<Row>>> fallbackRows) {
    /**
     * The answer for the ID at {@code index}.
     *
     * @param <R> a row, encoded or decoded
     * @param row null if the store has no such entity
     * @param lagNanos the answer may lack the writes of other processes from this long before the start of the fetch
     */
    public record FallbackRow<R>(int index, @Nullable R row, long lagNanos) {}

    /** Returns a fetch from a single server, which answers for all IDs or for none. */
    public static RowFetch of(CompletableFuture<@Nullable Row[]> rows) {
        return new RowFetch(rows, CompletableFuture.completedFuture(List.of()));
    }
}
