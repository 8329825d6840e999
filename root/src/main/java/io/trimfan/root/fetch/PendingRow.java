package io.trimfan.root.fetch;

import io.trimfan.core.row.Row;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One row of a store call in progress. */
record PendingRow(Call call, int index) {
    /** A store call. Instances are compared by identity. */
    static final class Call {
        final long startNanos;
        final CompletableFuture<@Nullable Row[]> rows = new CompletableFuture<>();
        /** Completes only if the store has some rows before it has all. */
        final CompletableFuture<Map<Integer, CacheEntry>> fallbackEntries = new CompletableFuture<>();
        /** The rows that may have changed since the start. The lock of the {@link RowTable} guards it. */
        final BitSet changedIndexes = new BitSet(0);

        Call(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    @Nullable
    CacheEntry findFallbackEntry() {
        return call.fallbackEntries.getNow(Map.of()).get(index);
    }

    void markChanged() {
        call.changedIndexes.set(index);
    }
}
