package io.trimfan.leaf;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.Topology;
import io.trimfan.leaf.table.TableState;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LeafGaugesTest {
    private static final ServingState STATE = new ServingState(
            new DesiredState(Topology.EMPTY, Deployment.of("click", "2", 1, ChangeRequest.of("user", ""))),
            null,
            null,
            List.of(),
            List.of(),
            TableState.EMPTY,
            null);

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final LeafGauges gauges = new LeafGauges(registry, "a");

    @Test
    void partitionLabelFollowsAMove() {
        updateGauges("p0", "2", null);
        updateGauges("p1", "2", null);

        assertThat(registry.scrape().lines().filter(line -> line.startsWith("trimfan_leaf_info")))
                .containsExactly("trimfan_leaf_info{leaf=\"l0\",partition=\"p1\",zone=\"a\"} 1");
    }

    @Test
    void leafIsLoadingUntilItServesItsVersion() {
        updateGauges("p0", "1", "the artifact is corrupt");
        assertThat(registry.scrape()).contains("trimfan_leaf_loading 1.0", "trimfan_leaf_load_failed 1.0");

        updateGauges("p0", "2", null);
        assertThat(registry.scrape()).contains("trimfan_leaf_loading 0.0", "trimfan_leaf_load_failed 0.0");
    }

    private void updateGauges(String partition, String version, @Nullable String error) {
        gauges.updateGauges(
                new LeafRecord("l0", partition, "h:1", "h:2", true, "click", version, null, List.of(version), error),
                STATE);
    }
}
