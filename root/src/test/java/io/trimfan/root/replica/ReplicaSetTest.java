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
    private static final int SUBSET_SIZE = 3;
    private static final Set<LeafEndpoint> ENDPOINTS = Stream.of("a", "b", "c", "d", "e")
            .map(id -> new LeafEndpoint(id, "p0", id))
            .collect(toSet());
    private static final long STEP_NANOS = MILLISECONDS.toNanos(50);

    private final WorkerFixture worker = new WorkerFixture();
    private final ReplicaSet replicas = new ReplicaSet(worker.context, "p0", new ReplicaOrder(ROOT_ORDINAL, null));
    private long nowNanos;

    @BeforeEach
    void connectSubset() {
        replicas.updateEndpoints(ENDPOINTS, SUBSET_SIZE);
        replicas.maintainConnections(0);
        worker.connections.keySet().forEach(address -> worker.acceptConnection(address, Message.MAX_PROTOCOL_VERSION));
    }

    @Test
    void subsetStartsAtRingOffsetAndSharesRequestsEvenly() {
        assertThat(worker.connections).containsOnlyKeys("d", "e", "a");
        assertThat(countSelections().values()).hasSize(3).allMatch(count -> count > 280 && count < 390);
    }

    @Test
    void failedReplicaIsReplacedByNextInRing() {
        worker.connections.get("e").onClose(new ConnectException());
        replicas.maintainConnections(0);
        assertThat(countSelections()).containsOnlyKeys("d", "a");

        worker.acceptConnection("b", Message.MAX_PROTOCOL_VERSION);

        assertThat(countSelections()).containsOnlyKeys("d", "a", "b");
    }

    @Test
    void ejectedReplicaIsSelectedOnlyIfNoOtherMatches() {
        worker.connections.get("d").getMonitor().recordRequest(-MILLISECONDS.toNanos(50));

        assertThat(countSelections()).containsOnlyKeys("e", "a");
        assertThat(selectOnly(worker.connections.get("d"))).isSameAs(worker.connections.get("d"));
    }

    @Test
    void pausingReplicaIsSelectedOnlyIfNoOtherMatches() {
        LeafConnection pausing = worker.connections.get("d");

        pausing.onMessage(new Message.PauseNotice(true), 0);
        assertThat(countSelections()).containsOnlyKeys("e", "a");
        assertThat(selectOnly(pausing)).isSameAs(pausing);

        pausing.onMessage(new Message.PauseNotice(false), 0);
        assertThat(countSelections()).containsOnlyKeys("d", "e", "a");
    }

    @Test
    void busyAndWithdrawnReplicasAreAvoided() {
        var _ = worker.connections
                .get("d")
                .sendRequest(WorkerFixture.createRequest(1), WorkerFixture.SIGNATURE, new RecordingListener());
        worker.connections.get("e").onMessage(new Message.Withdrawal(), 0);

        assertThat(countSelections()).containsOnlyKeys("a", "d");
        assertThat(countSelections().get("d")).isLessThan(80);
    }

    @Test
    void replicaWithSeveralPendingCallsGetsNoCallWhileAnotherIsIdle() {
        for (int requestId = 0; requestId < 8; requestId++) {
            worker.connections
                    .get("d")
                    .sendRequest(
                            WorkerFixture.createRequest(requestId), WorkerFixture.SIGNATURE, new RecordingListener());
        }

        assertThat(countSelections()).containsOnlyKeys("e", "a");
    }

    @Test
    void callsWithOneSeedKeepTheirReplicaAsItsPendingCountGrows() {
        LeafConnection first = replicas.selectConnection(_ -> 0, false, 1, 0);
        for (int requestId = 0; requestId < 8; requestId++) {
            first.sendRequest(WorkerFixture.createRequest(requestId), WorkerFixture.SIGNATURE, new RecordingListener());
            assertThat(replicas.selectConnection(_ -> 0, false, 1, 0)).isSameAs(first);
        }

        assertThat(replicas.selectConnection(_ -> 0, false, 2, 0)).isNotSameAs(first);
    }

    @Test
    void fullSendQueuesAreReportedAsCongestion() {
        assertThat(replicas.isCongested()).isFalse();
        worker.links.values().forEach(link -> link.setWritable(false));

        assertThat(replicas.selectConnection(_ -> 0, true, 1, 0)).isNull();
        assertThat(replicas.isCongested()).isTrue();
    }

    @Test
    void deregisteredReplicaIsKeptUntilItsConnectionCloses() {
        replicas.updateEndpoints(Set.of(), SUBSET_SIZE);
        worker.connections.get("e").onClose(null);
        replicas.maintainConnections(0);

        assertThat(replicas.getReplicas())
                .extracting(replica -> replica.getEndpoint().leafId())
                .containsExactly("d", "a");
        assertThat(countSelections()).containsOnlyKeys("d", "a");
    }

    @Test
    void slowReplicaIsAvoidedAtOnceAndReturnsUnaided() {
        recordLatencies(3 * STEP_NANOS, Set.of("e"));
        assertThat(countSelections().getOrDefault("e", 0L)).isLessThan(3);
        recordLatencies(17 * STEP_NANOS, Set.of("e"));
        assertThat(countSelections()).containsOnlyKeys("d", "a");

        recordLatencies(20 * STEP_NANOS, Set.of());
        assertThat(countSelections().get("e")).isGreaterThan(280);
    }

    @Test
    void silentReplicaIsReplacedUntilItAnswers() {
        worker.connections.get("e").getMonitor().recordRequest(-MILLISECONDS.toNanos(200));
        replicas.maintainConnections(0);
        worker.acceptConnection("b", Message.MAX_PROTOCOL_VERSION);
        assertThat(countSelections()).containsOnlyKeys("d", "a", "b");

        worker.connections.get("e").getMonitor().recordUntimedAnswer(0);
        replicas.maintainConnections(0);
        assertThat(listMembers(replicas)).containsExactly("d", "e", "a");
    }

    @Test
    void silentReplicaIsUsedIfTheSparesAreDown() {
        LeafConnection silent = worker.connections.get("e");
        silent.getMonitor().recordRequest(-MILLISECONDS.toNanos(200));
        replicas.maintainConnections(0);
        for (String address : List.of("b", "c", "d", "a")) {
            worker.connections.get(address).onClose(new ConnectException());
            replicas.maintainConnections(0);
        }

        assertThat(countSelections()).containsOnlyKeys("e");
    }

    @Test
    void briefOrSharedSlowdownsReplaceNoReplica() {
        for (int count = 0; count < 5; count++) {
            recordLatencies(10 * STEP_NANOS, Set.of("e"));
            recordLatencies(20 * STEP_NANOS, Set.of());
        }
        recordLatencies(80 * STEP_NANOS, Set.of("d", "e", "a"));

        assertThat(worker.connections).containsOnlyKeys("d", "e", "a");
    }

    @Test
    void partitionIsStalledOnlyIfAConnectionIsSilentAndNoOtherIsAsQuick() {
        recordLatencies(10 * STEP_NANOS, Set.of("a"));
        worker.connections.get("d").getMonitor().recordRequest(nowNanos);
        assertThat(replicas.isStalled(nowNanos + STEP_NANOS)).isFalse();

        worker.connections.get("e").getMonitor().recordRequest(nowNanos);
        assertThat(replicas.isStalled(nowNanos)).isFalse();
        // By then the slow replica's estimate has decayed.
        assertThat(replicas.isStalled(nowNanos + 100 * STEP_NANOS)).isTrue();
    }

    @Test
    void preferredReplicaComesFirstUnlessItIsEjected() {
        LeafConnection preferred = worker.connections.get("d");
        preferred.sendRequest(WorkerFixture.createRequest(1), WorkerFixture.SIGNATURE, new RecordingListener());
        assertThat(replicas.selectConnection(connection -> preferred.equals(connection) ? 0 : 1, true, 1, 0))
                .isSameAs(preferred);

        preferred.onMessage(new Message.PauseNotice(true), 0);

        assertThat(replicas.selectConnection(connection -> preferred.equals(connection) ? 0 : 1, true, 1, 0))
                .isNotNull()
                .isNotSameAs(preferred);
    }

    @ParameterizedTest
    @CsvSource({"40, 8, 4", "100, 8, 4", "16, 8, 8", "1, 8, 24", "1, 1, 4", "0, 2, 6"})
    void subsetIsLargerWithFewPartitions(int partitionCount, int workerCount, int expectedSize) {
        assertThat(ConnectionPool.computeSubsetSize(partitionCount, workerCount))
                .isEqualTo(expectedSize);
    }

    /** Each serving leaf answers once per step: after 40 ms if it is one of {@code slowLeafIds}, and otherwise after 2 ms. */
    private void recordLatencies(long durationNanos, Set<String> slowLeafIds) {
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
            nowNanos += STEP_NANOS;
            worker.connections.forEach((leafId, connection) -> {
                if (connection.getAnnouncement() != null) {
                    long sentNanos = nowNanos - MILLISECONDS.toNanos(slowLeafIds.contains(leafId) ? 40 : 2);
                    connection.getMonitor().recordRequest(sentNanos);
                    connection.getMonitor().recordAnswer(sentNanos, nowNanos);
                }
            });
            replicas.maintainConnections(nowNanos);
        }
    }

    private static List<String> listMembers(ReplicaSet replicaSet) {
        return replicaSet.getReplicas().stream()
                .map(Replica::createStatus)
                .filter(status -> status.health() != Health.STANDBY)
                .map(ReplicaStatus::leafId)
                .toList();
    }

    private LeafConnection selectOnly(LeafConnection eligible) {
        return replicas.selectConnection(
                connection -> eligible.equals(connection) ? 0 : ReplicaSet.INELIGIBLE, true, 1, 0);
    }

    private Map<String, Long> countSelections() {
        return new SplittableRandom(1)
                .longs(1000)
                .mapToObj(seed -> replicas.selectConnection(_ -> 0, true, seed, nowNanos))
                .collect(groupingBy(LeafConnection::getLeafId, counting()));
    }
}
