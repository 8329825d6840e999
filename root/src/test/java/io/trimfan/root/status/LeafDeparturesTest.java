package io.trimfan.root.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.LeafEndpoint;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeafDeparturesTest {
    private final LeafDepartures departures = new LeafDepartures();
    private Instant now = Instant.EPOCH;
    private List<String> partitions = List.of("p0", "p1");

    @BeforeEach
    void registerLeaves() {
        assertThat(updateLeaves("p0/a", "p0/b", "p0/c", "p1/d", "p1/e")).isEmpty();
    }

    @Test
    void departureEndsWhenAnyLeafJoinsItsPartition() {
        assertThat(updateLeaves("p0/a", "p1/d")).containsExactly("b", "c", "e");
        assertThat(updateLeaves("p0/a", "p0/c", "p1/d")).containsExactly("b", "e");
        assertThat(updateLeaves("p0/a", "p0/c", "p0/new", "p1/d")).containsExactly("e");
    }

    @Test
    void leafThatChangesItsPartitionHasNotLeft() {
        assertThat(updateLeaves("p0/a", "p0/b", "p1/c", "p1/d", "p1/e")).isEmpty();
    }

    @Test
    void onlyTheLossOfRedundancyOutlastsTheRetention() {
        updateLeaves("p0/a", "p0/b", "p1/d");
        now = now.plus(LeafDepartures.RETENTION);
        assertThat(updateLeaves("p0/a", "p0/b", "p1/d")).containsExactly("c", "e");
        now = now.plusSeconds(1);
        assertThat(updateLeaves("p0/a", "p0/b", "p1/d")).containsExactly("e");
        partitions = List.of("p0");
        assertThat(updateLeaves("p0/a", "p0/b", "p1/d")).isEmpty();
    }

    /** Each of {@code leaves} is PARTITION/ID. Returns the IDs of the departures. */
    private List<String> updateLeaves(String... leaves) {
        List<LeafEndpoint> endpoints = Stream.of(leaves)
                .map(leaf -> new LeafEndpoint(leaf.substring(3), leaf.substring(0, 2), "127.0.0.1:1"))
                .toList();
        return departures.updateLeaves(endpoints, partitions, now).stream()
                .map(ClusterReport.Departure::leafId)
                .toList();
    }
}
