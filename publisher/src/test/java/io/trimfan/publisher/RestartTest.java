package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.publisher.SimulatedCluster.Publisher;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.wire.IndexKeys;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All publishers start together, with or without the subscribers of earlier ones. */
final class RestartTest {
    private static final int ENTITY_COUNT = 2000;
    private static final int CHANGED_COUNT = 100;

    private SimulatedCluster cluster = new SimulatedCluster(5, ENTITY_COUNT, 5);

    @Test
    void tablesGetOnlyTheRowsThatChangedDuringTheOutage() {
        loadSubscribers();
        cluster.crashPublishers();
        LongStream.range(0, CHANGED_COUNT).forEach(id -> cluster.store.writeGroups(7 * id, NEVER, CONTENT));
        cluster.store.deleteEntity(1);
        cluster.store.writeGroups(ENTITY_COUNT, NEVER, CONTENT);
        cluster.network.runForMillis(60_000);

        cluster.startPublishers();
        cluster.checkConvergence(2_000);

        assertThat(cluster.tables)
                .allSatisfy(table -> assertThat(table.rowCount).isEqualTo(ENTITY_COUNT + CHANGED_COUNT + 1));
    }

    @Test
    void standbysHaveTheRecoveredRows() {
        loadSubscribers();
        cluster.crashPublishers();
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(800);
        cluster.startPublishers();
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(20);
        cluster.getActivePublisher().node().crash();

        cluster.addTable(EMBEDDING);
        cluster.checkConvergence(5_000);

        assertThat(cluster.tables)
                .allSatisfy(table -> assertThat(table.rowCount).isEqualTo(ENTITY_COUNT));
    }

    @Test
    void pausedTableGetsTheRowsThatItMissedBeforeTheOutage() {
        loadSubscribers();
        CheckedTable table = cluster.tables.getFirst();
        table.subscription.setByteAllowance(0);
        cluster.network.runForMillis(500);
        LongStream.range(0, CHANGED_COUNT).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        cluster.network.runForMillis(2_000);
        cluster.crashPublishers();
        cluster.startPublishers();

        table.subscription.setByteAllowance(RowStream.UNLIMITED_BYTES);
        cluster.checkConvergence(2_000);

        assertThat(table.rowCount).isEqualTo(ENTITY_COUNT + CHANGED_COUNT);
    }

    /** The root gets both writes in one block, so the first one's rows are recovered with the second one's batch. */
    @Test
    void interruptedPassEndsWithAllOfItsRows() {
        cluster.maxBlockOrdinalCount = ENTITY_COUNT;
        loadSubscribers();
        CheckedTable table = cluster.tables.getFirst();
        Node root = cluster.indexes.getFirst().node;
        table.subscription.setByteAllowance(0);
        root.setPaused(true);
        root.resetConnections();
        cluster.network.runForMillis(500);
        LongStream.range(0, CHANGED_COUNT).forEach(id -> cluster.store.writeGroups(id, NEVER, CONTENT));
        cluster.network.runForMillis(1_000);
        table.subscription.setByteAllowance(1);
        cluster.network.runForMillis(500);
        cluster.store.writeGroups(CHANGED_COUNT, NEVER, CONTENT);
        cluster.network.runForMillis(1_000);
        root.setPaused(false);
        cluster.network.runForMillis(2_000);
        int passBatch = table.subscription.getPosition().pass().findLastBatch();
        assertThat(table.subscription.getPosition().baseBatch()).isLessThan(passBatch);
        cluster.crashPublishers();
        cluster.startPublishers();

        for (int step = 0; step < 1_000 && table.subscription.getPosition().baseBatch() < passBatch; step++) {
            table.subscription.setByteAllowance(1);
            cluster.network.runForMillis(20);
        }

        assertThat(table.subscription.getPosition().baseBatch()).isEqualTo(passBatch);
        assertThat(table.rowCount).isGreaterThanOrEqualTo(ENTITY_COUNT + CHANGED_COUNT);
        table.subscription.setByteAllowance(RowStream.UNLIMITED_BYTES);
        cluster.checkConvergence(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryContinuesAtAnotherRoot(boolean isSilent) {
        int entityCount = IndexKeys.REQUEST_ORDINAL_COUNT + 1000;
        cluster = new SimulatedCluster(5, entityCount, 1);
        cluster.maxBlockOrdinalCount = 2048;
        cluster.addIndex();
        loadSubscribers();
        cluster.crashPublishers();
        Node publisher = startPublishersUntilOneIsActive().node();

        cluster.indexes.forEach(index -> index.node.maxLatencyNanos = MILLISECONDS.toNanos(200));
        cluster.network.runUntil(() -> cluster.indexes.stream().anyMatch(index -> index.visitedKeyCount > 0), 1_000);
        CheckedIndex source = cluster.indexes.stream()
                .max(Comparator.comparingLong(index -> index.visitedKeyCount))
                .orElseThrow();
        cluster.network.runUntil(() -> publisher.receivedBytes > IndexKeys.REQUEST_ORDINAL_COUNT, 1_000);
        source.node.isolated = isSilent;
        source.node.crash();
        cluster.indexes.remove(source);
        cluster.indexes.forEach(index -> index.node.maxLatencyNanos = MILLISECONDS.toNanos(2));
        cluster.checkConvergence(6_000);

        assertThat(cluster.indexes).anyMatch(index -> index.visitedKeyCount == 1000);
        assertThat(cluster.tables)
                .allSatisfy(table -> assertThat(table.rowCount).isEqualTo(entityCount));
    }

    @Test
    void tablesAreReplacedIfNoRootHasAnIndex() {
        loadSubscribers();
        cluster.crashPublishers();
        cluster.indexes.forEach(index -> index.node.crash());
        cluster.indexes.clear();
        cluster.store.deleteEntity(0);

        cluster.addIndex();
        cluster.startPublishers();
        cluster.checkConvergence(2_000);

        assertThat(cluster.tables)
                .allSatisfy(table -> assertThat(table.rowCount).isEqualTo(2 * ENTITY_COUNT - 1));
    }

    @Test
    void publishersWithTooLittleMemoryForTheOrdinalsStartAnew() {
        loadSubscribers();
        cluster.crashPublishers();
        cluster.limits = new TableLimits(100_000, 0);

        cluster.startPublishers();
        cluster.checkPartialConvergence(20_000);

        assertThat(cluster.indexes.getFirst().visitedKeyCount).isZero();
        assertThat(cluster.indexes.getFirst().entryById).isNotEmpty();
    }

    @Test
    void standbysCopyFromEachOtherWhileTheStoreIsBeingRead() {
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(2_000);
        Publisher active = startPublishersUntilOneIsActive();

        cluster.network.runUntil(
                () -> Stream.of(cluster.publishers).allMatch(publisher -> publisher.countRows("current") > 0), 5_000);
        assertThat(active.engine().isLoaded()).isFalse();
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(20);
        cluster.network.runUntil(cluster::arePublishersLoaded, 10_000);

        double totalBytes = Stream.of(cluster.publishers)
                .mapToDouble(Publisher::countSentBytes)
                .sum();
        assertThat(cluster.publishers)
                .allSatisfy(publisher -> assertThat(publisher.countSentBytes()).isLessThan(totalBytes / 3));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void chainSurvivesAPublisherThatCannotAdvance(int index) {
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(2_000);
        Publisher active = startPublishersUntilOneIsActive();
        cluster.network.runUntil(() -> active.countRows("current") > 100, 5_000);
        cluster.store.maxFetchNanos = MILLISECONDS.toNanos(20);

        Publisher faulty = cluster.publishers[index];
        if (faulty.isActive()) {
            faulty.node().crash();
        } else {
            // It still answers its successor.
            faulty.node().unreachableAddresses = List.of(cluster.publishers).stream()
                    .filter(peer -> peer.isActive()
                            || peer.engine().getStatus().instanceId()
                                    > faulty.engine().getStatus().instanceId())
                    .map(peer -> peer.node().address)
                    .toList();
            faulty.node().isolatedFromStore = true;
        }

        cluster.network.runUntil(
                () -> Stream.of(cluster.publishers)
                        .allMatch(publisher ->
                                publisher.equals(faulty) || publisher.engine().isLoaded()),
                15_000);
        assertThat(cluster.publishers)
                .filteredOn(publisher -> !publisher.equals(faulty))
                .allMatch(publisher -> publisher.countRows("current") == ENTITY_COUNT);
    }

    private void loadSubscribers() {
        cluster.addIndex();
        IntStream.range(0, 4).forEach(_ -> cluster.addTable(EMBEDDING));
        cluster.startPublishers();
        cluster.checkConvergence(2_000);
    }

    private Publisher startPublishersUntilOneIsActive() {
        IntStream.range(0, cluster.publishers.length).forEach(cluster::startPublisher);
        for (int millis = 0; millis < 5_000 && cluster.listActivePublishers().isEmpty(); millis++) {
            cluster.network.runForMillis(1);
        }
        return cluster.getActivePublisher();
    }
}
