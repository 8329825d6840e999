package io.trimfan.root.status;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;

import io.trimfan.root.status.RecentTraffic.StageTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where to look first. Each is null without a measurement.
 *
 * @param busiestPartition the one with the highest utilization, among the saturated ones if there are any
 * @param slowestLeaf the one with the highest delay
 * @param medianDelayMs the delay of the median leaf
 * @param slowestStage the one that the slowest 1% of the responses spent most time in
 */
public record Bottlenecks(
        @Nullable String busiestPartition,
        @Nullable LeafSummary slowestLeaf,
        @Nullable Double medianDelayMs,
        @Nullable StageTime slowestStage) {
    static Bottlenecks of(List<PartitionSummary> partitions, RecentTraffic traffic) {
        List<LeafSummary> leaves = partitions.stream()
                .flatMap(partition -> partition.leaves().stream())
                .filter(leaf -> leaf.delayMs() != null)
                .toList();
        return new Bottlenecks(
                partitions.stream()
                        .filter(partition -> partition.utilization() != null)
                        .max(comparing(PartitionSummary::saturated)
                                .thenComparing(PartitionSummary::utilization, nullsFirst(naturalOrder())))
                        .map(PartitionSummary::partition)
                        .orElse(null),
                leaves.stream()
                        .max(comparing(LeafSummary::delayMs, nullsFirst(naturalOrder())))
                        .orElse(null),
                Statistics.computeMedian(leaves, LeafSummary::delayMs),
                traffic.stages().stream()
                        .max(comparingDouble(StageTime::tailMeanMs))
                        .orElse(null));
    }
}
