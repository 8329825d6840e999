package io.trimfan.microbench.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.KeyVisitor;
import io.trimfan.resident.RowBlock;
import io.trimfan.resident.RowCopies;
import io.trimfan.store.BulkWriter;
import io.trimfan.store.EntityWrite;
import io.trimfan.store.FeatureStore;
import io.trimfan.stream.IndexListener;
import io.trimfan.stream.RowListener;
import io.trimfan.stream.StreamClient;
import io.trimfan.stream.relay.RelayServer;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import io.trimfan.transport.netty.LinkServer;
import io.trimfan.transport.netty.NettyConnector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Running publishers, with subscribers that only count. The posts have the main job's 1,390 candidate features in a scratch store.
 * Subscriptions stay open for the later phases.
 */
@Command(name = "PublisherMeasurement", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class PublisherMeasurement implements Callable<Integer> {
    private static final int ROWS_PER_WRITE = 1000;
    private static final int WRITES_PER_SECOND = 50;

    @Parameters(index = "0", paramLabel = "URI")
    String uri = "";

    @Parameters(
            index = "1..*",
            paramLabel = "PHASE",
            description = "fill, index, tables:COUNT:FEATURE_COUNT, leaves:COUNT:MODEL_COUNT or updates:RATE:SECONDS.")
    List<String> phases = List.of();

    @Option(names = "--registry")
    String registryAddress = "127.0.0.1:2181";

    @Option(names = "--posts")
    int postCount = 4_000_000;

    @Option(names = "--publisher-pids", split = ",")
    List<Long> publisherPids = List.of();

    @Option(
            names = "--relays",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "For 'leaves'.")
    boolean usesRelays = true;

    private final SplittableRandom random = new SplittableRandom(1);
    private final GroupLayout layout = createLayout();
    private final List<PackedGroup> groups = createGroups(layout);
    private final List<EventLoops> eventLoops =
            Stream.generate(() -> new EventLoops("subscriber", 1)).limit(4).toList();
    private final LongAdder rowCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder batchCount = new LongAdder();
    private final LongAdder lateBatchCount = new LongAdder();
    private final LongAdder withdrawnCount = new LongAdder();
    private final LongAccumulator maxProofAgeNanos = new LongAccumulator(Math::max, 0);
    private final LongAccumulator maxDelayNanos = new LongAccumulator(Math::max, 0);
    private final LongAccumulator maxBatchGapNanos = new LongAccumulator(Math::max, 0);
    private final Map<Long, Long> writeNanosByRevision = new ConcurrentHashMap<>();
    private int clientCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PublisherMeasurement()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        try (FeatureStore store = FeatureStore.open(uri)) {
            for (String phase : phases) {
                String[] fields = phase.split(":", -1);
                long startNanos = System.nanoTime();
                List<Duration> startCpu = readCpuTimes();
                switch (fields[0]) {
                    case "fill" -> fillStore(store);
                    case "index" -> loadIndex();
                    case "tables" -> loadTables(Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
                    case "leaves" -> loadLeaves(Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
                    case "updates" -> writeUpdates(store, Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
                    default -> throw new IllegalArgumentException("phase '%s' is unknown".formatted(phase));
                }
                printPhase(phase, (System.nanoTime() - startNanos) / 1e9, startCpu);
            }
        } finally {
            eventLoops.forEach(EventLoops::close);
        }
        return 0;
    }

    private void printPhase(String phase, double seconds, List<Duration> startCpu) {
        List<Duration> endCpu = readCpuTimes();
        System.out.printf(
                "%s: %.1f s, publisher CPU %s s, %d rows, %.1f MB; worst proof age %d ms, write delay %d ms, batch gap %d ms (%d of %d over 1 s); %d withdrawn%n",
                phase,
                seconds,
                IntStream.range(0, endCpu.size())
                        .mapToObj(index ->
                                endCpu.get(index).minus(startCpu.get(index)).toMillis() / 1e3)
                        .toList(),
                rowCount.sumThenReset(),
                byteCount.sumThenReset() / 1e6,
                maxProofAgeNanos.getThenReset() / 1_000_000,
                maxDelayNanos.getThenReset() / 1_000_000,
                maxBatchGapNanos.getThenReset() / 1_000_000,
                lateBatchCount.sumThenReset(),
                batchCount.sumThenReset(),
                Math.max(0, withdrawnCount.sumThenReset()));
    }

    private List<Duration> readCpuTimes() {
        return publisherPids.stream()
                .map(pid -> ProcessHandle.of(pid)
                        .flatMap(process -> process.info().totalCpuDuration())
                        .orElse(Duration.ZERO))
                .toList();
    }

    private void fillStore(FeatureStore store) {
        BulkWriter writer = new BulkWriter(store, Scope.CANDIDATE);
        for (int firstId = 0; firstId < postCount; firstId += ROWS_PER_WRITE) {
            var _ = writer.writeRows(
                    createWrites(LongStream.range(firstId, Math.min(postCount, firstId + ROWS_PER_WRITE))));
        }
        writer.awaitCompletion();
    }

    /** The updates are uniform, so few of them coalesce. */
    private void writeUpdates(FeatureStore store, int rate, int seconds) throws InterruptedException {
        BulkWriter writer = new BulkWriter(store, Scope.CANDIDATE);
        long startNanos = System.nanoTime();
        for (int step = 0; step < seconds * WRITES_PER_SECOND; step++) {
            Thread.sleep(Duration.ofNanos(startNanos + SECONDS.toNanos(step) / WRITES_PER_SECOND - System.nanoTime()));
            var _ = writer.writeRows(createWrites(random.longs(rate / WRITES_PER_SECOND, 0, postCount)))
                    .thenAccept(revisions -> writeNanosByRevision.put(revisions[0], System.nanoTime()));
        }
        writer.awaitCompletion();
        MILLISECONDS.sleep(1000);
    }

    private List<EntityWrite> createWrites(LongStream ids) {
        return ids.mapToObj(id -> new EntityWrite(id, List.of(groups.get(random.nextInt(groups.size())))))
                .toList();
    }

    private void loadIndex() throws InterruptedException {
        CountDownLatch loaded = new CountDownLatch(1);
        startClient(readCluster(), client -> client.subscribeIndex(new CountingIndex(loaded)));
        loaded.await();
    }

    private void loadTables(int tableCount, int featureCount) throws InterruptedException {
        ClusterState cluster = readCluster();
        CountDownLatch loaded = new CountDownLatch(tableCount);
        for (int table = 0; table < tableCount; table++) {
            Signature features =
                    Signature.of(random.ints(0, layout.getFeatures().size())
                            .distinct()
                            .limit(featureCount)
                            .mapToObj(layout.getFeatures()::get)
                            .toList());
            startClient(cluster, client -> client.subscribeRows(features, new CountingTable(loaded)));
        }
        loaded.await();
    }

    /** Unlike the other subscribers, these have real tables. The models read 8 to 35% of the features, as the main job's do. */
    private void loadLeaves(int leafCount, int modelCount) throws InterruptedException {
        ClusterState cluster = readCluster();
        List<Signature> signatures = IntStream.range(0, modelCount)
                .mapToObj(model -> drawFeatures(
                        (int) (layout.getFeatures().size() * (0.08 + 0.27 * model / Math.max(1, modelCount - 1)))))
                .toList();
        CountDownLatch loaded = new CountDownLatch(leafCount);
        for (int leaf = 0; leaf < leafCount; leaf++) {
            Signature features = signatures.get(leaf % modelCount);
            EventLoops loop = eventLoops.get(clientCount % eventLoops.size());
            RelayServer relay = new RelayServer(Credentials.NONE, _ -> {});
            int port = LinkServer.listen(loop, HostAndPort.fromParts("127.0.0.1", 0), null, relay::createListener);
            startClient(cluster, client -> {
                if (usesRelays) {
                    client.enableRelay(relay, "127.0.0.1:" + port);
                }
                var _ = client.subscribeRows(features, new StoredTable(features, new CountingTable(loaded)));
            });
        }
        loaded.await();
    }

    private Signature drawFeatures(int featureCount) {
        return Signature.of(random.ints(0, layout.getFeatures().size())
                .distinct()
                .limit(featureCount)
                .mapToObj(layout.getFeatures()::get)
                .toList());
    }

    private ClusterState readCluster() {
        CompletableFuture<ClusterState> state = new CompletableFuture<>();
        try (RegistryClient registry = RegistryClient.connect(registryAddress, Credentials.NONE)) {
            registry.watchCluster(state::complete);
            return state.join();
        }
    }

    private void startClient(ClusterState cluster, Consumer<StreamClient> subscriber) {
        EventLoopScheduler scheduler =
                eventLoops.get(clientCount % eventLoops.size()).getSchedulers().getFirst();
        StreamClient client = new StreamClient(
                scheduler,
                new NettyConnector(scheduler, null, CongestionControl.SYSTEM),
                Credentials.NONE,
                "subscriber-" + clientCount++);
        scheduler.execute(() -> {
            client.setPublishers(cluster.clusterId(), cluster.publishers());
            subscriber.accept(client);
        });
    }

    private static GroupLayout createLayout() {
        List<Feature> features = new ArrayList<>();
        addFeatures(features, 70, ValueType.FLOAT32, UnaryOperator.identity());
        addFeatures(features, 120, ValueType.FLOAT16, UnaryOperator.identity());
        addFeatures(features, 150, ValueType.INT8, UnaryOperator.identity());
        addFeatures(features, 46, ValueType.BOOL, UnaryOperator.identity());
        addFeatures(features, 2, ValueType.INT8, feature -> feature.withDimension(64));
        addFeatures(features, 2, ValueType.INT64, Feature::asList);
        addFeatures(features, 1000, ValueType.FLOAT32, Feature::asNullable);
        return GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, Feature.DEFAULT_GROUP, features));
    }

    private static void addFeatures(
            List<Feature> features, int count, ValueType type, UnaryOperator<Feature> modifier) {
        for (int index = 0; index < count; index++) {
            features.add(modifier.apply(Feature.of("feature_" + features.size(), Scope.CANDIDATE, type)));
        }
    }

    private static List<PackedGroup> createGroups(GroupLayout layout) {
        RandomValues values = new RandomValues(1, 0.95);
        return Stream.generate(() -> PackedGroup.of(layout, values.generateValues(layout.getFeatures())))
                .limit(8192)
                .toList();
    }

    private final class CountingIndex implements IndexListener {
        private final CountDownLatch loaded;
        private long oldestProofNanos;

        CountingIndex(CountDownLatch loaded) {
            this.loaded = loaded;
        }

        @Override
        public void onOrdinalCount(int ordinalCount) {}

        @Override
        public void visitKeys(int fromOrdinal, int toOrdinal, KeyVisitor visitor) {}

        @Override
        public void onEntries(IndexBlock block, int lastBatch) {
            for (int index = 0; index < block.ordinals().length && loaded.getCount() == 0; index++) {
                withdrawnCount.add(block.shapes()[index] == null ? 1 : -1);
                Long writeNanos = writeNanosByRevision.remove(block.revisions()[index]);
                if (writeNanos != null) {
                    maxDelayNanos.accumulate(System.nanoTime() - writeNanos);
                }
            }
        }

        @Override
        public void onBatchEnd(long[] provenNanos, StreamPosition position) {
            if (loaded.getCount() == 0) {
                maxProofAgeNanos.accumulate(System.nanoTime() - oldestProofNanos);
            }
            oldestProofNanos = Arrays.stream(provenNanos).min().orElseThrow();
            loaded.countDown();
        }
    }

    private final class CountingTable implements RowListener {
        private final CountDownLatch loaded;
        private boolean isLoaded;
        private long lastBatchNanos;

        CountingTable(CountDownLatch loaded) {
            this.loaded = loaded;
        }

        @Override
        public void onOrdinalCount(int ordinalCount) {}

        @Override
        public void onRows(RowBlock block) {
            rowCount.add(block.rowCount());
        }

        @Override
        public void onCopies(RowCopies copies) {
            rowCount.add(copies.rowCount());
        }

        @Override
        public void onBatchEnd() {
            long nowNanos = System.nanoTime();
            if (isLoaded) {
                maxBatchGapNanos.accumulate(nowNanos - lastBatchNanos);
                batchCount.increment();
                lateBatchCount.add(nowNanos - lastBatchNanos > SECONDS.toNanos(1) ? 1 : 0);
            } else {
                loaded.countDown();
            }
            isLoaded = true;
            lastBatchNanos = nowNanos;
        }

        @Override
        public void onBytes(int count) {
            byteCount.add(count);
        }
    }
}
