package io.trimfan.stream.wire;

import io.trimfan.transport.StreamPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The latest epochs that led to a table's content, oldest first. Batch numbers continue across epochs, and start at 1. */
public record EpochHistory(List<Epoch> epochs) {
    public static final EpochHistory EMPTY = new EpochHistory(List.of());

    private static final int MAX_EPOCH_COUNT = 16;

    /**
     * One term of one active publisher.
     *
     * @param id is random, because two publishers that cannot reach each other may choose the same {@code number}
     * @param inheritedBatch the last batch of the earlier epochs that this one includes
     */
    public record Epoch(int number, long id, int inheritedBatch) implements Comparable<Epoch> {
        private static final Epoch NONE = new Epoch(0, 0, 0);
        private static final Comparator<Epoch> ORDER =
                Comparator.comparingInt(Epoch::number).thenComparingLong(Epoch::id);

        @Override
        public int compareTo(Epoch other) {
            return ORDER.compare(this, other);
        }
    }

    public EpochHistory {
        epochs = List.copyOf(epochs);
    }

    public boolean hasEpoch() {
        return !epochs.isEmpty();
    }

    public Epoch selectLatest() {
        return epochs.isEmpty() ? Epoch.NONE : epochs.getLast();
    }

    public EpochHistory appendEpoch(Epoch epoch) {
        List<Epoch> extended =
                new ArrayList<>(epochs.subList(Math.max(0, epochs.size() - MAX_EPOCH_COUNT + 1), epochs.size()));
        extended.add(epoch);
        return new EpochHistory(extended);
    }

    /** Returns the last batch that means the same in both histories: 0 if none does, and the maximum if they are equal. */
    public int findLastCommonBatch(EpochHistory other) {
        for (int index = epochs.size() - 1; index >= 0; index--) {
            int otherIndex = other.epochs.indexOf(epochs.get(index));
            if (otherIndex >= 0) {
                return Math.min(findLastIncludedBatch(index), other.findLastIncludedBatch(otherIndex));
            }
        }
        return 0;
    }

    /** Returns the position of a node that has this history's batches up to {@code lastBatch}. */
    public StreamPosition toStreamPosition(int lastBatch) {
        Map<Long, Integer> lastBatchByEpochId = new HashMap<>();
        for (int index = 0; index < epochs.size(); index++) {
            lastBatchByEpochId.put(epochs.get(index).id(), Math.min(lastBatch, findLastIncludedBatch(index)));
        }
        return new StreamPosition(lastBatchByEpochId);
    }

    private int findLastIncludedBatch(int epochIndex) {
        return epochs.stream()
                .skip(epochIndex + 1L)
                .mapToInt(Epoch::inheritedBatch)
                .min()
                .orElse(Integer.MAX_VALUE);
    }
}
