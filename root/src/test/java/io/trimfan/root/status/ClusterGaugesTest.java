package io.trimfan.root.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ClusterGaugesTest {
    private static final ChangeRequest REQUEST = ChangeRequest.of("user", "");

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final ClusterGauges gauges = new ClusterGauges(registry);
    private Deployment deployment = Deployment.of("click", "1", 1, REQUEST);

    @Test
    void onlyDegradedPartitionsHaveSeries() {
        SampleCluster cluster = new SampleCluster();
        cluster.listLeaves("p0").forEach(SampleCluster.Leaf::kill);
        cluster.listLeaves("p1").forEach(leaf -> leaf.delayMs = 400);
        cluster.listLeaves("p2").stream().skip(1).forEach(SampleCluster.Leaf::kill);
        cluster.shards.set(0, ClusterReport.Shard.UNREACHABLE);

        assertThat(scrapeGauges(cluster))
                .containsExactly(
                        "trimfan_root_degraded_partition{partition=\"p0\",state=\"unavailable\"} 1.0",
                        "trimfan_root_degraded_partition{partition=\"p1\",state=\"slow\"} 1.0",
                        "trimfan_root_degraded_partition{partition=\"p2\",state=\"last_leaf\"} 1.0",
                        "trimfan_root_slow_leaves 3.0",
                        "trimfan_root_unreachable_store_shards 1.0");
        assertThat(scrapeGauges(new SampleCluster()))
                .containsExactly("trimfan_root_slow_leaves 0.0", "trimfan_root_unreachable_store_shards 0.0");
    }

    @Test
    void rollbacksAreToldFromOtherChangesWithoutAHistory() {
        applyChange(1, current -> current);
        applyChange(2, current -> current.startCanary(new Canary("2", 50, List.of("p0-0")), REQUEST));
        applyChange(3, current -> current.promoteCanary(REQUEST));
        applyChange(4, current -> current.deployVersion("3", REQUEST));
        assertThat(registry.scrape()).doesNotContain("rollback");

        applyChange(5, current -> current.rollBack("2", REQUEST));
        applyChange(6, current -> current.startCanary(new Canary("4", 50, List.of("p0-0")), REQUEST));
        assertThat(registry.scrape()).contains("trimfan_root_last_rollback_timestamp_seconds{model=\"click\"} 5.0");
        applyChange(7, current -> current.rollBack(null, REQUEST));
        assertThat(registry.scrape()).contains("trimfan_root_last_rollback_timestamp_seconds{model=\"click\"} 7.0");

        applyChange(8, current -> current.startCanary(new Canary("1", 50, List.of("p0-0")), REQUEST));
        applyChange(9, current -> current.rollBack(null, REQUEST));
        assertThat(registry.scrape()).contains("trimfan_root_last_rollback_timestamp_seconds{model=\"click\"} 9.0");

        gauges.recordRollbacks(Map.of(), Instant.EPOCH);
        assertThat(registry.scrape()).doesNotContain("rollback");
    }

    private void applyChange(long second, UnaryOperator<Deployment> change) {
        deployment = change.apply(deployment);
        gauges.recordRollbacks(Map.of("click", deployment.withoutHistory()), Instant.ofEpochSecond(second));
    }

    private List<String> scrapeGauges(SampleCluster cluster) {
        ClusterReport report = cluster.createReport();
        gauges.updateGauges(PartitionSummary.summarizePartitions(cluster.createStatus(), report), report);
        return registry.scrape().lines().filter(line -> !line.startsWith("#")).toList();
    }
}
