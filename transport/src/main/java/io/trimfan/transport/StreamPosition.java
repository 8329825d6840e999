package io.trimfan.transport;

import com.google.common.collect.ImmutableMap;
import java.util.Map;

/**
 * Which of the publishers' batches a node has in whole. Two nodes can compare theirs although they follow different epochs.
 *
 * @param lastBatchByEpochId for each epoch that led to the node's rows, the batch up to which they agree with that epoch
 */
public record StreamPosition(Map<Long, Integer> lastBatchByEpochId) {
    public static final StreamPosition NONE = new StreamPosition(Map.of());

    public StreamPosition {
        lastBatchByEpochId = ImmutableMap.copyOf(lastBatchByEpochId);
    }

    /** Returns the batches that both positions have. */
    public StreamPosition intersect(StreamPosition other) {
        ImmutableMap.Builder<Long, Integer> common = ImmutableMap.builder();
        lastBatchByEpochId.forEach((epochId, batch) -> {
            Integer otherBatch = other.lastBatchByEpochId.get(epochId);
            if (otherBatch != null) {
                common.put(epochId, Math.min(batch, otherBatch));
            }
        });
        return new StreamPosition(common.buildOrThrow());
    }

    /** Returns the last batch of the {@linkplain #intersect intersection}, without building it. */
    public int findLastCommonBatch(StreamPosition other) {
        int lastBatch = 0;
        for (Map.Entry<Long, Integer> entry : lastBatchByEpochId.entrySet()) {
            lastBatch = Math.max(
                    lastBatch, Math.min(entry.getValue(), other.lastBatchByEpochId.getOrDefault(entry.getKey(), 0)));
        }
        return lastBatch;
    }

    /** Returns 0 if the position has no batch. */
    public int findLastBatch() {
        return lastBatchByEpochId.values().stream().reduce(0, Math::max);
    }
}
