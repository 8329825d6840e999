package io.trimfan.root.fetch;

import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.store.backend.StoreFutures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of one request and scope, some of which may still be on their way. Not thread-safe. */
public final class RowLookup {
    private record Miss(int index, PendingRow row, boolean optional) {}

    private final long[] ids;
    private final RequiredGroups groups;
    private final long startNanos;
    private final @Nullable Row[] rows;
    private final BitSet deletedIndexes = new BitSet(0);
    private final BitSet overdueIndexes = new BitSet(0);
    private final Predicate<EntityKey> hasShardFault;
    private final List<Miss> misses = new ArrayList<>();

    RowLookup(long[] ids, RequiredGroups groups, Predicate<EntityKey> hasShardFault, long startNanos) {
        this.hasShardFault = hasShardFault;
        this.groups = groups;
        this.ids = ids;
        this.startNanos = startNanos;
        rows = new Row[ids.length];
    }

    void setCachedRow(int index, @Nullable Row row) {
        rows[index] = row;
    }

    void setCachedDeletion(int index) {
        deletedIndexes.set(index);
    }

    /** Marks a cached row whose change must have been used by now. It is dropped unless its shard has a fault. */
    void markOverdue(int index) {
        overdueIndexes.set(index);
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
        return StoreFutures.combineAll(misses.stream().map(miss -> miss.row.entry));
    }

    /** Whether the store has answered every miss of a completed lookup. A malformed row is an answer. */
    public boolean isAnswered() {
        for (Miss miss : misses) {
            Throwable failure = miss.row.failure;
            if (failure != null && StoreFutures.translateFailure(failure).getCode() != Code.DATA_LOSS) {
                return false;
            }
        }
        return true;
    }

    /** Returns why {@link #collectRows} lists failed rows. */
    public String describeFailure() {
        return misses.stream()
                .map(miss -> miss.row.failure)
                .filter(Objects::nonNull)
                .map(Throwable::toString)
                .findFirst()
                .orElse("the feature store returned no current row before the fetch timeout");
    }

    /** Ends the lookup with the rows that have arrived. The others count as failed. */
    public FetchedRows collectRows() {
        BitSet failedIndexes = new BitSet();
        for (Miss miss : misses) {
            CacheEntry entry = miss.row.entry.getNow(Optional.empty()).orElse(null);
            if (entry != null && !entry.isExpired(startNanos)) {
                rows[miss.index] = entry.row();
                deletedIndexes.set(miss.index, entry.isDeleted());
                // What a stale replica lacks may have been written since.
                if (startNanos - entry.currentNanos() >= CacheEntry.MAX_ABSENCE_AGE_NANOS
                        && !entry.hasGroups(miss.row.key.scope(), groups)) {
                    failedIndexes.set(miss.index);
                }
            } else if (overdueIndexes.get(miss.index) && !hasShardFault.test(miss.row.key)) {
                rows[miss.index] = null;
                failedIndexes.set(miss.index);
            } else if (!miss.optional) {
                failedIndexes.set(miss.index);
            }
        }
        deletedIndexes.andNot(failedIndexes);
        return new FetchedRows(ids, rows, failedIndexes, deletedIndexes).unifyDuplicates();
    }
}
