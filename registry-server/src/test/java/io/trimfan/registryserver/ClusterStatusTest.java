package io.trimfan.registryserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.registry.storage.ClusterRecord;
import java.util.List;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    private static final ClusterStatus OWN = createStatus("a", 10);

    @Test
    void laterEpochSupersedesALogOnlyOnceItIsCommitted() {
        ClusterStatus later = createStatus("a", 11);
        assertThat(OWN.isSupersededBy(List.of(later), 3)).isTrue();
        assertThat(OWN.isSupersededBy(List.of(later.withCommitted(false)), 3)).isFalse();
        assertThat(OWN.isSupersededBy(List.of(OWN, createStatus("a", 9)), 3)).isFalse();
    }

    @Test
    void otherClusterSupersedesALogOnlyWithContentOnAQuorum() {
        ClusterStatus other = createStatus("b", 20);
        ClusterStatus withoutContent = new ClusterStatus(1, other.cluster(), false, true);
        assertThat(OWN.isSupersededBy(List.of(other, other), 3)).isTrue();
        assertThat(OWN.isSupersededBy(List.of(other, other), 5)).isFalse();
        assertThat(OWN.isSupersededBy(List.of(other, createStatus("c", 20)), 3)).isFalse();
        assertThat(OWN.isSupersededBy(List.of(withoutContent, withoutContent), 3))
                .isFalse();
    }

    @Test
    void emptyLogIsNotSuperseded() {
        assertThat(ClusterStatus.readStatus(1, new DataTree()).isSupersededBy(List.of(OWN, OWN), 3))
                .isFalse();
    }

    private static ClusterStatus createStatus(String clusterId, long epoch) {
        return new ClusterStatus(1, new ClusterRecord(clusterId, epoch), true, true);
    }
}
