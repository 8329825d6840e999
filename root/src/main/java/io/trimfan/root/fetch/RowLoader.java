package io.trimfan.root.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.root.fetch.CacheEntry.State;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;

/**
 * Inserts the fetched rows of one scope into a {@link RowCacheTable}, and orders those insertions with the changes that race with
 * them. Concurrent lookups share the fetch of a row. Thread-safe.
 */
final class RowLoader {
    /** Proofs apply only to rows that took less to fetch, since a slower fetch may have spanned a change of the server. */
    static final long MAX_TRACKED_FETCH_NANOS = SECONDS.toNanos(1);

    private final Scope scope;
    private final RowCacheTable table;
    private final LongSupplier clock;
    private final ConcurrentMap<Long, PendingRow> pendingRows = new ConcurrentHashMap<>();

    RowLoader(Scope scope, RowCacheTable table, LongSupplier clock) {
        this.scope = scope;
        this.table = table;
        this.clock = clock;
    }

    /** Returns a recent fetch of the row, or else a new one, which it adds to {@code batch} for the caller to start. */
    @CanIgnoreReturnValue
    PendingRow requestRow(long id, RequiredGroups groups, long nowNanos, List<PendingRow> batch) {
        PendingRow earlier = pendingRows.get(id);
        if (earlier != null && groups.isRecent(earlier.startNanos, nowNanos)) {
            return earlier;
        }
        PendingRow row = new PendingRow(this, new EntityKey(scope, id), nowNanos);
        pendingRows.put(id, row);
        batch.add(row);
        return row;
    }

    /** Ends the fetch of {@code row}, and caches its entry unless a write has invalidated it or a later fetch has replaced it. */
    void insertRow(PendingRow row, int shard) {
        CacheEntry entry = row.entry.resultNow().orElse(null);
        long id = row.key.id();
        synchronized (table) {
            if (entry != null && row.equals(pendingRows.get(id))) {
                table.putEntry(
                        id,
                        shard,
                        row.changed
                                ? new CacheEntry(entry.row(), entry.currentNanos(), State.CHANGED, entry.ttlEndNanos())
                                : entry,
                        row.startNanos);
            }
            pendingRows.remove(id, row);
        }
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

    /** Returns the IDs of the changed rows that are popular enough to fetch again before their next use. */
    long[] applyTransitions(List<RowTransition> transitions, List<String> requiredGroups, FeedCoverage coverage) {
        synchronized (table) {
            for (RowTransition transition : transitions) {
                PendingRow pendingRow = pendingRows.get(transition.key().id());
                if (pendingRow != null) {
                    pendingRow.changed = true;
                }
            }
            return table.applyTransitions(transitions, requiredGroups, coverage, clock.getAsLong());
        }
    }
}
