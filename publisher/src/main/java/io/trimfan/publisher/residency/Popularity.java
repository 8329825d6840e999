package io.trimfan.publisher.residency;

import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Says which entities are worth admitting, and which rows may be evicted for them. Only the publisher's thread uses it. */
public final class Popularity {
    /*
     * Sampled counts are Poisson variables. Comparing a candidate with the least popular row would therefore swap equally popular
     * rows for ever, and each swap costs every leaf a row. So a candidate must exceed the count of a typical unpopular row by
     * several standard deviations. See journal/resident-set.md.
     */

    private static final int MEASURED_ROW_COUNT = 512;
    private static final double MIN_EXCESS = 1;
    private static final double DEVIATION_COUNT = 3;

    /** A single sample says nothing: most IDs that are sampled once are from the long tail. */
    private static final int MIN_POPULAR_COUNT = 2;

    private final SplittableRandom random;
    private FrequencySketch sketch = new FrequencySketch(0);
    private int minPopularCount = MIN_POPULAR_COUNT;
    private int maxUnpopularCount;

    Popularity(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Whether the entity is requested significantly more often than the unpopular resident rows. */
    public boolean isPopular(long id) {
        return sketch.estimateCount(id) >= minPopularCount;
    }

    /** Whether the entity is requested no more often than the least popular eighth of the resident rows. */
    public boolean isUnpopular(long id) {
        return sketch.estimateCount(id) <= maxUnpopularCount;
    }

    /** Returns {@code ids}, most often requested first. */
    public long[] sortIds(long[] ids) {
        return IntStream.range(0, ids.length)
                .mapToLong(index -> (long) -sketch.estimateCount(ids[index]) << Integer.SIZE | index)
                .sorted()
                .map(countAndIndex -> ids[(int) countAndIndex])
                .toArray();
    }

    /** Forgets the counts if the set's size has changed by far. */
    void setRowCount(int rowCount) {
        if (!sketch.matchesSize(rowCount)) {
            sketch = new FrequencySketch(rowCount);
        }
    }

    void addSample(long id) {
        sketch.addSample(id);
    }

    /** Derives the thresholds from random rows below {@code ordinalLimit}. */
    void measureRows(PublishedRowTable table, int ordinalLimit) {
        int[] counts = random.ints(MEASURED_ROW_COUNT, 0, Math.clamp(table.getOrdinalCount(), 1, ordinalLimit))
                .filter(ordinal -> table.getState(ordinal) == RowState.CURRENT)
                .map(ordinal -> sketch.estimateCount(table.getId(ordinal)))
                .sorted()
                .toArray();
        // Unlike a quantile, the mean of the least popular quarter resolves counts below 1.
        double baseline = Arrays.stream(counts, 0, counts.length / 4).average().orElse(0);
        minPopularCount = Math.max(
                MIN_POPULAR_COUNT, (int) Math.ceil(baseline + MIN_EXCESS + DEVIATION_COUNT * Math.sqrt(baseline)));
        maxUnpopularCount = counts.length == 0 ? 0 : counts[counts.length / 8];
    }
}
