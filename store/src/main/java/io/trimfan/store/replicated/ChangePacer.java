package io.trimfan.store.replicated;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EntityKey;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.StoreBackend.Commit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Commits changes in consecutive slices, with only as many in flight as a shard applies quickly, since it proves no read and serves no
 * other writer meanwhile. The time of an update, or of a further change of one entity, depends on the stored entity, which only the
 * previous slices' durations reveal. Other changes do not count.
 */
record ChangePacer(Committer committer, LongSupplier clock) {
    private static final int MIN_WINDOW_COUNT = 32;
    private static final int MAX_WINDOW_COUNT = 2048;

    /** A full window has two slices, so that the shard applies one while the other is encoded and replicated. */
    private static final int MAX_SLICE_COUNT = MAX_WINDOW_COUNT / 2;

    private static final int MAX_GROWTH_FACTOR = 8;
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(200);

    interface Committer {
        /** Sends {@code slice}, and returns what waits for its commit. If it {@code continuesPrevious}, it applies only after that one. */
        Supplier<Commit> sendSlice(List<RowChange> slice, boolean continuesPrevious);
    }

    /** @param inFlightCount includes the slices that this one waits for */
    private record SentSlice(Supplier<Commit> commit, int count, int inFlightCount, long sentNanos) {}

    /** Blocks. After a failure, the earlier slices remain applied. */
    Commit commitChanges(List<RowChange> changes) {
        List<ChangeResult> results = new ArrayList<>();
        Queue<SentSlice> sentSlices = new ArrayDeque<>();
        long targetNanos = TARGET_NANOS;
        int windowCount = MIN_WINDOW_COUNT;
        int inFlightCount = 0;
        int nextIndex = 0;
        while (results.size() < changes.size()) {
            while (nextIndex < changes.size() && inFlightCount + MIN_WINDOW_COUNT <= windowCount) {
                int count = Math.min(MAX_SLICE_COUNT, windowCount - inFlightCount);
                List<RowChange> slice = takeSlice(changes.subList(nextIndex, changes.size()), count);
                long sentNanos = clock.getAsLong();
                inFlightCount += count;
                sentSlices.add(
                        new SentSlice(committer.sendSlice(slice, nextIndex > 0), count, inFlightCount, sentNanos));
                nextIndex += slice.size();
            }
            SentSlice oldest = sentSlices.remove();
            boolean isFirst = results.isEmpty();
            results.addAll(oldest.commit.get().results());
            inFlightCount -= oldest.count;
            long elapsedNanos = Math.max(1, clock.getAsLong() - oldest.sentNanos);
            if (isFirst) {
                // If the round trip itself is slow, small slices would only reduce the throughput.
                targetNanos = Math.max(targetNanos, 2 * elapsedNanos);
            }
            windowCount = Math.clamp(
                    oldest.inFlightCount * targetNanos / elapsedNanos,
                    MIN_WINDOW_COUNT,
                    Math.min(MAX_WINDOW_COUNT, MAX_GROWTH_FACTOR * oldest.inFlightCount));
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
