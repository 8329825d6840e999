package io.trimfan.core.pool;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that {@link PoolPlanner} decides on.
 *
 * @param reports those of the online leaves, fixed and pooled
 * @param canaryLeafIds the leaves of the canaries by leaf, which never move
 * @param speedByLeaf the recent speeds that are known, as shares of their partitions' best
 * @param slowLeafIds the leaves that do not count as replicas
 * @param waitingPartitions those that get no leaf from another partition yet, because one of theirs may be restarting
 */
public record PoolSnapshot(
        List<PartitionDemand> demands,
        List<LeafReport> reports,
        Assignments assignments,
        Set<String> canaryLeafIds,
        Map<String, Double> speedByLeaf,
        Set<String> slowLeafIds,
        Set<String> waitingPartitions) {
    double getSpeed(LeafReport leaf) {
        return speedByLeaf.getOrDefault(leaf.leafId(), 1.0);
    }
}
