package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.core.snapshot.RowFetch.FallbackRow;
import io.trimfan.root.fetch.RowTable.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A size-bounded cache in front of the feature store. One lookup makes at most one store call, concurrent lookups share
 * the fetch of a row, and a row that is used near the end of its lifetime is refreshed without waiting. Thread-safe.
 */
public final class RowCache {
    /** The age at which a row is no longer used, counted from the start of its fetch. The promised bound is 30 s. */
    static final long MAX_AGE_NANOS = SECONDS.toNanos(29);
    /** How long the absence of an entity or group is believed, so that new posts and backfills show up promptly. */
    static final long MAX_ABSENCE_AGE_NANOS = SECONDS.toNanos(1);

    // A row's ID selects its age of refresh in this range, so that rows fetched together are not refreshed together.
    private static final long MIN_REFRESH_AGE_NANOS = SECONDS.toNanos(24);
    private static final long REFRESH_RANGE_NANOS = SECONDS.toNanos(4);

    /** Users have a table of their own, because one user's row can be as large as 40 candidates'. */
    private static final int USER_CAPACITY_DIVISOR = 8;

    private record Key(Scope scope, long id) {}

    private final RowSource source;
    private final RowTable userTable;
    private final RowTable candidateTable;
    private final ConcurrentMap<Key, PendingRow> pendingRows = new ConcurrentHashMap<>();
    private final Counter hits;
    private final Counter misses;
    private final Counter fetchFailures;

    public RowCache(RowSource source, long capacityBytes, MeterRegistry registry) {
        this.source = source;
        userTable = new RowTable(capacityBytes / USER_CAPACITY_DIVISOR);
        candidateTable = new RowTable(capacityBytes - capacityBytes / USER_CAPACITY_DIVISOR);
        hits = registry.counter("trimfan.root.cache.hits");
        misses = registry.counter("trimfan.root.cache.misses");
        fetchFailures = registry.counter("trimfan.root.fetch.failures");
    }

    /** Takes what the cache has, and starts fetching the rest. Only {@code demand} can admit a row without values. */
    public RowLookup lookUpRows(Scope scope, long[] ids, RequiredGroups groups, ValueDemand demand, long nowNanos) {
        RowLookup lookup = new RowLookup(
                ids, entry -> !isExpired(entry, nowNanos) && isSufficient(entry, scope, groups, nowNanos));
        Batch batch = new Batch(scope, groups, nowNanos);
        @Nullable Entry[] entries = getTable(scope).findEntries(ids, nowNanos);
        Row completeRow = null;
        for (int index = 0; index < ids.length; index++) {
            Entry entry = entries[index];
            if (entry == null || isExpired(entry, nowNanos) || lacksValues(ids[index], entry.row(), demand)) {
                lookup.addMiss(index, batch.requestRow(ids[index]));
                continue;
            }
            // A row that lacks a group still serves the other partitions if its refetch fails.
            lookup.setCachedRow(index, entry.row());
            // Most rows have the same shape, so the names of their groups are compared once.
            Row row = entry.row();
            boolean complete = row != null && completeRow != null && row.hasSameShape(completeRow);
            if (!complete && row != null && groups.isSatisfiedBy(scope, row)) {
                complete = true;
                completeRow = row;
            }
            if (!complete && !isRecent(entry.fetchedNanos(), groups, nowNanos)) {
                lookup.addMiss(index, batch.requestRow(ids[index]));
            } else if (nowNanos - entry.fetchedNanos() >= getRefreshAgeNanos(ids[index])) {
                batch.requestRow(ids[index]);
            }
        }
        batch.startFetch();
        hits.increment(ids.length - lookup.getMissCount());
        misses.increment(lookup.getMissCount());
        return lookup;
    }

    public void invalidateRows(Scope scope, long[] ids) {
        RowTable table = getTable(scope);
        for (long id : ids) {
            synchronized (table) {
                pendingRows.remove(new Key(scope, id));
                table.removeEntry(id);
            }
        }
    }

    private RowTable getTable(Scope scope) {
        return scope == Scope.USER ? userTable : candidateTable;
    }

    private static boolean lacksValues(long id, @Nullable Row row, ValueDemand demand) {
        return row != null && !row.hasValues() && demand.needsValues(id, row.getRevision());
    }

    private static long getRefreshAgeNanos(long id) {
        return MIN_REFRESH_AGE_NANOS + Math.unsignedMultiplyHigh(id * 0x9E37_79B9_7F4A_7C15L, REFRESH_RANGE_NANOS);
    }

    private static boolean isExpired(Entry entry, long nowNanos) {
        return nowNanos - entry.fetchedNanos() >= MAX_AGE_NANOS;
    }

    private static boolean isSufficient(Entry entry, Scope scope, RequiredGroups groups, long nowNanos) {
        return (entry.row() != null && groups.isSatisfiedBy(scope, entry.row()))
                || isRecent(entry.fetchedNanos(), groups, nowNanos);
    }

    /** Whether a fetch began recently enough that whatever it finds absent may be treated as absent. */
    private static boolean isRecent(long fetchNanos, RequiredGroups groups, long nowNanos) {
        return nowNanos - fetchNanos < MAX_ABSENCE_AGE_NANOS && fetchNanos - groups.extendedNanos() >= 0;
    }

    /** The rows that one lookup fetches itself. */
    private final class Batch {
        private final Scope scope;
        private final RowTable table;
        private final RequiredGroups groups;
        private final long startNanos;
        private final List<Key> keys = new ArrayList<>();
        private final PendingRow.Call call;

        Batch(Scope scope, RequiredGroups groups, long startNanos) {
            this.groups = groups;
            this.scope = scope;
            table = getTable(scope);
            this.startNanos = startNanos;
            call = new PendingRow.Call(startNanos, new CompletableFuture<>(), new CompletableFuture<>());
        }

        @CanIgnoreReturnValue
        PendingRow requestRow(long id) {
            Key key = new Key(scope, id);
            PendingRow earlier = pendingRows.get(key);
            if (earlier != null && isRecent(earlier.call().startNanos(), groups, startNanos)) {
                return earlier;
            }
            PendingRow pendingRow = new PendingRow(call, keys.size());
            pendingRows.put(key, pendingRow);
            keys.add(key);
            return pendingRow;
        }

        void startFetch() {
            if (!keys.isEmpty()) {
                long[] ids = keys.stream().mapToLong(Key::id).toArray();
                RowFetch fetch = source.startFetch(scope, ids);
                CompletableFuture<Void> fallback = fetch.fallbackRows().thenAccept(this::acceptFallbackRows);
                // A failure ends the requests' wait, so it is reported after the fallback rows.
                var _ = fetch.rows()
                        .exceptionallyCompose(_ -> fallback.thenCompose(_ -> fetch.rows()))
                        .whenComplete(this::completeFetch);
            }
        }

        /** A row that lags is treated like one that was fetched that much earlier, so the same bounds on age apply. */
        private void acceptFallbackRows(List<FallbackRow<Row>> rows) {
            if (rows.isEmpty()) {
                return;
            }
            Map<Integer, Entry> entries = rows.stream()
                    .collect(Collectors.toMap(
                            FallbackRow::index, row -> new Entry(row.row(), startNanos - row.lagNanos())));
            call.fallbackEntries().complete(entries);
            synchronized (table) {
                entries.forEach((index, entry) -> {
                    // Any other entry would be fetched and inserted again by every lookup.
                    if (startNanos - entry.fetchedNanos() < MIN_REFRESH_AGE_NANOS
                            && isSufficient(entry, scope, groups, startNanos)) {
                        finishRow(index, entry);
                    }
                });
            }
        }

        private void completeFetch(@Nullable Row[] rows, @Nullable Throwable failure) {
            // Waiting requests resume first, which keeps the insertions off their critical path.
            if (failure == null) {
                call.rows().complete(rows);
            } else {
                fetchFailures.increment();
                call.rows().completeExceptionally(failure);
            }
            synchronized (table) {
                for (int index = 0; index < keys.size(); index++) {
                    finishRow(index, failure == null ? new Entry(rows[index], startNanos) : null);
                }
            }
        }

        private void finishRow(int index, @Nullable Entry entry) {
            Key key = keys.get(index);
            // The removal fails if a write has invalidated the row since the fetch began.
            if (pendingRows.remove(key, new PendingRow(call, index)) && entry != null) {
                table.putEntry(key.id, entry, startNanos);
            }
        }
    }
}
