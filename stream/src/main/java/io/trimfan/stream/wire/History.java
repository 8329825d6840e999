package io.trimfan.stream.wire;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The latest epochs that led to a table's content, oldest first. Batch numbers continue across epochs, and start at 1. */
public record History(List<Epoch> epochs) {
    public static final History EMPTY = new History(List.of());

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

    public History {
        epochs = List.copyOf(epochs);
    }

    public Epoch selectLatest() {
        return epochs.isEmpty() ? Epoch.NONE : epochs.getLast();
    }

    public History appendEpoch(Epoch epoch) {
        List<Epoch> extended =
                new ArrayList<>(epochs.subList(Math.max(0, epochs.size() - MAX_EPOCH_COUNT + 1), epochs.size()));
        extended.add(epoch);
        return new History(extended);
    }

    /** Returns the last batch that means the same in both histories: 0 if none does, and the maximum if they are equal. */
    public int findLastCommonBatch(History other) {
        for (int index = epochs.size() - 1; index >= 0; index--) {
            int otherIndex = other.epochs.indexOf(epochs.get(index));
            if (otherIndex >= 0) {
                return Math.min(findLastIncludedBatch(index), other.findLastIncludedBatch(otherIndex));
            }
        }
        return 0;
    }

    private int findLastIncludedBatch(int epochIndex) {
        return epochs.stream()
                .skip(epochIndex + 1L)
                .mapToInt(Epoch::inheritedBatch)
                .min()
                .orElse(Integer.MAX_VALUE);
    }
}
