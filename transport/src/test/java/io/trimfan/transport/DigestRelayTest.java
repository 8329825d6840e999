package io.trimfan.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Json;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Digests among nodes of which only some speak {@link Message#DIGEST_PROTOCOL_VERSION}. */
class DigestRelayTest {
    private static final Topology TOPOLOGY =
            Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));

    private final Deployment deployment = Deployment.of("click", "1", 1, ChangeRequest.of("test", ""));
    private final DesiredState withDigests = new DesiredState(TOPOLOGY, deployment, Map.of("1", "digest"));
    private final DesiredState withoutDigests = new DesiredState(TOPOLOGY, deployment);
    private final RegistryRecords records = new RegistryRecords();

    @Test
    void olderPeerGetsNoUnknownKey() {
        for (int version = Message.MIN_PROTOCOL_VERSION; version < Message.DIGEST_PROTOCOL_VERSION; version++) {
            assertThat(new String(Json.toBytes(withDigests.toMessage(version)), UTF_8))
                    .doesNotContain("digest");
        }
        assertThat(withDigests.toMessage(Message.DIGEST_PROTOCOL_VERSION)).isEqualTo(withDigests);
    }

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
