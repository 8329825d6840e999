package io.trimfan.root.api;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.PartitionStatus;
import io.trimfan.root.scoring.ScoringService;
import java.util.List;
import java.util.Map;

/** The parts of the status page that alert rules need, as gauges that are computed on each scrape. */
final class StatusGauges {
    private StatusGauges() {}

    static void registerGauges(ScoringService service, MeterRegistry registry) {
        Gauge.builder("trimfan.root.unavailable.partitions", () -> countUnavailablePartitions(service.getStatus()))
                .description("Partitions with a model and no healthy replica")
                .register(registry);
        Gauge.builder("trimfan.root.unconverged.leaves", () -> countUnconvergedLeaves(service.getStatus()))
                .description("Leaves that serve another version than their deployment selects")
                .register(registry);
    }

    private static long countUnavailablePartitions(RootStatus status) {
        return status.partitions().stream()
                .filter(partition -> partition.model() != null)
                .filter(partition ->
                        partition.replicas().stream().noneMatch(replica -> replica.health() == Health.SERVING))
                .count();
    }

    private static long countUnconvergedLeaves(RootStatus status) {
        Map<String, Deployment> deployments = Maps.uniqueIndex(status.deployments(), Deployment::model);
        return status.partitions().stream()
                .map(PartitionStatus::replicas)
                .flatMap(List::stream)
                .filter(replica -> {
                    Deployment deployment = deployments.get(replica.model());
                    return deployment != null
                            && !deployment.selectVersion(replica.leafId()).equals(replica.version());
                })
                .count();
    }
}
