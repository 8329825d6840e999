package io.trimfan.root.admission;

import io.trimfan.root.scoring.PartitionResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The number of outputs in each partition's last result, from which a request's scores are estimated. Thread-safe. */
final class OutputCounts {
    /** Has only the partitions with several outputs, so that it costs nothing in a cluster without them. */
    private final Map<String, Integer> countByPartition = new ConcurrentHashMap<>();

    void recordResults(List<PartitionResult> results) {
        for (PartitionResult result : results) {
            if (!result.outputs().isEmpty()) {
                countByPartition.put(result.partition(), result.outputs().size());
            } else if (!countByPartition.isEmpty()) {
                countByPartition.remove(result.partition());
            }
        }
    }

    /** Returns how many more scores per candidate than one each {@code partitions} are likely to return. */
    int countExtraOutputs(List<String> partitions) {
        return countByPartition.isEmpty()
                ? 0
                : partitions.stream()
                        .mapToInt(partition -> countByPartition.getOrDefault(partition, 1) - 1)
                        .sum();
    }
}
