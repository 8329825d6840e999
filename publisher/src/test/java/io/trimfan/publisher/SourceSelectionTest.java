package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.publisher.SimulatedCluster.Publisher;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An active publisher with four standbys. */
final class SourceSelectionTest {
    private static final int ENTITY_COUNT = 1000;
    private static final int TABLE_COUNT = 20;

    private final SimulatedCluster cluster = new SimulatedCluster(3, ENTITY_COUNT, 5);
    private Publisher active;
    private List<Publisher> standbys;

    @BeforeEach
    void loadSubscribers() {
        cluster.startPublishers();
        cluster.addIndex();
        for (int count = 0; count < TABLE_COUNT; count++) {
            cluster.addTable(EMBEDDING);
        }
        cluster.checkConvergence(2_000);
        active = cluster.getActivePublisher();
        standbys =
                Stream.of(cluster.publishers).filter(peer -> !peer.isActive()).toList();
    }

    @Test
    void subscribersStayWhileAllStandbysLag() {
        List<Double> expectedCounts = listSubscriptionCounts();
        standbys.forEach(standby -> standby.node().byteNanos = 10_000);

        writeEveryRow(6);

        assertThat(standbys).allMatch(standby -> standby.engine().getStatus().lagging());
        assertThat(active.readMeter("subscriptions")).isEqualTo(standbys.size());
        assertThat(listSubscriptionCounts()).isEqualTo(expectedCounts);
        standbys.forEach(standby -> standby.node().byteNanos = 0);
        cluster.checkConvergence(10_000);
    }

    @Test
    void subscribersLeaveTheOnlyLaggingStandbyForTheOthers() {
        standbys.getFirst().node().byteNanos = 10_000;

        writeEveryRow(6);

        assertThat(standbys.getFirst().readMeter("subscriptions")).isZero();
        assertThat(active.readMeter("subscriptions")).isEqualTo(standbys.size());
    }

    @Test
    void subscribersLeaveMostStandbysIfTheirLagLasts() {
        standbys.stream().skip(1).forEach(standby -> standby.node().byteNanos = 30_000);

        writeEveryRow(16);

        assertThat(standbys.getFirst().readMeter("subscriptions")).isEqualTo(TABLE_COUNT + 1);
    }

    @Test
    void subscribersWaitForTheStandbysAfterATakeover() {
        standbys.forEach(standby -> standby.node().maxLatencyNanos = 100_000_000);
        active.node().crash();

        for (int step = 0; step < 300; step++) {
            cluster.network.runForMillis(10);
            assertThat(cluster.listActivePublishers())
                    .allMatch(publisher -> publisher.readMeter("subscriptions") <= TABLE_COUNT / 2.0);
        }
        cluster.checkConvergence(2_000);
    }

    @Test
    void slowFirstBatchCausesNoSecondTakeover() {
        cluster.store.maxFetchNanos = 450_000_000;
        active.node().setPaused(true);
        LongStream.range(0, ENTITY_COUNT).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        cluster.network.runUntil(() -> standbys.stream().anyMatch(Publisher::isActive), 5_000);
        cluster.network.runForMillis(20);
        Publisher successor =
                standbys.stream().filter(Publisher::isActive).findFirst().orElseThrow();

        successor.node().setPaused(true);
        cluster.network.runForMillis(1_300);
        successor.node().setPaused(false);
        cluster.network.runForMillis(3_000);

        assertThat(standbys).allMatch(standby -> standby.readMeter("epoch") == 2);
    }

    @Test
    void subscribersUseTheActivePublisherOnceNoStandbyIsLeft() {
        standbys.forEach(standby -> standby.node().crash());

        cluster.checkConvergence(4_000);
    }

    private List<Double> listSubscriptionCounts() {
        return standbys.stream()
                .map(standby -> standby.readMeter("subscriptions"))
                .toList();
    }

    private void writeEveryRow(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            LongStream.range(0, ENTITY_COUNT).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
            cluster.network.runForMillis(500);
        }
    }
}
