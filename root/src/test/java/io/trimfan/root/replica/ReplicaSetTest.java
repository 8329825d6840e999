package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.transport.Message;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaSetTest {
    private static final int ROOT_ORDINAL = 1;
    private static final Set<LeafEndpoint> ENDPOINTS = Stream.of("a", "b", "c", "d", "e")
            .map(id -> new LeafEndpoint(id, "p0", id))
            .collect(toSet());
    private static final long STEP_NANOS = MILLISECONDS.toNanos(50);

    private final LaneFixture lane = new LaneFixture();
    private final ReplicaSet replicas = new ReplicaSet(lane.context, "p0", ROOT_ORDINAL);
    private long nowNanos;

    @BeforeEach
    void connectSubset() {
        replicas.updateEndpoints(ENDPOINTS, ReplicaSet.MIN_SUBSET_SIZE);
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
    void pausingReplicaIsSelectedOnlyIfNoOtherMatches() {
        LeafConnection pausing = lane.connections.get("d");

        pausing.onMessage(new Message.PauseNotice(true), 0);
        assertThat(countSelections()).containsOnlyKeys("e", "a");
        assertThat(replicas.selectConnection(pausing::equals, 1, 0)).isSameAs(pausing);

        pausing.onMessage(new Message.PauseNotice(false), 0);
        assertThat(countSelections()).containsOnlyKeys("d", "e", "a");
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
        replicas.updateEndpoints(Set.of(), ReplicaSet.MIN_SUBSET_SIZE);
        lane.connections.get("e").onClose(null);
        replicas.maintainConnections(0);

        assertThat(replicas.getReplicas())
                .extracting(replica -> replica.getEndpoint().leafId())
                .containsExactly("d", "a");
        assertThat(countSelections()).containsOnlyKeys("d", "a");
    }

    @Test
    void slowReplicaIsAvoidedAtOnceAndReplacedLater() {
        recordLatencies(Replica.MAX_SLOW_NANOS / 2, Set.of("e"));
        assertThat(countSelections()).containsOnlyKeys("d", "a");
        assertThat(listMembers(replicas)).containsExactly("d", "e", "a");

        recordLatencies(Replica.MAX_SLOW_NANOS, Set.of("e"));
        lane.acceptConnection("b", Message.MAX_PROTOCOL_VERSION);

        assertThat(listMembers(replicas)).containsExactly("d", "a", "b");
        assertThat(countSelections()).containsOnlyKeys("d", "a", "b");
    }

    @Test
    void otherLanesUseTheReplacementUntilTheExclusionExpires() {
        recordLatencies(2 * Replica.MAX_SLOW_NANOS, Set.of("e"));
        ReplicaSet otherLane = new ReplicaSet(lane.context, "p0", ROOT_ORDINAL);
        otherLane.updateEndpoints(ENDPOINTS, ReplicaSet.MIN_SUBSET_SIZE);

        otherLane.maintainConnections(nowNanos);
        assertThat(listMembers(otherLane)).containsExactly("d", "a", "b");

        lane.acceptConnection("b", Message.MAX_PROTOCOL_VERSION);
        Stream.of("d", "a").forEach(address -> lane.acceptConnection(address, Message.MAX_PROTOCOL_VERSION));
        otherLane.maintainConnections(nowNanos + SlowReplicas.EXCLUSION_NANOS);
        assertThat(listMembers(otherLane)).containsExactly("d", "e", "a");
    }

    @Test
    void briefOrSharedSlowdownsReplaceNoReplica() {
        for (int count = 0; count < 5; count++) {
            recordLatencies(Replica.MAX_SLOW_NANOS / 4, Set.of("e"));
            recordLatencies(Replica.MAX_SLOW_NANOS / 2, Set.of());
        }
        recordLatencies(2 * Replica.MAX_SLOW_NANOS, Set.of("d", "e", "a"));

        assertThat(lane.connections).containsOnlyKeys("d", "e", "a");
    }

    @Test
    void excludedReplicaIsUsedIfTheSparesAreDown() {
        recordLatencies(2 * Replica.MAX_SLOW_NANOS, Set.of("e"));
        for (String address : List.of("b", "c")) {
            lane.connections.get(address).onClose(new ConnectException());
            replicas.maintainConnections(nowNanos);
        }

        assertThat(listMembers(replicas)).contains("e");
    }

    @Test
    void partitionIsStalledOnlyIfAConnectionIsSilentAndNoOtherIsQuick() {
        lane.connections.get("d").getDetector().recordRequest(-MILLISECONDS.toNanos(50));
        assertThat(replicas.isStalled(0)).isFalse();

        Stream.of("e", "a")
                .forEach(leafId -> lane.connections.get(leafId).getDetector().recordRequest(-MILLISECONDS.toNanos(20)));
        assertThat(replicas.isStalled(0)).isTrue();

        lane.connections.get("d").getDetector().recordUntimedAnswer(0);
        lane.connections.get("d").getDetector().recordRequest(-MILLISECONDS.toNanos(20));
        assertThat(replicas.isStalled(0)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"40, 8, 3", "100, 8, 3", "16, 8, 8", "1, 8, 24", "1, 1, 3", "0, 2, 6"})
    void subsetIsLargerWithFewPartitions(int partitionCount, int laneCount, int expectedSize) {
        assertThat(ConnectionPool.computeSubsetSize(partitionCount, laneCount)).isEqualTo(expectedSize);
    }

    /** Each serving leaf answers once per step: after 40 ms if it is one of {@code slowLeafIds}, and otherwise after 2 ms. */
    private void recordLatencies(long durationNanos, Set<String> slowLeafIds) {
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
            nowNanos += STEP_NANOS;
            lane.connections.forEach((leafId, connection) -> {
                if (connection.getAnnouncement() != null) {
                    long sentNanos = nowNanos - MILLISECONDS.toNanos(slowLeafIds.contains(leafId) ? 40 : 2);
                    connection.getDetector().recordRequest(sentNanos);
                    connection.getDetector().recordAnswer(sentNanos, nowNanos);
                }
            });
            replicas.maintainConnections(nowNanos);
        }
    }

    private static List<String> listMembers(ReplicaSet replicaSet) {
        return replicaSet.getReplicas().stream()
                .map(Replica::getStatus)
                .filter(status -> status.health() != Health.STANDBY)
                .map(ReplicaStatus::leafId)
                .toList();
    }

    private Map<String, Long> countSelections() {
        return new SplittableRandom(1)
                .longs(1000)
                .mapToObj(seed -> replicas.selectConnection(_ -> true, seed, nowNanos))
                .collect(groupingBy(LeafConnection::getLeafId, counting()));
    }
}
