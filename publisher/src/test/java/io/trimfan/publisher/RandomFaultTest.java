package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CLICKS;
import static io.trimfan.publisher.SimulatedStore.EMBEDDING;
import static io.trimfan.publisher.SimulatedStore.QUALITY;
import static io.trimfan.publisher.SimulatedStore.SHARES;
import static io.trimfan.publisher.SimulatedStore.TAGS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.publisher.SimulatedCluster.Publisher;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.RowStream;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Overlapping faults under writes. The subscribers check every value and proof as it arrives, and must converge afterwards. The
 * property {@code trimfan.seeds} sets the number of runs.
 */
final class RandomFaultTest {
    private static final int FAULT_COUNT = 20;
    private static final int MAX_FAULT_MILLIS = 8_000;

    private SimulatedCluster cluster;
    private SplittableRandom random;
    private int minRelayedBatchBytes = Integer.MAX_VALUE;
    private Map<Long, SimulatedStore.Version> backup;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("trimfan.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void proofsHoldAndSubscribersConverge(long seed) {
        runFaults(seed, () -> {});
    }

    /** Slow links keep several loads of one table in progress during each fault. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void relayedTablesConverge(long seed) {
        runFaults(seed, () -> {
            if (cluster.tables.size() < 14) {
                for (int count = 0; count < 2; count++) {
                    Node node = cluster.addRelayingTable(CLICKS, QUALITY).node;
                    node.byteNanos = random.nextLong(50_000, 1_000_000);
                    cluster.network.scheduleAfter(MILLISECONDS.toNanos(MAX_FAULT_MILLIS), () -> node.byteNanos = 0);
                }
            }
        });
    }

    /** Every table that has a peer on its publisher is redirected. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void tablesWithRelayedBatchesConverge(long seed) {
        minRelayedBatchBytes = 0;
        runFaults(seed, () -> {
            while (cluster.tables.size() < 10) {
                cluster.addRelayingTable(CLICKS, QUALITY);
            }
        });
    }

    /** The faults overlap the recovery of the ordinals and the standbys' chain. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void subscribersConvergeAfterRestartsOfAllPublishers(long seed) {
        minRelayedBatchBytes = seed % 2 == 0 ? 0 : Integer.MAX_VALUE;
        runFaults(seed, () -> {
            while (cluster.tables.size() < 7) {
                cluster.addRelayingTable(CLICKS, QUALITY);
            }
            if (random.nextInt(3) == 0
                    && Stream.of(cluster.publishers).noneMatch(publisher -> publisher.node().crashed)) {
                cluster.crashPublishers();
                IntStream.range(0, cluster.publishers.length).forEach(cluster::startPublisher);
                for (Publisher publisher : cluster.publishers) {
                    applyTemporarily(isOn -> publisher.node().byteNanos = isOn ? random.nextLong(30_000) : 0);
                }
                cluster.network.runForMillis(random.nextInt(2_500));
            }
        });
    }

    private void runFaults(long seed, Runnable actionBeforeFault) {
        cluster = new SimulatedCluster(seed, 300, 1 + (int) (seed % 3));
        random = cluster.random;
        // Few spare ordinals are reused early, and blocks of a few ordinals let a fault interrupt a pass.
        cluster.limits = new TableLimits(1 << 30, random.nextBoolean() ? 150 : 100_000);
        cluster.maxBlockOrdinalCount = random.nextInt(2, 40);
        cluster.minRelayedBatchBytes = minRelayedBatchBytes;
        backup = new TreeMap<>(cluster.store.currentVersions);
        cluster.setWriteRate(60);
        cluster.addIndex();
        cluster.addTable(EMBEDDING, TAGS, QUALITY);
        cluster.startPublishers();
        cluster.addIndex();
        cluster.addTable(CLICKS, SHARES);
        // Shares its blocks with the first table.
        cluster.addTable(EMBEDDING, TAGS, QUALITY);
        for (int count = 0; count < FAULT_COUNT; count++) {
            cluster.network.runForMillis(random.nextInt(random.nextBoolean() ? 500 : 4_000));
            actionBeforeFault.run();
            injectFault();
        }
        cluster.network.runForMillis(MAX_FAULT_MILLIS);
        // A read that is never answered is repeated after 10 s.
        cluster.checkConvergence(25_000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void proofsHoldWhileTheResidentSetChanges(long seed) {
        int entityCount = 2_000;
        cluster = new SimulatedCluster(seed, entityCount, 1 + (int) (seed % 3));
        random = cluster.random;
        cluster.maxBlockOrdinalCount = random.nextInt(10, 100);
        backup = new TreeMap<>(cluster.store.currentVersions);
        cluster.setWriteRate(60);
        cluster.addIndex();
        cluster.addIndex();
        cluster.startPublishers();
        SimulatedRequests requests = new SimulatedRequests(cluster, entityCount + entityCount / 10);
        requests.idsPerTick = 1_000;
        SimulatedLeaf leaf = new SimulatedLeaf(cluster, "p0", 1 << 20, 3_000);

        for (int count = 0; count < FAULT_COUNT / 2; count++) {
            cluster.network.runForMillis(random.nextInt(random.nextBoolean() ? 500 : 6_000));
            switch (random.nextInt(3)) {
                case 0 -> leaf.ordinalCount = random.nextInt(1_100, leaf.ordinalCount + 200);
                case 1 -> requests.shufflePopularity();
                default -> {}
            }
            injectFault();
        }
        cluster.network.runForMillis(MAX_FAULT_MILLIS);
        requests.idsPerTick = 0;

        cluster.checkPartialConvergence(25_000);
        assertThat(leaf.table.ordinalCount).isLessThanOrEqualTo(leaf.ordinalCount);
        assertThat(cluster.indexes.getFirst().entryById).hasSizeGreaterThan(600);
    }

    private void injectFault() {
        Publisher publisher =
                random.nextBoolean() && !cluster.listActivePublishers().isEmpty()
                        ? cluster.listActivePublishers().getFirst()
                        : cluster.publishers[random.nextInt(cluster.publishers.length)];
        CheckedTable table = cluster.tables.get(random.nextInt(cluster.tables.size()));
        Node subscriber = random.nextBoolean() ? table.node : cluster.indexes.get(random.nextInt(2)).node;
        Node node = random.nextInt(3) == 0 ? subscriber : publisher.node();
        int shard = random.nextInt(SimulatedStore.SHARD_COUNT);
        switch (random.nextInt(14)) {
            case 0, 1 -> restartPublisher(publisher);
            case 2 -> applyTemporarily(node::setPaused);
            case 3, 4 -> applyTemporarily(isOn -> node.isolated = isOn);
            case 5 -> applyTemporarily(isOn -> node.isolatedFromStore = isOn);
            case 6 -> node.resetConnections();
            case 7 -> cluster.store.interruptFeed(publisher.node());
            case 8 -> restoreBackup();
            case 9 -> applyTemporarily(isOn -> cluster.store.isShardDown[shard] = isOn);
            case 10 -> applyTemporarily(isOn -> cluster.store.maxFetchNanos = MILLISECONDS.toNanos(isOn ? 1500 : 20));
            case 11 ->
                applyTemporarily(isOn ->
                        table.subscription.setByteAllowance(isOn ? random.nextInt(2000) : RowStream.UNLIMITED_BYTES));
            case 12 -> applyTemporarily(isOn -> node.maxLatencyNanos = MILLISECONDS.toNanos(isOn ? 600 : 2));
            default -> applyTemporarily(isOn -> node.byteNanos = isOn ? 100_000 : 0);
        }
    }

    private void restartPublisher(Publisher publisher) {
        if (!publisher.node().crashed) {
            applyTemporarily(isOn -> {
                if (isOn) {
                    publisher.node().crash();
                } else {
                    cluster.startPublisher(publisher.index());
                }
            });
        }
    }

    private void restoreBackup() {
        Map<Long, SimulatedStore.Version> nextBackup = new TreeMap<>(cluster.store.currentVersions);
        cluster.store.restoreBackup(backup);
        backup = nextBackup;
    }

    private void applyTemporarily(Consumer<Boolean> fault) {
        fault.accept(true);
        cluster.network.scheduleAfter(
                MILLISECONDS.toNanos(random.nextInt(MAX_FAULT_MILLIS)), () -> fault.accept(false));
    }
}
