package io.trimfan.root.fetch;

import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of one request and scope, some of which may still be on their way. Not thread-safe. */
public final class RowLookup {
    private record Miss(int index, PendingRow row, boolean optional) {}

    private final long[] ids;
    private final Predicate<CacheEntry> isSufficient;
    private final @Nullable Row[] rows;
    private final List<Miss> misses = new ArrayList<>();

    /** {@code isSufficient} tells whether an entry can stand for the current row. */
    RowLookup(long[] ids, Predicate<CacheEntry> isSufficient) {
        this.ids = ids;
        this.isSufficient = isSufficient;
        rows = new Row[ids.length];
    }

    void setCachedRow(int index, @Nullable Row row) {
        rows[index] = row;
    }

    void addMiss(int index, PendingRow row) {
        misses.add(new Miss(index, row, false));
    }

    /** Adds a miss for which the cached row stands in if the fetch fails. */
    void addOptionalMiss(int index, PendingRow row) {
        misses.add(new Miss(index, row, true));
    }

    int getMissCount() {
        return misses.size();
    }

    /** Returns a future that completes once every miss has a row, or has failed. No miss may be added afterwards. */
    public CompletableFuture<?> getCompletion() {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        Runnable check = () -> {
            if (misses.stream()
                    .allMatch(miss -> miss.row.call().rows.isDone() || findSufficientEntry(miss.row) != null)) {
                completion.complete(true);
            }
        };
        misses.stream().map(miss -> miss.row.call()).distinct().forEach(call -> {
            var _ = call.rows.whenComplete((_, _) -> check.run());
            var _ = call.fallbackEntries.thenRun(check);
        });
        check.run();
        return completion;
    }

    /** Ends the lookup with the rows that have arrived. The others count as failed. */
    public FetchedRows collectRows() {
        BitSet failedIndexes = new BitSet();
        for (Miss miss : misses) {
            CompletableFuture<@Nullable Row[]> fetchedRows = miss.row.call().rows;
            if (fetchedRows.state() == Future.State.SUCCESS) {
                rows[miss.index] = fetchedRows.resultNow()[miss.row.index()];
                continue;
            }
            CacheEntry entry = findSufficientEntry(miss.row);
            if (entry != null) {
                rows[miss.index] = entry.row();
            } else if (!miss.optional) {
                failedIndexes.set(miss.index);
            }
        }
        return new FetchedRows(ids, rows, failedIndexes).unifyDuplicates();
    }

    private @Nullable CacheEntry findSufficientEntry(PendingRow row) {
        CacheEntry entry = row.findFallbackEntry();
        return entry != null && isSufficient.test(entry) ? entry : null;
    }
}
