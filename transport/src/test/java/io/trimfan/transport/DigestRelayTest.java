package io.trimfan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Digests among nodes of which only some know them. */
class DigestRelayTest {
    private static final Topology TOPOLOGY =
            Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));

    private final Deployment deployment = Deployment.of("click", "1", 1, ChangeRequest.of("test", ""));
    private final DesiredState withDigests = new DesiredState(TOPOLOGY, deployment, Map.of("1", "digest"));
    private final DesiredState withoutDigests = new DesiredState(TOPOLOGY, deployment);
    private final RegistryRecords records = new RegistryRecords();

    @Test
    void digestsCompleteTheSameDeploymentAndOutlastItsRelay() {
        records.mergeState(withoutDigests);

        assertThat(withDigests.hasUpdateFor(withoutDigests)).isTrue();
        assertThat(records.mergeState(withDigests)).isTrue();
        assertThat(records.mergeState(withDigests)).isFalse();
        assertThat(records.mergeState(withoutDigests)).isFalse();
        assertThat(records.getDesiredState("p0")).isEqualTo(withDigests);
    }

    @Test
    void digestsDoNotApplyToALaterRevision() {
        DesiredState later = new DesiredState(TOPOLOGY, deployment.withEpoch(2));
        records.mergeState(withDigests);

        assertThat(records.mergeState(later)).isTrue();
        assertThat(records.mergeState(withDigests)).isFalse();
        assertThat(records.getDesiredState("p0")).isEqualTo(later);
    }
}
