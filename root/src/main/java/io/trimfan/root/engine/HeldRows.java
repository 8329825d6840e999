package io.trimfan.root.engine;

import io.trimfan.resident.index.ResidentRows;
import io.trimfan.root.fetch.IndexBatches;
import io.trimfan.root.fetch.IndexBatches.BatchLimit;
import io.trimfan.root.replica.LeafConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which of one fan-out's resident rows each leaf holds. Leaves that lag alike get one instance, so their frames share a payload. */
final class HeldRows {
    private final IndexBatches batches;
    private final ResidentRows resident;
    private final Map<List<BatchLimit>, ResidentRows> rowsByLimits = new HashMap<>();

    HeldRows(IndexBatches batches, ResidentRows resident) {
        this.batches = batches;
        this.resident = resident;
    }

    /** Returns the fan-out's own instance if the leaf of {@code connection} holds every row. */
    ResidentRows selectRows(LeafConnection connection) {
        List<BatchLimit> limits = connection.listBatchLimits();
        return limits.isEmpty() ? resident : rowsByLimits.computeIfAbsent(limits, this::applyLimits);
    }

    private ResidentRows applyLimits(List<BatchLimit> limits) {
        ResidentRows rows = resident;
        for (BatchLimit limit : limits) {
            rows = batches.retainHeldRows(rows, limit);
        }
        return rows;
    }
}
