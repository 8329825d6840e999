package io.trimfan.root.status;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one zone.
 *
 * @param usedCount those in this root's subset
 * @param delayMs the median of the used leaves'
 * @param utilization the mean of the leaves'
 */
public record ZoneSummary(
        String zone,
        int leafCount,
        long usedCount,
        long failedCount,
        long slowCount,
        @Nullable Double delayMs,
        @Nullable Double utilization) {
    static List<ZoneSummary> summarizeZones(List<PartitionSummary> partitions) {
        Map<String, List<LeafSummary>> leavesByZone = new TreeMap<>();
        for (PartitionSummary partition : partitions) {
            for (LeafSummary leaf : partition.leaves()) {
                if (leaf.zone() != null && partition.model() != null) {
                    leavesByZone
                            .computeIfAbsent(leaf.zone(), _ -> new ArrayList<>())
                            .add(leaf);
                }
            }
        }
        return leavesByZone.entrySet().stream()
                .map(entry -> summarizeZone(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static ZoneSummary summarizeZone(String zone, List<LeafSummary> leaves) {
        return new ZoneSummary(
                zone,
                leaves.size(),
                leaves.stream().filter(LeafSummary::used).count(),
                leaves.stream().filter(leaf -> leaf.state().isFailed()).count(),
                leaves.stream()
                        .filter(leaf -> leaf.state() == LeafSummary.State.SLOW)
                        .count(),
                Statistics.computeMedian(leaves, LeafSummary::delayMs),
                Statistics.computeMean(leaves, LeafSummary::utilization));
    }
}
