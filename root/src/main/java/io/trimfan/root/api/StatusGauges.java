package io.trimfan.root.api;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.root.scoring.ScoringService;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of the status page that alert rules need, as gauges that are computed on each scrape. */
final class StatusGauges {
    private StatusGauges() {}

    static void registerGauges(ScoringService service, MeterRegistry registry) {
        Gauge.builder("trimfan.root.unavailable.partitions", () -> countUnavailablePartitions(service.getStatus()))
                .description("Partitions with a model and no healthy replica")
                .register(registry);
        Gauge.builder("trimfan.root.unconverged.leaves", () -> countUnconvergedLeaves(service.getStatus()))
                .description("Leaves that serve another model or version than their deployment selects")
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
                .flatMap(partition -> partition.replicas().stream()
                        .filter(replica -> isUnconverged(replica, deployments.get(partition.model()))))
                .count();
    }

    private static boolean isUnconverged(ReplicaStatus replica, @Nullable Deployment deployment) {
        return deployment != null
                && replica.model() != null
                && !(deployment.model().equals(replica.model())
                        && deployment.selectVersion(replica.leafId()).equals(replica.version()));
    }
}
