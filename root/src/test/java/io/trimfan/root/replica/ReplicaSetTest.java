package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.transport.Message;
import java.net.ConnectException;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
    private static final int RING_OFFSET = 3;

    private final LaneFixture lane = new LaneFixture();
    private final ReplicaSet replicas = new ReplicaSet(lane.context, "p0", RING_OFFSET);

    @BeforeEach
    void connectSubset() {
        replicas.updateEndpoints(Stream.of("a", "b", "c", "d", "e")
                .map(id -> new LeafEndpoint(id, "p0", id))
                .collect(toSet()));
        replicas.maintainConnections(0);
        lane.connections.keySet().forEach(address -> lane.acceptConnection(address, Message.MAX_PROTOCOL_VERSION));
    }

    @Test
    void subsetStartsAtRingOffsetAndSharesRequestsEvenly() {
        assertThat(lane.connections).containsOnlyKeys("d", "e", "a");
        assertThat(countSelections().values()).hasSize(3).allMatch(count -> count > 280 && count < 390);
    }

    @Test
    void failedReplicaIsReplacedByNextInRing() {
        lane.connections.get("e").onClose(new ConnectException());
        replicas.maintainConnections(0);
        assertThat(countSelections()).containsOnlyKeys("d", "a");

        lane.acceptConnection("b", Message.MAX_PROTOCOL_VERSION);

        assertThat(countSelections()).containsOnlyKeys("d", "a", "b");
    }

    @Test
    void ejectedReplicaIsSelectedOnlyIfNoOtherMatches() {
        lane.connections.get("d").getDetector().recordRequest(-MILLISECONDS.toNanos(50));

        assertThat(countSelections()).containsOnlyKeys("e", "a");
        assertThat(replicas.selectConnection(
                        connection -> connection.getLeafId().equals("d"), 1, 0))
                .isSameAs(lane.connections.get("d"));
    }

    @Test
    void busyAndWithdrawnReplicasAreAvoided() {
        var _ = lane.connections
                .get("d")
                .sendRequest(LaneFixture.createRequest(1), LaneFixture.SIGNATURE, null, new RecordingListener());
        lane.connections.get("e").onMessage(new Message.Withdrawal(), 0);

        assertThat(countSelections()).containsOnlyKeys("a");
    }

    @Test
    void fullSendQueuesAreReportedAsCongestion() {
        assertThat(replicas.isCongested()).isFalse();
        lane.links.values().forEach(link -> link.setWritable(false));

        assertThat(replicas.selectConnection(_ -> true, 1, 0)).isNull();
        assertThat(replicas.isCongested()).isTrue();
    }

    @Test
    void deregisteredReplicaIsKeptUntilItsConnectionCloses() {
        replicas.updateEndpoints(Set.of());
        lane.connections.get("e").onClose(null);
        replicas.maintainConnections(0);

        assertThat(replicas.getReplicas())
                .extracting(replica -> replica.getEndpoint().leafId())
                .containsExactly("d", "a");
        assertThat(countSelections()).containsOnlyKeys("d", "a");
    }

    private Map<String, Long> countSelections() {
        return new SplittableRandom(1)
                .longs(1000)
                .mapToObj(seed -> replicas.selectConnection(_ -> true, seed, 0))
                .collect(groupingBy(LeafConnection::getLeafId, counting()));
    }
}
