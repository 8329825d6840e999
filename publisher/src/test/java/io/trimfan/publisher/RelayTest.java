package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CLICKS;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.QUALITY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Signature;
import io.trimfan.node.Credentials;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.StreamClient;
import io.trimfan.stream.relay.RelayServer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leaves that load the same table at the same time. */
final class RelayTest {
    private static final int ENTITY_COUNT = 3000;

    private final SimulatedCluster cluster = new SimulatedCluster(5, ENTITY_COUNT, 2);

    @BeforeEach
    void startPublishers() {
        cluster.startPublishers();
        cluster.addIndex();
        cluster.setWriteRate(20);
    }

    @Test
    void publishersSendEachTableOnceAndLeavesLoadItTogether() {
        long singleMillis = waitForLoads(List.of(addSlowTable()), 20_000);
        cluster.network.runForMillis(2_000);
        CheckedTable first = addSlowTable();
        cluster.network.runForMillis(100);
        List<CheckedTable> others = Stream.generate(() -> cluster.addRelayingTable(CLICKS, QUALITY))
                .limit(19)
                .toList();
        CheckedTable otherTable = cluster.addRelayingTable(CLICKS, EMBEDDING);

        waitForLoads(cluster.tables, singleMillis + 500);

        assertThat(List.of(first, otherTable)).allMatch(table -> table.relayedRowCount == 0);
        assertThat(others).allMatch(table -> table.rowCount < ENTITY_COUNT / 10);
        cluster.checkConvergence(5_000);
    }

    @Test
    void loadContinuesAfterItsRelayHasCrashed() {
        assertLoadsSurvive(first -> {
            first.node.crash();
            cluster.tables.remove(first);
        });
    }

    @Test
    void loadContinuesWhileItsRelayIsPaused() {
        assertLoadsSurvive(first -> {
            first.node.setPaused(true);
            cluster.tables.remove(first);
        });
    }

    @Test
    void loadContinuesAfterItsRelayHasDroppedAColumn() {
        assertLoadsSurvive(first -> first.narrowFeatures(Signature.of(List.of(CLICKS))));
    }

    @Test
    void loadContinuesAfterTheTrackerHasCrashed() {
        assertLoadsSurvive(_ -> cluster.getActivePublisher().node().crash());
    }

    @Test
    void idleLeafNeedsFewerRoundTripsAndThenFollowsBatches() {
        SimulatedCluster large = new SimulatedCluster(5, 50_000, 1);
        large.maxBlockOrdinalCount = 1000;
        large.startPublishers();
        large.addIndex();
        CheckedTable serving = large.addTable(EMBEDDING);
        CheckedTable idle = large.addTable(EMBEDDING);
        idle.isLeafServing = false;
        large.tables.forEach(table -> table.node.maxLatencyNanos = 200_000_000);

        large.network.runUntil(() -> idle.batchCount > 0, 20_000);
        assertThat(idle.byteCount).isGreaterThan(3 << 20);
        assertThat(serving.rowCount).isLessThan(idle.rowCount);

        large.tables.forEach(table -> table.node.maxLatencyNanos = 2_000_000);
        large.setWriteRate(200);
        large.network.runForMillis(2_000);
        large.checkConvergence(5_000);
    }

    @Test
    void loadFollowsItsListenersPace() {
        SimulatedCluster large = new SimulatedCluster(5, 50_000, 1);
        large.maxBlockOrdinalCount = 1000;
        large.startPublishers();
        CheckedTable table = large.addTable(EMBEDDING);
        long startNanos = large.network.getNanoTime();
        table.loadDelay = fraction -> startNanos + (long) (fraction * 8e9) - large.network.getNanoTime();

        // The last window needs no acknowledgement.
        assertThat(large.network.runUntil(() -> table.batchCount > 0, 8_000)).isGreaterThan(4_000);
    }

    @Test
    void relayWithoutTheTokenNeitherFeedsNorReadsATable() {
        CheckedTable first = addSlowTable();
        cluster.network.runForMillis(300);
        Node stranger = cluster.network.new Node("stranger");
        CheckedTable strangerTable = new CheckedTable(stranger, cluster.store, Signature.of(List.of(CLICKS, QUALITY)));
        StreamClient client = new StreamClient(stranger, stranger, Credentials.generate(null), "stranger");
        client.setPublishers(SimulatedCluster.CLUSTER_ID, List.of(first.node.address));
        RowStream.Subscription subscription =
                client.subscribeRows(Signature.of(List.of(CLICKS, QUALITY)), strangerTable);
        cluster.network.runForMillis(1_000);
        assertThat(subscription.isConnected()).isFalse();
        assertThat(strangerTable.byteCount).isZero();

        first.node.listenerFactory = new RelayServer(Credentials.generate(null), _ -> {})::createListener;
        CheckedTable second = cluster.addRelayingTable(CLICKS, QUALITY);
        waitForLoads(List.of(second), 8_000);
        assertThat(second.relayedRowCount).isZero();
    }

    private void assertLoadsSurvive(Consumer<CheckedTable> fault) {
        CheckedTable first = addSlowTable();
        cluster.network.runForMillis(100);
        List<CheckedTable> others = Stream.generate(() -> cluster.addRelayingTable(CLICKS, QUALITY))
                .limit(5)
                .toList();
        cluster.network.runUntil(() -> others.getLast().relayedRowCount > ENTITY_COUNT / 3, 10_000);
        fault.accept(first);

        waitForLoads(others, 10_000);

        assertThat(others).allMatch(table -> table.rowCount + table.relayedRowCount < 1.1 * ENTITY_COUNT);
        assertThat(others.stream().mapToLong(table -> table.rowCount).sum()).isLessThan(2 * ENTITY_COUNT);
        cluster.checkConvergence(15_000);
    }

    /** Its load takes several seconds. */
    private CheckedTable addSlowTable() {
        CheckedTable table = cluster.addRelayingTable(CLICKS, QUALITY);
        table.node.byteNanos = 80_000;
        return table;
    }

    @CanIgnoreReturnValue
    private long waitForLoads(List<CheckedTable> tables, long timeoutMillis) {
        return cluster.network.runUntil(() -> tables.stream().allMatch(table -> table.batchCount > 0), timeoutMillis);
    }
}
