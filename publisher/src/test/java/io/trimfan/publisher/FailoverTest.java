package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.publisher.SimulatedCluster.Publisher;
import io.trimfan.publisher.SimulatedNetwork.Node;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three publishers, of which one is active. */
final class FailoverTest {
    private static final int ENTITY_COUNT = 2000;

    private final SimulatedCluster cluster = new SimulatedCluster(2, ENTITY_COUNT, 3);
    private final SimulatedNetwork network = cluster.network;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    enum Fault {
        CRASH(1_700, (node, isOn) -> node.crash()),
        PAUSE(3_700, Node::setPaused),
        ISOLATION(3_700, (node, isOn) -> node.isolated = isOn),
        STORE_ISOLATION(4_500, (node, isOn) -> node.isolatedFromStore = isOn);

        final long maxProofAgeMillis;
        final BiConsumer<Node, Boolean> action;

        Fault(long maxProofAgeMillis, BiConsumer<Node, Boolean> action) {
            this.maxProofAgeMillis = maxProofAgeMillis;
            this.action = action;
        }
    }

    @BeforeEach
    void loadSubscribers() {
        for (int count = 0; count < 6; count++) {
            cluster.addIndex();
            cluster.addTable(EMBEDDING);
        }
        cluster.startPublishers();
        cluster.checkConvergence(2_000);
    }

    @Test
    void onlyOnePublisherReadsTheStoreAndAllServe() {
        assertThat(cluster.store.fetchedRowCount).isEqualTo(ENTITY_COUNT);
        assertThat(cluster.publishers)
                .filteredOn(publisher -> publisher.readMeter("active") == 1)
                .hasSize(1);
        assertThat(cluster.publishers).allMatch(publisher -> publisher.readMeter("proof.age.seconds") < 1);
        assertThat(cluster.publishers).allMatch(publisher -> publisher.readMeter("subscriptions") > 0);
        assertThat(cluster.getActivePublisher().readMeter("subscriptions")).isLessThan(12);
    }

    @Test
    void everyPublisherDeliversABatchAtAboutTheSameTime() {
        cluster.store.writeGroups(1, NEVER, CONTENT);
        network.runUntil(() -> cluster.tables.stream().anyMatch(table -> table.rowCount > ENTITY_COUNT), 1_000);
        network.runUntil(() -> cluster.tables.stream().allMatch(table -> table.rowCount > ENTITY_COUNT), 10);
    }

    @ParameterizedTest
    @EnumSource
    void standbyTakesOverWithoutReloading(Fault fault) {
        Publisher original = cluster.getActivePublisher();
        cluster.setWriteRate(40);
        network.runForMillis(1_100);
        fault.action.accept(original.node(), true);
        network.runForMillis(10_000);
        if (fault == Fault.CRASH) {
            cluster.startPublisher(original.index());
        } else {
            fault.action.accept(original.node(), false);
        }
        network.runForMillis(2_000);
        cluster.checkConvergence(5_000);

        assertThat(cluster.getActivePublisher().index()).isNotEqualTo(original.index());
        assertThat(cluster.getActivePublisher().readMeter("epoch")).isEqualTo(2);
        assertThat(cluster.getActivePublisher().readMeter("comparisons")).isZero();
        assertThat(cluster.indexes)
                .allSatisfy(index ->
                        assertThat(index.maxProofAgeNanos).isLessThan(MILLISECONDS.toNanos(fault.maxProofAgeMillis)));
        assertThat(cluster.tables)
                .allSatisfy(
                        table -> assertThat(table.rowCount + table.copyCount).isLessThan(ENTITY_COUNT + 600));
    }

    /** A standby's first fetch is slow, because it has never run that code, and the takeover has delayed it. */
    @ParameterizedTest
    @ValueSource(ints = {20, 440})
    void takeoverWithdrawsNoRow(int maxFetchMillis) {
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(maxFetchMillis);
        cluster.getActivePublisher().node().crash();
        LongStream.range(0, ENTITY_COUNT).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        for (int step = 0; step < 60; step++) {
            network.runForMillis(50);
            assertThat(cluster.publishers).allMatch(publisher -> publisher.countStaleRows() == 0);
        }
        cluster.checkConvergence(0);
    }

    @Test
    void standbyThatIsCutOffFromEverythingDoesNotTakeOver() {
        Publisher active = cluster.getActivePublisher();
        Node standby = cluster.publishers[(active.index() + 1) % 3].node();
        standby.isolated = true;
        standby.isolatedFromStore = true;
        network.runForMillis(10_000);
        standby.isolated = false;
        standby.isolatedFromStore = false;
        cluster.checkConvergence(5_000);
        assertThat(cluster.getActivePublisher()).isEqualTo(active);
    }

    @Test
    void restartedStandbyReplacesAnActivePublisherThatHasLostTheStore() {
        Publisher original = cluster.getActivePublisher();
        List<Publisher> standbys =
                Stream.of(cluster.publishers).filter(peer -> !peer.isActive()).toList();
        standbys.forEach(standby -> standby.node().crash());
        original.node().isolatedFromStore = true;
        cluster.store.deleteEntity(1);
        network.runForMillis(5_000);
        standbys.forEach(standby -> cluster.startPublisher(standby.index()));
        cluster.checkConvergence(8_000);
        assertThat(cluster.tables).allMatch(table -> table.rowCount == ENTITY_COUNT);
    }

    @Test
    void subscribersLeaveAStandbyThatLags() {
        Publisher active = cluster.getActivePublisher();
        List<Publisher> standbys =
                Stream.of(cluster.publishers).filter(peer -> !peer.isActive()).toList();
        standbys.forEach(standby -> standby.node().byteNanos = 10_000);
        for (int round = 0; round < 10; round++) {
            LongStream.range(0, ENTITY_COUNT / 2).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
            network.runForMillis(500);
        }
        assertThat(standbys).allMatch(standby -> standby.readMeter("subscriptions") == 0);
        assertThat(cluster.indexes).allMatch(index -> index.getProofAgeNanos() < MILLISECONDS.toNanos(700));
        standbys.forEach(standby -> standby.node().byteNanos = 0);
        cluster.checkConvergence(20_000);
        assertThat(cluster.getActivePublisher()).isEqualTo(active);
    }

    /** The feed named these rows before the standbys' last proof, so it does not make them fetch the rows again. */
    @Test
    void standbyCompletesABatchThatArrivedInPart() {
        Publisher original = cluster.getActivePublisher();
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(8_000);
        LongStream.range(0, 400).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        network.runForMillis(700);
        Stream.of(cluster.publishers)
                .filter(publisher -> !publisher.isActive())
                .forEach(standby -> standby.node().byteNanos = 50_000);
        CheckedIndex index = cluster.indexes.getFirst();
        assertThat(index.entryById).hasSize(ENTITY_COUNT - 400);
        double fetchedCount = original.readMeter("fetch.rows");
        network.runUntil(() -> original.readMeter("fetch.rows") > fetchedCount, 8_000);
        network.runForMillis(500);
        original.node().crash();
        Stream.of(cluster.publishers).forEach(publisher -> publisher.node().byteNanos = 0);
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(20);
        cluster.checkConvergence(5_000);
    }

    @Test
    void forkOfTwoActivePublishersIsRepairedByItsDifference() {
        Publisher original = cluster.getActivePublisher();
        Publisher standby = cluster.publishers[(original.index() + 1) % 3];
        standby.node().isolated = true;
        network.runUntil(standby::isActive, 5_000);
        LongStream.range(0, 50).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        network.runForMillis(2_000);
        standby.node().isolated = false;
        cluster.checkConvergence(5_000);
        assertThat(cluster.getActivePublisher()).isEqualTo(standby);
        assertThat(cluster.tables)
                .allSatisfy(table -> assertThat(table.rowCount).isBetween(ENTITY_COUNT + 100L, ENTITY_COUNT + 150L));
    }

    @Test
    void indexLosesTheRowsThatWereDeletedWhileEveryPublisherWasDown() {
        List.of(cluster.publishers).forEach(publisher -> publisher.node().crash());
        LongStream.range(0, ENTITY_COUNT / 2).forEach(cluster.store::deleteEntity);
        network.runForMillis(70_000);
        assertThat(cluster.tables.getFirst().subscription.isConnected()).isFalse();
        cluster.startPublishers();
        cluster.checkConvergence(2_000);
        assertThat(cluster.tables.getFirst().subscription.isConnected()).isTrue();
        assertThat(cluster.indexes.getFirst().entryById).hasSize(ENTITY_COUNT / 2);
    }
}
