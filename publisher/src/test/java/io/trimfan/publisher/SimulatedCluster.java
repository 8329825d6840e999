package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.ADDED;
import static io.trimfan.publisher.SimulatedStore.CONTENT;
import static io.trimfan.publisher.SimulatedStore.COUNTS;
import static io.trimfan.publisher.SimulatedStore.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.node.Credentials;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.publisher.serving.SenderSettings;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.StreamClient;
import io.trimfan.stream.relay.RelayServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A store, its publishers and their checked subscribers. */
final class SimulatedCluster {
    static final String CLUSTER_ID = "cluster";

    record Publisher(int index, Node node, PublisherEngine engine, MeterRegistry meters) {
        boolean isActive() {
            return !node.crashed && engine.getStatus().active();
        }

        double countStaleRows() {
            return countRows("stale");
        }

        double countRows(String state) {
            return meters.get("trimfan.publisher.rows")
                    .tag("state", state)
                    .gauge()
                    .value();
        }

        double countSentBytes() {
            return meters.find("trimfan.publisher.sent.bytes").counters().stream()
                    .mapToDouble(Counter::count)
                    .sum();
        }

        double readMeter(String name) {
            return meters.get("trimfan.publisher." + name)
                    .meter()
                    .measure()
                    .iterator()
                    .next()
                    .getValue();
        }
    }

    final SimulatedNetwork network;
    final SplittableRandom random;
    final Credentials credentials = Credentials.generate(null);
    final List<String> addresses;
    final Publisher[] publishers;
    final List<CheckedIndex> indexes = new ArrayList<>();
    final List<CheckedTable> tables = new ArrayList<>();
    final List<RuntimeException> failures = new ArrayList<>();
    SimulatedStore store;
    TableLimits limits = new TableLimits(1 << 30, 100_000);
    int maxBlockOrdinalCount = 100;
    int minRelayedBatchBytes = Integer.MAX_VALUE;

    private final int entityCount;
    private int writeRate;

    SimulatedCluster(long seed, int entityCount, int publisherCount) {
        network = new SimulatedNetwork(seed);
        random = network.random;
        store = new SimulatedStore(network);
        this.entityCount = entityCount;
        addresses = IntStream.range(0, publisherCount)
                .mapToObj(index -> "publisher-" + index + ":1")
                .toList();
        publishers = new Publisher[publisherCount];
        for (long id = 0; id < entityCount; id++) {
            store.writeGroups(id, NEVER, CONTENT, COUNTS);
        }
        writeRandomRows();
    }

    /** Starts every publisher, and returns once all have the table. */
    void startPublishers() {
        IntStream.range(0, publishers.length).forEach(this::startPublisher);
        network.runUntil(this::arePublishersLoaded, 10_000);
    }

    boolean arePublishersLoaded() {
        return List.of(publishers).stream().allMatch(publisher -> publisher.engine.isLoaded());
    }

    void crashPublishers() {
        List.of(publishers).forEach(publisher -> publisher.node().crash());
    }

    /** Replaces the publisher's previous run, which must have crashed. */
    void startPublisher(int index) {
        startPublisher(index, store);
    }

    void startPublisher(int index, SimulatedStore publisherStore) {
        Node node = network.new Node(addresses.get(index));
        MeterRegistry meters = new SimpleMeterRegistry();
        PublisherEngine engine = new PublisherEngine(
                new PublisherSettings(
                        "publisher-" + index,
                        credentials,
                        limits,
                        random.nextLong(),
                        new SenderSettings(maxBlockOrdinalCount, minRelayedBatchBytes)),
                node,
                node,
                publisherStore.connect(node),
                meters,
                failures::add);
        node.listenerFactory = engine::createListener;
        engine.setPeers(CLUSTER_ID, addresses);
        engine.start();
        publishers[index] = new Publisher(index, node, engine, meters);
    }

    List<Publisher> listActivePublishers() {
        return List.of(publishers).stream().filter(Publisher::isActive).toList();
    }

    Publisher getActivePublisher() {
        assertThat(listActivePublishers()).hasSize(1);
        return listActivePublishers().getFirst();
    }

    CheckedIndex addIndex() {
        Node node = network.new Node("root-" + indexes.size());
        CheckedIndex index = new CheckedIndex(node, store);
        var _ = createClient(node, credentials, CLUSTER_ID).subscribeIndex(index);
        indexes.add(index);
        return index;
    }

    CheckedTable addTable(Feature... features) {
        return addTable(false, features);
    }

    CheckedTable addRelayingTable(Feature... features) {
        return addTable(true, features);
    }

    private CheckedTable addTable(boolean hasRelay, Feature... features) {
        Node node = network.new Node("leaf-" + tables.size());
        Signature signature = Signature.of(List.of(features));
        CheckedTable table = new CheckedTable(node, store, signature);
        StreamClient client = createClient(node, credentials, CLUSTER_ID);
        if (hasRelay) {
            RelayServer relay = new RelayServer(credentials, _ -> {});
            node.listenerFactory = relay::createListener;
            client.enableRelay(relay, node.address);
        }
        table.subscription = client.subscribeRows(signature, table);
        tables.add(table);
        return table;
    }

    StreamClient createClient(Node node, Credentials clientCredentials, String clusterId) {
        StreamClient client = new StreamClient(node, node, clientCredentials, node.address, store::hasSameRows);
        client.setPublishers(clusterId, addresses);
        return client;
    }

    /** Sets the writes per second, in steps of 20. They favor some entities, and include creations, deletions and TTLs. */
    void setWriteRate(int rate) {
        writeRate = rate;
    }

    /** Stops the writes, and checks that every subscriber then has exactly the store's rows, with a recent proof. */
    void checkConvergence(long millis) {
        checkConvergence(millis, true);
    }

    /** Like {@link #checkConvergence(long)}, but the subscribers may lack rows, as long as all lack the same ones. */
    void checkPartialConvergence(long millis) {
        checkConvergence(millis, false);
    }

    private void checkConvergence(long millis, boolean expectsAllRows) {
        writeRate = 0;
        network.runForMillis(millis);
        assertThat(failures).isEmpty();
        assertThat(network.protocolFailures).isEmpty();
        assertThat(listActivePublishers()).hasSize(1);
        Map<Long, Long> expectedRevisions = store.currentVersions.values().stream()
                .filter(version -> store.findLiveVersion(version.id()) != null)
                .collect(toMap(
                        SimulatedStore.Version::id, version -> version.row().getRevision()));
        if (!expectsAllRows) {
            expectedRevisions.keySet().retainAll(indexes.getFirst().entryById.keySet());
        }
        for (CheckedIndex index : indexes) {
            assertThat(index.entryById.values().stream()
                            .collect(toMap(CheckedIndex.Entry::id, CheckedIndex.Entry::revision)))
                    .isEqualTo(expectedRevisions);
            assertThat(index.batchCount).isPositive();
            assertThat(index.getProofAgeNanos()).isLessThan(SECONDS.toNanos(1));
            for (CheckedTable table : tables) {
                assertThat(index.entryById.values()).allMatch(table::hasRow);
            }
        }
    }

    private void writeRandomRows() {
        network.scheduleAfter(MILLISECONDS.toNanos(50), this::writeRandomRows);
        for (int count = 0; count < writeRate / 20; count++) {
            long id = random.nextInt(random.nextBoolean() ? 10 : entityCount + entityCount / 10);
            long expiryNanos = network.getNanoTime() + MILLISECONDS.toNanos(random.nextLong(1, 2000));
            switch (random.nextInt(12)) {
                case 0 -> store.deleteEntity(id);
                case 1 -> store.writeGroups(id, expiryNanos, CONTENT, COUNTS);
                case 2 -> store.writeGroups(id, NEVER, ADDED);
                case 3, 4 -> store.writeGroups(id, NEVER, CONTENT);
                default -> store.writeGroups(id, NEVER, COUNTS);
            }
        }
    }
}
