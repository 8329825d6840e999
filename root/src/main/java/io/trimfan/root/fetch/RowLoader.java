package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import io.trimfan.root.fetch.CacheEntry.State;
import io.trimfan.store.valkey.ValkeyKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the rows of one scope into a {@link RowTable}, and orders those insertions with the changes that race with
 * them. Concurrent lookups share the fetch of a row. Thread-safe.
 */
final class RowLoader {
    /** Proofs apply only to rows that took less to fetch, which bounds when a server can have read a tracked row. */
    static final long MAX_TRACKED_FETCH_NANOS = SECONDS.toNanos(1);

    private final Scope scope;
    private final RowSource source;
    private final RowTable table;
    private final LongSupplier clock;
    private final ConcurrentMap<Long, PendingRow> pendingRows = new ConcurrentHashMap<>();
    private final Counter fetchedRows;
    private final Counter fetchFailures;

    RowLoader(Scope scope, RowSource source, RowTable table, LongSupplier clock, MeterRegistry registry) {
        this.scope = scope;
        this.source = source;
        this.table = table;
        this.clock = clock;
        fetchedRows = registry.counter("trimfan.root.fetch.rows");
        fetchFailures = registry.counter("trimfan.root.fetch.failures");
    }

    Batch createBatch(RequiredGroups groups, long nowNanos) {
        return new Batch(groups, nowNanos);
    }

    /** Makes the next lookup of each entity fetch its row. */
    void invalidateRows(long[] ids) {
        for (long id : ids) {
            synchronized (table) {
                pendingRows.remove(id);
                table.removeEntry(id);
            }
        }
    }

    /** Returns those of {@code ids} that are popular enough to fetch again before their next use. */
    long[] markChanged(long[] ids, FeedCoverage coverage) {
        synchronized (table) {
            for (long id : ids) {
                PendingRow pendingRow = pendingRows.get(id);
                if (pendingRow != null) {
                    pendingRow.markChanged();
                }
            }
            return table.markChanged(ids, coverage, clock.getAsLong());
        }
    }

    /** Exempts from proofs every row in {@code slots} that a server may send, or have sent, after {@code fromNanos}. */
    void stopTracking(BitSet slots, long fromNanos) {
        synchronized (table) {
            pendingRows.values().forEach(PendingRow::markChanged);
        }
        table.stopTracking(slots, fromNanos - MAX_TRACKED_FETCH_NANOS);
    }

    /** The rows of one store call. Not thread-safe. */
    final class Batch {
        private final RequiredGroups groups;
        private final List<Long> ids = new ArrayList<>();
        private final PendingRow.Call call;

        private Batch(RequiredGroups groups, long startNanos) {
            this.groups = groups;
            call = new PendingRow.Call(startNanos);
        }

        @CanIgnoreReturnValue
        PendingRow requestRow(long id) {
            PendingRow earlier = pendingRows.get(id);
            if (earlier != null && groups.isRecent(earlier.call().startNanos, call.startNanos)) {
                return earlier;
            }
            PendingRow pendingRow = new PendingRow(call, ids.size());
            pendingRows.put(id, pendingRow);
            ids.add(id);
            return pendingRow;
        }

        /** Returns a future that completes when the store has answered or failed. */
        @CanIgnoreReturnValue
        CompletableFuture<?> startFetch() {
            if (ids.isEmpty()) {
                return CompletableFuture.completedFuture(true);
            }
            fetchedRows.increment(ids.size());
            RowFetch fetch = source.startFetch(
                    scope, ids.stream().mapToLong(Long::longValue).toArray());
            CompletableFuture<Void> fallback = fetch.fallbackRows().thenAccept(this::acceptFallbackRows);
            // A failure ends the requests' wait, so it is reported after the fallback rows.
            return fetch.rows()
                    .exceptionallyCompose(_ -> fallback.thenCompose(_ -> fetch.rows()))
                    .whenComplete(this::completeFetch);
        }

        /** A row that lags is treated like one that was fetched that much earlier, so the same bounds on age apply. */
        private void acceptFallbackRows(List<FallbackRow<Row>> rows) {
            if (rows.isEmpty()) {
                return;
            }
            Map<Integer, CacheEntry> entries = rows.stream()
                    .collect(Collectors.toMap(FallbackRow::index, row -> createEntry(row.row(), row.lagNanos())));
            call.fallbackEntries.complete(entries);
            synchronized (table) {
                entries.forEach((index, entry) -> {
                    // Any other entry would be fetched and inserted again by every lookup.
                    if (call.startNanos - entry.currentNanos() < CacheEntry.MIN_REFRESH_AGE_NANOS
                            && entry.isSufficient(scope, groups, call.startNanos)) {
                        insertEntry(index, entry);
                    }
                });
            }
        }

        private void completeFetch(@Nullable Row[] rows, @Nullable Throwable failure) {
            // Waiting requests resume first, which keeps the insertions off their critical path.
            if (failure == null) {
                call.rows.complete(rows);
            } else {
                fetchFailures.increment();
                call.rows.completeExceptionally(failure);
            }
            synchronized (table) {
                for (int index = 0; index < ids.size(); index++) {
                    if (failure == null) {
                        insertEntry(index, createEntry(rows[index], 0));
                    }
                    pendingRows.remove(ids.get(index), new PendingRow(call, index));
                }
            }
        }

        private CacheEntry createEntry(@Nullable Row row, long lagNanos) {
            boolean tracked = lagNanos == 0 && clock.getAsLong() - call.startNanos < MAX_TRACKED_FETCH_NANOS;
            return new CacheEntry(row, call.startNanos - lagNanos, tracked ? State.TRACKED : State.EXPIRING);
        }

        private void insertEntry(int index, CacheEntry entry) {
            long id = ids.get(index);
            // The row is no longer pending here if a write has invalidated it, or a later fetch has replaced this one.
            if (new PendingRow(call, index).equals(pendingRows.get(id))) {
                table.putEntry(
                        id,
                        ValkeyKeys.getSlot(scope, id),
                        call.changedIndexes.get(index)
                                ? new CacheEntry(entry.row(), entry.currentNanos(), State.CHANGED)
                                : entry,
                        call.startNanos);
            }
        }
    }
}
