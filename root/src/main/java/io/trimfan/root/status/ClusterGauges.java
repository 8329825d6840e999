package io.trimfan.root.status;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The {@link StatusMonitor}'s findings as gauges. None has a label per leaf, and only a degraded partition has a series. */
final class ClusterGauges {
    private final MultiGauge degradedPartitions;
    private final MultiGauge rollbackTimes;
    private volatile long slowLeafCount;
    private volatile int unreachableShardCount;

    // Only the caller of recordRollbacks accesses these.
    private final Map<String, Instant> rollbackTimeByModel = new HashMap<>();
    private Map<String, Deployment> previousDeployments = Map.of();

    ClusterGauges(MeterRegistry registry) {
        degradedPartitions =
                MultiGauge.builder("trimfan.root.degraded.partition").register(registry);
        rollbackTimes = MultiGauge.builder("trimfan.root.last.rollback.timestamp.seconds")
                .register(registry);
        Gauge.builder("trimfan.root.slow.leaves", () -> slowLeafCount).register(registry);
        Gauge.builder("trimfan.root.unreachable.store.shards", () -> unreachableShardCount)
                .register(registry);
    }

    void updateGauges(List<PartitionSummary> partitions, ClusterReport report) {
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        for (PartitionSummary partition : partitions) {
            boolean hasLostLeaf = partition.leaves().size() > 1
                    || report.departures().stream()
                            .anyMatch(departure -> departure.partition().equals(partition.partition()));
            long liveCount = partition.leaves().stream()
                    .filter(leaf -> !leaf.state().isFailed())
                    .count();
            String state = switch (partition.state()) {
                case SLOW, UNAVAILABLE -> partition.state().name().toLowerCase(Locale.ROOT);
                case SERVING -> hasLostLeaf && liveCount == 1 ? "last_leaf" : null;
                case NO_MODEL -> null;
            };
            if (state != null) {
                rows.add(MultiGauge.Row.of(Tags.of("partition", partition.partition(), "state", state), 1));
            }
        }
        degradedPartitions.register(rows);
        slowLeafCount = partitions.stream()
                .flatMap(partition -> partition.leaves().stream())
                .filter(leaf -> leaf.state() == LeafSummary.State.SLOW)
                .count();
        unreachableShardCount = Collections.frequency(report.shards(), ClusterReport.Shard.UNREACHABLE);
    }

    void recordRollbacks(Map<String, Deployment> deployments, Instant now) {
        Map<String, Instant> previousTimes = Map.copyOf(rollbackTimeByModel);
        previousDeployments.forEach((model, previous) -> {
            Deployment current = deployments.get(model);
            if (current == null) {
                rollbackTimeByModel.remove(model);
            } else if (isRollback(previous, current)) {
                rollbackTimeByModel.put(model, now);
            }
        });
        previousDeployments = deployments;
        if (!rollbackTimeByModel.equals(previousTimes)) {
            List<MultiGauge.Row<?>> rows = new ArrayList<>();
            rollbackTimeByModel.forEach(
                    (model, time) -> rows.add(MultiGauge.Row.of(Tags.of("model", model), time.getEpochSecond())));
            rollbackTimes.register(rows, true);
        }
    }

    /** A root watches deployments without their histories. Any other change keeps the stable version as a rollback target. */
    private static boolean isRollback(Deployment previous, Deployment current) {
        if (!current.stableVersion().equals(previous.stableVersion())) {
            return !current.previousVersions().contains(previous.stableVersion());
        }
        Canary canary = previous.canary();
        Canary next = current.canary();
        return canary != null && (next == null || !next.version().equals(canary.version()));
    }
}
