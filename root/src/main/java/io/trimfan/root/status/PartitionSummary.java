package io.trimfan.root.status;

import com.google.common.collect.Maps;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.pool.LeafLoad;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.PartitionStatus;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition with all of its leaves.
 *
 * @param utilization the mean of its leaves', or null if none reports one
 * @param saturated see {@link LeafLoad#isSaturated}
 */
public record PartitionSummary(
        String partition,
        @Nullable String model,
        State state,
        @Nullable Double utilization,
        boolean saturated,
        List<LeafSummary> leaves) {
    /** A leaf is slow if its delay is this many times the median leaf's, within the next two bounds. */
    private static final double SLOW_DELAY_FACTOR = 3;

    private static final double MIN_SLOW_DELAY_MS = 30;

    /** Applies when most leaves are slow, as in a cluster of one partition. */
    private static final double MAX_SLOW_DELAY_MS = 100;

    public enum State {
        SERVING,
        /** Every leaf that answers this root is slow. */
        SLOW,
        /** No leaf answers this root. */
        UNAVAILABLE,
        NO_MODEL
    }

    static List<PartitionSummary> summarizePartitions(RootStatus status, ClusterReport cluster) {
        Map<String, Deployment> deployments = Maps.uniqueIndex(status.deployments(), Deployment::model);
        Double medianMs = Statistics.computeMedian(cluster.leaves().values(), ClusterReport.Leaf::delayMs);
        double slowDelayMs = Math.clamp(
                SLOW_DELAY_FACTOR * Objects.requireNonNullElse(medianMs, 0.0), MIN_SLOW_DELAY_MS, MAX_SLOW_DELAY_MS);
        return status.partitions().stream()
                .map(partition -> {
                    List<LeafSummary> leaves = partition.replicas().stream()
                            .filter(replica -> !hasMovedAway(replica, partition, cluster))
                            .map(replica ->
                                    LeafSummary.of(replica, deployments.get(partition.model()), cluster, slowDelayMs))
                            .toList();
                    return new PartitionSummary(
                            partition.partition(),
                            partition.model(),
                            classifyPartition(partition, leaves),
                            Statistics.computeMean(leaves, LeafSummary::utilization),
                            LeafLoad.isSaturated(leaves.stream()
                                    .map(leaf -> cluster.registry().findLoad(leaf.leafId()))
                                    .filter(Objects::nonNull)
                                    .toList()),
                            leaves);
                })
                .toList();
    }

    /** A root keeps the old connection of a leaf that the pool has moved while that drains. */
    private static boolean hasMovedAway(ReplicaStatus replica, PartitionStatus partition, ClusterReport cluster) {
        ClusterReport.Leaf leaf = cluster.leaves().get(replica.leafId());
        return leaf != null && !leaf.partition().equals(partition.partition()) && !LeafProblems.isAnswering(replica);
    }

    private static State classifyPartition(PartitionStatus partition, List<LeafSummary> leaves) {
        if (partition.model() == null) {
            return State.NO_MODEL;
        }
        if (partition.replicas().stream().noneMatch(LeafProblems::isAnswering)) {
            return State.UNAVAILABLE;
        }
        return leaves.stream()
                        .filter(leaf -> leaf.used() && !leaf.state().isFailed())
                        .allMatch(leaf -> leaf.state() == LeafSummary.State.SLOW)
                ? State.SLOW
                : State.SERVING;
    }
}
