package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.ADDED;
import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.COUNTS;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static io.trimfan.publisher.SimulatedStore.QUALITY;
import static io.trimfan.publisher.SimulatedStore.TAGS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.RowStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What one publisher promises its subscribers. */
final class StreamTest {
    private static final int ENTITY_COUNT = 2000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, ENTITY_COUNT, 1);
    private final SimulatedNetwork network = cluster.network;
    private final SimulatedStore store = cluster.store;
    private final CheckedIndex index = cluster.addIndex();
    private final CheckedTable table = cluster.addTable(EMBEDDING, TAGS, QUALITY);

    @Test
    void loadSendsEachRowOnce() {
        loadSubscribers();
        assertThat(table.rowCount).isEqualTo(ENTITY_COUNT);
        assertThat(index.entryCount).isEqualTo(ENTITY_COUNT);
        assertThat(store.fetchedRowCount).isEqualTo(ENTITY_COUNT);
    }

    @Test
    void writesArriveWithinTheFreshnessBound() {
        loadSubscribers();
        cluster.setWriteRate(200);
        long batchCount = index.batchCount;
        network.runForMillis(10_000);
        assertThat(index.batchCount - batchCount).isBetween(39L, 41L);
        assertThat(index.maxProofAgeNanos).isLessThan(MILLISECONDS.toNanos(700));
        cluster.checkConvergence(5_000);
    }

    @Test
    void idleSubscriberGetsUnderOneKilobytePerSecond() {
        loadSubscribers();
        long wireBytes = table.node.receivedBytes;
        long countedBytes = table.byteCount;
        network.runForMillis(10_000);
        assertThat(table.node.receivedBytes - wireBytes).isLessThan(2_000);
        assertThat(table.byteCount).isEqualTo(countedBytes);
    }

    @Test
    void writeOfUnreadGroupArrivesAsCopy() {
        loadSubscribers();
        LongStream.range(0, 100).forEach(id -> store.writeGroups(id, NEVER, COUNTS));
        LongStream.range(100, 130).forEach(id -> store.writeGroups(id, NEVER, ADDED));
        cluster.checkConvergence(1_000);
        assertThat(table.copyCount).isEqualTo(100);
        assertThat(table.rowCount).isEqualTo(ENTITY_COUNT + 30);
    }

    @Test
    void copiesResumeAfterManyRowsWithoutAny() {
        loadSubscribers();
        LongStream.range(0, 1000).forEach(id -> store.writeGroups(id, NEVER, CONTENT));
        network.runForMillis(1_000);
        LongStream.range(0, 1000).forEach(id -> store.writeGroups(id, NEVER, COUNTS));
        cluster.checkConvergence(1_000);
        assertThat(table.copyCount).isGreaterThan(980);
    }

    @Test
    void tableGetsOnlyItsAllowanceAndThenEachOrdinalOnce() {
        cluster.limits = new TableLimits(1 << 30, 0);
        loadSubscribers();
        table.subscription.setByteAllowance(0);
        long byteCount = table.byteCount;
        for (int round = 0; round < 10; round++) {
            LongStream.range(0, 100).forEach(id -> store.writeGroups(id, NEVER, CONTENT));
            network.runForMillis(4_000);
        }
        assertThat(table.byteCount).isEqualTo(byteCount);
        table.subscription.setByteAllowance(1000);
        network.runForMillis(1_000);
        table.node.resetConnections();
        network.runForMillis(1_000);
        assertThat(table.byteCount - byteCount).isBetween(1000L, 1200L);
        assertThat(table.subscription.isAllowanceSpent()).isTrue();
        table.subscription.setByteAllowance(RowStream.UNLIMITED_BYTES);
        cluster.checkConvergence(1_000);
        assertThat(table.rowCount - ENTITY_COUNT).isBetween(100L, 300L);
    }

    @Test
    void narrowedTableGetsNoRowAgain() {
        loadSubscribers();
        table.narrowFeatures(Signature.of(List.of(TAGS)));
        store.writeGroups(1, NEVER, CONTENT);
        cluster.checkConvergence(1_000);
        assertThat(table.rowCount + table.copyCount).isEqualTo(ENTITY_COUNT + 1);
    }

    @Test
    void closedSubscriptionLeavesNoConnection() {
        loadSubscribers();
        table.subscription.close();
        long batchCount = table.batchCount;
        network.runForMillis(1_000);
        assertThat(table.batchCount).isEqualTo(batchCount);
        assertThat(table.node.endpoints).isEmpty();
        assertThat(cluster.getActivePublisher().readMeter("subscriptions")).isEqualTo(1);
    }

    @Test
    void interruptedLoadContinuesWhereItWas() {
        table.node.byteNanos = 20_000;
        cluster.startPublishers();
        network.runUntil(() -> table.rowCount > ENTITY_COUNT / 2, 10_000);
        assertThat(table.batchCount).isZero();
        table.node.resetConnections();
        cluster.checkConvergence(10_000);
        assertThat(table.rowCount).isLessThanOrEqualTo(ENTITY_COUNT + cluster.maxBlockOrdinalCount);
    }

    @Test
    void stalledSubscriberHoldsOnlyItsWindow() {
        SimulatedCluster large = new SimulatedCluster(1, 30_000, 1);
        large.startPublishers();
        CheckedTable stalled = large.addTable(EMBEDDING, TAGS);
        stalled.node.byteNanos = 100;
        large.network.runUntil(() -> stalled.rowCount > 0, 1_000);
        stalled.node.setPaused(true);
        large.network.runForMillis(3_000);
        double sentBytes = large.getActivePublisher().readMeter("sent.bytes");
        stalled.node.setPaused(false);
        large.network.runUntil(() -> stalled.batchCount > 0, 5_000);
        assertThat(sentBytes).isLessThan(1_500_000);
        assertThat(stalled.byteCount).isGreaterThan(2_500_000);
    }

    @Test
    void slowStoreWithdrawsChangedRowsAndKeepsProofsMoving() {
        loadSubscribers();
        store.maxFetchNanos = SECONDS.toNanos(8);
        LongStream.range(0, 500).forEach(id -> store.writeGroups(id, NEVER, ADDED));
        network.runForMillis(800);
        assertThat(index.entryById).hasSize(ENTITY_COUNT - 500);
        network.runForMillis(3_000);
        assertThat(index.maxProofAgeNanos).isLessThan(MILLISECONDS.toNanos(900));
        cluster.checkConvergence(6_000);
    }

    @Test
    void largeBatchOutlastsATickWithoutWithdrawingItsRows() {
        loadSubscribers();
        store.maxFetchNanos = MILLISECONDS.toNanos(440);

        for (int round = 0; round < 5; round++) {
            LongStream.range(0, ENTITY_COUNT).forEach(id -> store.writeGroups(id, NEVER, CONTENT));
            for (int step = 0; step < 20; step++) {
                network.runForMillis(50);
                assertThat(cluster.getActivePublisher().countStaleRows()).isZero();
            }
        }
        cluster.checkConvergence(1_000);
    }

    @Test
    void restoreChangesOnlyTheRowsThatDiffer() {
        loadSubscribers();
        Map<Long, SimulatedStore.Version> backup = new TreeMap<>(store.currentVersions);
        store.writeGroups(1, NEVER, CONTENT);
        store.deleteEntity(2);
        store.writeGroups(ENTITY_COUNT, NEVER, CONTENT);
        cluster.checkConvergence(1_000);
        long entryCount = index.entryCount;
        store.restoreBackup(backup);
        cluster.checkConvergence(3_000);
        assertThat(index.entryCount - entryCount).isBetween(4L, 5L);
        assertThat(table.rowCount).isEqualTo(ENTITY_COUNT + 4);
    }

    @Test
    void expiredRowLeavesTheIndexWithoutAFeedEntry() {
        long expiryNanos = SECONDS.toNanos(10);
        store.writeGroups(1, expiryNanos, CONTENT);
        loadSubscribers();
        assertThat(expiryNanos
                        + index.node.clockOffsetNanos
                        - index.entryById.get(1L).expiryNanos())
                .isBetween(0L, MILLISECONDS.toNanos(30));
        cluster.checkConvergence(10_000);
        assertThat(index.entryById).doesNotContainKey(1L);
    }

    @Test
    void supersededRowIsKeptFor32Seconds() {
        loadSubscribers();
        assertThat(measureRetentionMillis(1)).isBetween(31_000L, 34_000L);
    }

    @Test
    void backfillReusesOrdinalsAfter3SecondsAndBoundsThem() {
        cluster.limits = new TableLimits(1 << 30, 0);
        loadSubscribers();
        assertThat(measureRetentionMillis(ENTITY_COUNT)).isBetween(3_000L, 4_500L);
        cluster.checkConvergence(45_000);
        assertThat(table.ordinalCount).isLessThanOrEqualTo(ENTITY_COUNT + ENTITY_COUNT / 10);
    }

    @Test
    void supersededRowsGiveWayBeforeMemoryRunsOut() {
        loadSubscribers();
        long tableBytes = (long) cluster.getActivePublisher().readMeter("table.bytes");
        cluster.getActivePublisher().node().crash();
        cluster.limits = new TableLimits(tableBytes + tableBytes / 5, 100_000);
        loadSubscribers();
        for (int round = 0; round < 3; round++) {
            LongStream.range(0, ENTITY_COUNT).forEach(id -> store.writeGroups(id, NEVER, COUNTS));
            network.runForMillis(2_000);
            assertThat(cluster.getActivePublisher().readMeter("table.bytes"))
                    .isLessThan(cluster.limits.maxBytes() * 1.01);
        }
        cluster.checkConvergence(40_000);
    }

    private void loadSubscribers() {
        cluster.startPublishers();
        cluster.checkConvergence(2_000);
    }

    /** Returns how long the table keeps the first row that the index loses, while entities are written. */
    private long measureRetentionMillis(int writtenCount) {
        List<CheckedIndex.Entry> entries = List.copyOf(index.entryById.values());
        LongStream.range(0, writtenCount).forEach(id -> store.writeGroups(id, NEVER, COUNTS));
        network.runUntil(
                () -> entries.stream().anyMatch(entry -> !entry.equals(index.entryById.get(entry.id()))), 1000);
        for (long millis = 0; millis < 60_000; millis += 250) {
            if (!entries.stream().allMatch(table::hasRow)) {
                return millis;
            }
            store.writeGroups(0, NEVER, COUNTS);
            network.runForMillis(250);
        }
        return Long.MAX_VALUE;
    }
}
