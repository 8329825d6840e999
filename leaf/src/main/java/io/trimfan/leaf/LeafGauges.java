package io.trimfan.leaf;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.registry.admin.RegisteredLeaf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leaf's state as gauges. Only {@code trimfan_leaf_info} has the partition, so that a leaf that moves keeps its other series. Thread-safe.
 */
final class LeafGauges {
    private final String zone;
    private final MultiGauge info;
    private volatile boolean loading = true;
    private volatile boolean loadFailed;
    private volatile boolean lagging;

    LeafGauges(MeterRegistry registry, @Nullable String zone) {
        this.zone = requireNonNullElse(zone, "");
        info = MultiGauge.builder("trimfan.leaf.info").register(registry);
        Gauge.builder("trimfan.leaf.loading", () -> loading ? 1 : 0).register(registry);
        Gauge.builder("trimfan.leaf.load.failed", () -> loadFailed ? 1 : 0).register(registry);
        Gauge.builder("trimfan.leaf.lagging", () -> lagging ? 1 : 0).register(registry);
    }

    void updateGauges(LeafRecord record, ServingState state) {
        info.register(List.of(
                MultiGauge.Row.of(Tags.of("leaf", record.leafId(), "partition", record.partition(), "zone", zone), 1)));
        Deployment deployment = state.desiredState().deployment();
        loading = deployment != null && !new RegisteredLeaf(record.toEndpoint(), record).hasConverged(deployment);
        loadFailed = record.error() != null;
        lagging = !state.tables().positions().isEmpty();
    }
}
