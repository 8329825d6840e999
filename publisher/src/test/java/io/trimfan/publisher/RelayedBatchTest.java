package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CLICKS;
import static io.trimfan.publisher.SimulatedStore.QUALITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.node.Credentials;
import io.trimfan.stream.relay.RelayServer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ten loaded tables with the same features, whose batches are large at 2,000 writes per second. */
final class RelayedBatchTest {
    private static final int TABLE_COUNT = 10;
    private static final int HEAVY_WRITE_RATE = 2_000;

    private final SimulatedCluster cluster = new SimulatedCluster(7, 1000, 1);

    @BeforeEach
    void loadTables() {
        cluster.minRelayedBatchBytes = 500;
        cluster.maxBlockOrdinalCount = 20;
        cluster.startPublishers();
        cluster.addIndex();
        IntStream.range(0, TABLE_COUNT).forEach(_ -> cluster.addRelayingTable(CLICKS, QUALITY));
        cluster.checkConvergence(3_000);
    }

    @Test
    void smallBatchesComeFromThePublisher() {
        cluster.setWriteRate(20);

        assertThat(listGrowingTables(table -> table.relayedRowCount, 5_000)).isEmpty();
    }

    @Test
    void publisherSendsLargeBatchesToOneTableInFive() {
        startHeavyWrites();

        assertThat(listGrowingTables(table -> table.rowCount, 5_000)).hasSize(TABLE_COUNT / 5);
        assertNoTableLags();
        cluster.checkConvergence(5_000);
    }

    @Test
    void tablesReturnToThePublisherOnceBatchesAreSmall() {
        startHeavyWrites();
        cluster.setWriteRate(20);
        cluster.network.runForMillis(31_000);

        assertThat(listGrowingTables(table -> table.relayedRowCount, 2_000)).isEmpty();
    }

    @Test
    void childrenLeaveARelayThatHasCrashed() {
        assertChildrenLeave(relay -> relay.node.crash());
    }

    @Test
    void childrenLeaveAPausedRelay() {
        assertChildrenLeave(relay -> relay.node.setPaused(true));
    }

    @Test
    void childrenLeaveASlowRelay() {
        assertChildrenLeave(relay -> relay.node.byteNanos = 400_000);
    }

    @Test
    void childrenLeaveARelayWhoseStreamIsPaused() {
        assertChildrenLeave(relay -> relay.subscription.setByteAllowance(0));
    }

    @Test
    void tablesThatCannotReachEachOtherUseThePublisher() {
        cluster.tables.forEach(table ->
                table.node.listenerFactory = new RelayServer(Credentials.generate(null), _ -> {})::createListener);
        startHeavyWrites();
        cluster.network.runForMillis(2_000);

        assertThat(listGrowingTables(table -> table.rowCount, 1_000)).hasSize(TABLE_COUNT);
        assertNoTableLags();
    }

    @Test
    void childStaysWithinItsAllowance() {
        startHeavyWrites();
        CheckedTable child =
                listGrowingTables(table -> table.relayedRowCount, 500).getFirst();
        child.subscription.setByteAllowance(3_000);
        long startBytes = child.byteCount;

        cluster.network.runForMillis(5_000);

        assertThat(child.subscription.isAllowanceSpent()).isTrue();
        assertThat(child.byteCount - startBytes).isLessThan(3_200);
        assertThat(listGrowingTables(table -> table.rowCount, 2_000)).hasSize(TABLE_COUNT / 5);
    }

    private void assertChildrenLeave(Consumer<CheckedTable> fault) {
        startHeavyWrites();
        CheckedTable relay = listGrowingTables(table -> table.rowCount, 500).getFirst();

        fault.accept(relay);
        cluster.tables.remove(relay);
        cluster.network.runForMillis(1_700);

        assertNoTableLags();
        assertThat(listGrowingTables(table -> table.rowCount, 2_000)).hasSize(TABLE_COUNT / 5);
        cluster.checkConvergence(5_000);
    }

    private void startHeavyWrites() {
        cluster.setWriteRate(HEAVY_WRITE_RATE);
        cluster.network.runForMillis(1_500);
    }

    private void assertNoTableLags() {
        assertThat(listGrowingTables(table -> table.batchCount, 300)).isEqualTo(cluster.tables);
    }

    private List<CheckedTable> listGrowingTables(ToLongFunction<CheckedTable> counter, long millis) {
        long[] startCounts = cluster.tables.stream().mapToLong(counter).toArray();
        cluster.network.runForMillis(millis);
        return IntStream.range(0, startCounts.length)
                .filter(index -> counter.applyAsLong(cluster.tables.get(index)) > startCounts[index])
                .mapToObj(cluster.tables::get)
                .toList();
    }
}
