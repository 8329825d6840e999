package io.trimfan.ingest;

import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.store.PendingWrite;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Counts what the store has done with the rows of a load. Not thread-safe. */
final class OutcomeCounts {
    private final Queue<CompletableFuture<List<ChangeOutcome>>> pendingOutcomes = new ArrayDeque<>();
    private final Map<ChangeOutcome, Long> countByOutcome = new EnumMap<>(ChangeOutcome.class);

    /** The rows of a write that fails are not counted. */
    void addWrite(PendingWrite write) {
        pendingOutcomes.add(write.outcomes().exceptionally(_ -> List.of()));
        while (!pendingOutcomes.isEmpty() && pendingOutcomes.element().isDone()) {
            collectOldestWrite();
        }
    }

    /** Counts rows that were not sent, because the load has newer ones. */
    void addStaleRows(int rowCount) {
        if (rowCount > 0) {
            countByOutcome.merge(ChangeOutcome.STALE_EVENT, (long) rowCount, Long::sum);
        }
    }

    private void collectOldestWrite() {
        pendingOutcomes.remove().join().forEach(outcome -> countByOutcome.merge(outcome, 1L, Long::sum));
    }

    Map<ChangeOutcome, Long> awaitCounts() {
        while (!pendingOutcomes.isEmpty()) {
            collectOldestWrite();
        }
        return countByOutcome;
    }
}
