package io.trimfan.store.replicated;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityKey;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Commits changes in consecutive slices that a shard applies quickly, since it proves no read and serves no other writer
 * meanwhile. The time of an update, or of a further change of one entity, depends on the stored entity, which only the
 * previous slice's duration reveals. Other changes do not count.
 */
record ChangePacer(Function<List<RowChange>, Commit> committer, LongSupplier clock) {
    private static final int MIN_SLICE_COUNT = 32;
    private static final int MAX_SLICE_COUNT = 2048;
    private static final int MAX_GROWTH_FACTOR = 8;
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(200);

    /** Blocks. After a failure, the earlier slices remain applied. */
    Commit commitChanges(List<RowChange> changes) {
        List<ChangeResult> results = new ArrayList<>();
        long targetNanos = TARGET_NANOS;
        int sliceCount = MIN_SLICE_COUNT;
        while (results.size() < changes.size()) {
            int startIndex = results.size();
            long startNanos = clock.getAsLong();
            results.addAll(committer
                    .apply(takeSlice(changes.subList(startIndex, changes.size()), sliceCount))
                    .results());
            long elapsedNanos = Math.max(1, clock.getAsLong() - startNanos);
            if (startIndex == 0) {
                // If the round trip itself is slow, small slices would only reduce the throughput.
                targetNanos = Math.max(targetNanos, 2 * elapsedNanos);
            }
            sliceCount = Math.clamp(
                    sliceCount * targetNanos / elapsedNanos,
                    MIN_SLICE_COUNT,
                    Math.min(MAX_SLICE_COUNT, MAX_GROWTH_FACTOR * sliceCount));
        }
        return new Commit(results, completedFuture(true));
    }

    private static List<RowChange> takeSlice(List<RowChange> changes, int maxCount) {
        Set<EntityKey> keys = new HashSet<>();
        int endIndex = 0;
        for (int count = 0; count < maxCount && endIndex < changes.size(); endIndex++) {
            RowChange change = changes.get(endIndex);
            if (!keys.add(change.getKey()) || change.change().kind().isUpdate()) {
                count++;
            }
        }
        return changes.subList(0, endIndex);
    }
}
