package io.trimfan.publisher.residency;

import static java.util.stream.Collectors.groupingBy;

import io.trimfan.stream.wire.LeafCapacity;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The leaves' recent reports, and which of them limits the resident set. Thread-safe. */
final class LeafCapacities {
    /*
     * A leaf that cannot hold the set gets plain frames, and roots avoid it. That is cheap while most replicas of its partition hold
     * the set, so a leaf with much less memory than its peers is ignored. The comparison is of memory and not of ordinals, because a
     * canary's replicas rightly hold fewer. A whole partition with plain frames makes every request fetch all of its rows, which is
     * worse than any resident set of a useful size.
     */

    /** Leaves report once per second. */
    private static final int RETENTION_TICK_COUNT = 20;

    private static final double MIN_MEMORY_FRACTION = 0.75;

    record Report(String nodeId, LeafCapacity capacity, long tick) {}

    private final Map<String, Report> reportByNode = new ConcurrentHashMap<>();

    void addReport(String nodeId, LeafCapacity capacity, long tick) {
        reportByNode.put(nodeId, new Report(nodeId, capacity, tick));
    }

    void expireReports(long tick) {
        reportByNode.values().removeIf(report -> tick - report.tick > RETENTION_TICK_COUNT);
    }

    /** Returns the report with the fewest ordinals among those that count. */
    Optional<Report> findLimitingReport() {
        return listPartitions().stream()
                .flatMap(LeafCapacities::selectTypicalReplicas)
                .filter(report -> report.capacity.ordinalCount() >= LeafCapacity.MIN_ORDINAL_COUNT)
                .min(Comparator.comparingInt((Report report) -> report.capacity.ordinalCount())
                        .thenComparing(Report::nodeId));
    }

    /** Returns the number of leaves of the largest partition, or 1. */
    int countReplicas() {
        return listPartitions().stream().mapToInt(List::size).max().orElse(1);
    }

    private Collection<List<Report>> listPartitions() {
        return reportByNode.values().stream()
                .collect(groupingBy(report -> String.valueOf(report.capacity.partition())))
                .values();
    }

    private static Stream<Report> selectTypicalReplicas(List<Report> replicas) {
        long medianBytes = replicas.stream()
                .mapToLong(report -> report.capacity.memoryBytes())
                .sorted()
                .toArray()[replicas.size() / 2];
        return replicas.stream().filter(report -> report.capacity.memoryBytes() >= MIN_MEMORY_FRACTION * medianBytes);
    }
}
