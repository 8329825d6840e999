package io.trimfan.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.DeploymentVersion1;
import io.trimfan.core.deployment.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AdoptedRecordsTest {
    private static final ChangeRequest CHANGE = ChangeRequest.of("test", "");

    @Test
    void recordVersion1OfACanaryByUserIsNoLostChange() {
        Deployment initial = Deployment.of("click", "1", 7, CHANGE);
        Deployment stored = initial.startCanary(Canary.selectUsers("2", 10, Canary.Mode.USERS), CHANGE);
        ClusterState state = new ClusterState("", Catalog.EMPTY, Topology.EMPTY, Map.of("click", stored), List.of());
        Deployment version1 = Json.parse(Json.toBytes(DeploymentVersion1.of(stored)), Deployment.class, "the record");

        assertThat(new AdoptedRecords(Topology.EMPTY, version1, Map.of()).findUnknownEpoch(state))
                .isEmpty();
        assertThat(new AdoptedRecords(Topology.EMPTY, initial.deployVersion("2", CHANGE), Map.of())
                        .findUnknownEpoch(state))
                .hasValue(7);
    }

    @Test
    void onlyADifferentDigestIsALostChange() {
        Deployment stored = Deployment.of("click", "1", 7, CHANGE);
        ClusterState state = new ClusterState(
                "",
                Catalog.EMPTY,
                Topology.EMPTY,
                Map.of("click", stored),
                List.of(),
                Map.of("click", Map.of("1", "stored")),
                List.of());

        assertThat(new AdoptedRecords(Topology.EMPTY, stored, Map.of()).findUnknownEpoch(state))
                .isEmpty();
        assertThat(new AdoptedRecords(Topology.EMPTY, stored, Map.of("1", "stored")).findUnknownEpoch(state))
                .isEmpty();
        assertThat(new AdoptedRecords(Topology.EMPTY, stored, Map.of("1", "lost")).findUnknownEpoch(state))
                .hasValue(7);
    }
}
