package io.trimfan.bench.check;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When one model version scored. Not thread-safe.
 *
 * @param countByTick its partition results with at least one score, by the tick in which their requests were scheduled
 */
public record VersionTickCounts(NavigableMap<Integer, Long> countByTick) {
    /** Ticks count from the end of the warm-up. */
    public static final int TICKS_PER_SECOND = 10;

    public static VersionTickCounts createEmpty() {
        return new VersionTickCounts(new TreeMap<>());
    }

    public void addResult(double scheduledAt) {
        countByTick.merge((int) (scheduledAt * TICKS_PER_SECOND), 1L, Long::sum);
    }

    void addAll(VersionTickCounts other) {
        other.countByTick.forEach((tick, count) -> countByTick.merge(tick, count, Long::sum));
    }

    /** Counts the results of the ticks {@code [startTick, endTick)}. */
    public long countResults(int startTick, int endTick) {
        return countByTick.subMap(startTick, endTick).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
