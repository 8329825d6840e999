package io.trimfan.root.fetch;

import io.trimfan.core.row.Row;
import io.trimfan.root.fetch.RowTable.Entry;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One row of a store call in progress. */
record PendingRow(Call call, int index) {
    /** {@code fallbackEntries} completes only if the store has some rows before it has all. */
    record Call(
            long startNanos,
            CompletableFuture<@Nullable Row[]> rows,
            CompletableFuture<Map<Integer, Entry>> fallbackEntries) {}

    @Nullable
    Entry findFallbackEntry() {
        return call.fallbackEntries.getNow(Map.of()).get(index);
    }
}
