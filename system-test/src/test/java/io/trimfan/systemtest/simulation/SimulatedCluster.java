package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.leaf.LeafMetrics;
import io.trimfan.leaf.LeafSession;
import io.trimfan.leaf.LoadedModel;
import io.trimfan.leaf.ModelManager;
import io.trimfan.leaf.RootConnections;
import io.trimfan.leaf.RowAssembler;
import io.trimfan.leaf.table.FixedTables;
import io.trimfan.leaf.table.ResidentTables;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.node.Credentials;
import io.trimfan.publisher.PublisherEngine;
import io.trimfan.publisher.PublisherSettings;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.root.engine.EngineSettings;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.engine.WorkerRuntime;
import io.trimfan.root.fetch.IndexUpdater;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.stream.IndexListener;
import io.trimfan.stream.ResidentSetChannel;
import io.trimfan.stream.RowListener;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.StreamClient;
import io.trimfan.stream.relay.RelayServer;
import io.trimfan.transport.Connector;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message.CatalogReply;
import io.trimfan.transport.Message.DesiredState;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** The production root and leaf state machines, on a simulated clock, network, registry and store. */
final class SimulatedCluster implements AutoCloseable {
    static final List<String> MODELS = List.of("click", "share");
    static final int MAX_LOAD_MILLIS = 150;

    record Root(SimulatedProcess process, ScoringEngine engine) {}

    record Leaf(
            SimulatedProcess process,
            ModelManager models,
            RowAssembler rows,
            LeafMetrics metrics,
            MeterRegistry meters) {}

    private record Relay(SimulatedProcess process, RelayServer server) {}

    record Publisher(SimulatedProcess process, PublisherEngine engine, MeterRegistry meters) {}

    final EventQueue events = new EventQueue();
    final RandomGenerator random;
    final SimulatedRegistry registry;
    final SimulatedStore store;
    final List<Root> roots = new ArrayList<>();
    /** By address, which is the ID of the leaf that first listened on it. */
    final Map<String, Leaf> leaves = new TreeMap<>();

    /** By address. A leaf that starts before the first has row reuse off. */
    final Map<String, Publisher> publishers = new TreeMap<>();

    final List<ScoreResult> results = new ArrayList<>();

    long tableBytes = 64 << 20;
    /** Applies to roots started from now on. */
    boolean trimming = true;
    /** Applies to roots started from now on. */
    long rootCacheBytes = 1 << 20;
    /** Whether a third of the requests have enough candidates for row reuse. */
    boolean hasLargeRequests = true;

    /** Applies to canaries started from now on. */
    Canary.Mode canaryMode = Canary.Mode.LEAVES;

    Function<Duration, CheckedRequest> requestFactory = timeout -> new CheckedRequest(this, timeout);
    /** Receives each checked result. */
    BiConsumer<CheckedRequest, ScoreResult> resultObserver = (_, _) -> {};

    /** Applies to publishers started from now on. */
    int minSpareOrdinalCount = 4096;

    /** Wraps the listener of each table that a leaf subscribes from now on. */
    BiFunction<SimulatedProcess, RowListener, RowListener> rowListenerWrapper = (_, listener) -> listener;

    /** Applies to roots and leaves started from now on. With 0 they have no zone. */
    int zoneCount;

    int refusedConnectionCount;

    private final Duration maxBatchWait;
    private final Map<String, Relay> relays = new HashMap<>();
    private final MeterRegistry rootMeters = new SimpleMeterRegistry();

    SimulatedCluster(long seed, int replicaCount) {
        this(seed, replicaCount, EngineSettings.DEFAULT_MAX_BATCH_WAIT);
    }

    SimulatedCluster(long seed, int replicaCount, Duration maxBatchWait) {
        this.maxBatchWait = maxBatchWait;
        random = new SplittableRandom(seed);
        registry = new SimulatedRegistry(events, random);
        store = new SimulatedStore(events, random);
        registry.getState().catalog().getGroups().stream()
                .filter(group -> group.scope().isStored())
                .forEach(store::backfillGroup);
        registry.deployModel("click", List.of("p0", "p1"));
        registry.deployModel("share", List.of("p2"));
        for (String partition : registry.getState().topology().partitions()) {
            for (int index = 0; index < replicaCount; index++) {
                startLeaf(partition + "-" + index);
            }
        }
        roots.add(createRoot("r0"));
        roots.add(createRoot("r1"));
        events.advanceMillis(500);
    }

    void startLeaf(String leafId) {
        startLeaf(leafId, leafId);
    }

    void startLeaf(String leafId, String address) {
        String partition = leafId.substring(0, leafId.indexOf('-'));
        SimulatedProcess process = new SimulatedProcess(leafId, events, random);
        MeterRegistry meters = new SimpleMeterRegistry();
        TableMemory memory = new TableMemory(tableBytes);
        StreamBudget budget = new StreamBudget(process.getNanoTime());
        ResidentTables tables = new ResidentTables(
                process, createStream(process, createRelay(process, meters)), memory, budget, partition, meters);
        ModelManager models = new ModelManager(
                new LeafIdentity(SimulatedRegistry.CLUSTER_ID, partition, leafId),
                process,
                name -> loadModel(process, name),
                publishers.isEmpty() ? new FixedTables(Map.of()) : tables);
        process.isShadowVersion = version -> {
            Deployment deployment = models.getState().desiredState().deployment();
            Canary canary = deployment == null ? null : deployment.canary();
            return canary != null
                    && canary.mode() == Canary.Mode.SHADOW
                    && canary.version().equals(version);
        };
        RowAssembler rows = new RowAssembler(memory, budget, meters);
        leaves.put(address, new Leaf(process, models, rows, new LeafMetrics(meters), meters));
        registry.watchState(process, state -> {
            tables.setPublishers(state.clusterId(), state.publishers());
            models.updateDesiredState(DesiredState.of(state, partition));
        });
        registry.registerLeaf(new LeafEndpoint(leafId, partition, address, findZone(leafId)));
    }

    /** Starts a publisher, restarts the running leaves with row reuse on, and waits until all nodes hold its rows. */
    void enableResidentRows() {
        startPublisher("publisher-0");
        new TreeMap<>(leaves).forEach((address, leaf) -> {
            if (!leaf.process.crashed) {
                leaf.process.crash();
                startLeaf(leaf.process.name, address);
            }
        });
        events.advanceMillis(4000);
        assertThat(roots).allMatch(root -> root.engine.getIndex().isLoaded());
    }

    void startPublisher(String address) {
        SimulatedProcess process = new SimulatedProcess(address, events, random);
        MeterRegistry meters = new SimpleMeterRegistry();
        PublisherEngine engine = new PublisherEngine(
                new PublisherSettings(
                        address, Credentials.NONE, new TableLimits(64 << 20, minSpareOrdinalCount), random.nextLong()),
                process,
                createPublisherConnector(process),
                store.connectPublisher(process),
                meters,
                failure -> {
                    throw new AssertionError(failure);
                });
        publishers.put(address, new Publisher(process, engine, meters));
        registry.watchState(process, state -> engine.setPeers(state.clusterId(), state.publishers()));
        registry.registerPublisher(address);
        engine.start();
    }

    /** A relay's address is its leaf's ID. */
    RelayServer createRelay(SimulatedProcess process, MeterRegistry meters) {
        RelayServer server = new RelayServer(Credentials.NONE, meters.counter("trimfan.leaf.relayed.bytes")::increment);
        relays.put(process.name, new Relay(process, server));
        return server;
    }

    RowStream createStream(SimulatedProcess process, RelayServer relay) {
        StreamClient client =
                new StreamClient(process, createPublisherConnector(process), Credentials.NONE, process.name);
        if (relay != null) {
            client.enableRelay(relay, process.name);
        }
        return new RowStream() {
            @Override
            public void setPublishers(String clusterId, List<String> addresses) {
                client.setPublishers(clusterId, addresses);
            }

            @Override
            public ResidentSetChannel openResidentSetChannel() {
                return client.openResidentSetChannel();
            }

            @Override
            public Subscription subscribeIndex(IndexListener listener) {
                return client.subscribeIndex(listener);
            }

            @Override
            public RowSubscription subscribeRows(Signature features, RowListener listener) {
                return client.subscribeRows(features, rowListenerWrapper.apply(process, listener));
            }
        };
    }

    private Connector createPublisherConnector(SimulatedProcess process) {
        return (address, listener) -> {
            Publisher publisher = publishers.get(address);
            SimulatedProcess peer = publisher == null ? relays.get(address).process : publisher.process;
            if (peer.crashed) {
                process.execute(() -> listener.onClose(new ConnectException("Connection refused")));
            } else {
                SimulatedLink.connect(
                        events,
                        random,
                        process,
                        listener,
                        peer,
                        publisher == null
                                ? relays.get(address).server.createListener()
                                : publisher.engine.createListener());
            }
        };
    }

    /** Deals nodes to the zones by the sum of the numbers in their IDs. */
    String findZone(String nodeId) {
        int sum = Pattern.compile("[0-9]+")
                .matcher(nodeId)
                .results()
                .mapToInt(number -> Integer.parseInt(number.group()))
                .sum();
        return zoneCount == 0 ? null : "zone" + sum % zoneCount;
    }

    void addRoot() {
        roots.add(createRoot("r" + roots.size()));
    }

    void restartRoot(int index) {
        roots.get(index).process.crash();
        roots.set(index, createRoot("r" + index));
    }

    void forEachProcess(Consumer<SimulatedProcess> action) {
        roots.forEach(root -> action.accept(root.process));
        leaves.values().forEach(leaf -> action.accept(leaf.process));
    }

    SimulatedProcess getLeafProcess(String address) {
        return leaves.get(address).process;
    }

    /** Starts a canary of a new version, which with {@code newGroup} reads features that were only just backfilled. */
    @CanIgnoreReturnValue
    String startCanary(String model, int percent, boolean newGroup) {
        List<Feature> required = List.of();
        if (newGroup) {
            FeatureGroup group = registry.addGroup();
            store.backfillGroup(group);
            required = group.features();
        }
        String version = registry.publishVersion(model, required);
        if (canaryMode == Canary.Mode.LEAVES) {
            registry.startCanary(model, version, percent);
        } else {
            registry.startUserCanary(model, Canary.selectUsers(version, percent, canaryMode));
        }
        return version;
    }

    /** Sends requests for {@code millis}, waits for the last, and returns their results, each one checked. */
    @CanIgnoreReturnValue
    List<ScoreResult> runTraffic(long millis) {
        int firstIndex = results.size();
        for (long offset = 0; offset < millis; offset += random.nextInt(30)) {
            events.scheduleAfterMillis(
                    offset, () -> sendRequest(roots.get(random.nextInt(roots.size())), ScoreQuery.DEFAULT_TIMEOUT));
        }
        events.advanceMillis(millis + ScoreQuery.DEFAULT_TIMEOUT.toMillis());
        return List.copyOf(results.subList(firstIndex, results.size()));
    }

    /** Sends one request. At its deadline, its result is checked and added to {@link #results}. */
    void sendRequest(Root root, Duration timeout) {
        if (root.engine.isReady()) {
            sendRequest(root, requestFactory.apply(timeout));
        }
    }

    void sendRequest(Root root, CheckedRequest request) {
        Duration timeout = request.getQuery().timeout();
        Permit permit = root.engine.tryAdmit();
        assertThat(permit).as("permit, although the root is not overloaded").isNotNull();
        CompletableFuture<ScoreResult> result = root.engine.score(request.getQuery(), permit);
        events.scheduleAfterMillis(timeout.toMillis(), () -> {
            if (result.isDone() || !root.process.crashed) {
                assertThat(result).as("response at the deadline").isCompleted();
                request.checkResult(result.join());
                results.add(result.join());
                resultObserver.accept(request, result.join());
            }
        });
    }

    /** Returns the verdict on the model's canary, over all roots and with the default thresholds. */
    Analysis analyzeCanary(String model) {
        List<CanaryReport> reports = roots.stream()
                .flatMap(root -> root.engine.getCanaryReports().stream())
                .toList();
        return Analysis.of(
                CanaryReport.merge(
                        model, registry.getState().deployments().get(model).canary(), reports),
                Map.of());
    }

    double sumRootCounters(String name, String... tags) {
        return rootMeters.get(name).tags(tags).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    @Override
    public void close() {}

    private Root createRoot(String rootId) {
        SimulatedProcess process = new SimulatedProcess(rootId, events, random);
        WorkerRuntime runtime = new WorkerRuntime(process, (address, listener) -> {
            Leaf leaf = leaves.get(address);
            if (leaf.process.crashed) {
                refusedConnectionCount++;
                process.execute(() -> listener.onClose(new ConnectException("Connection refused")));
            } else {
                SimulatedLink.connect(
                        events,
                        random,
                        process,
                        listener,
                        leaf.process,
                        new LeafSession(
                                leaf.models,
                                leaf.rows,
                                new RootConnections(),
                                version -> readCatalog(leaf.process, version),
                                Credentials.NONE,
                                leaf.metrics));
            }
        });

        EngineSettings settings = new EngineSettings(
                rootId,
                findZone(rootId),
                Credentials.NONE,
                rootCacheBytes,
                trimming,
                true,
                maxBatchWait,
                random.nextLong());
        ScoringEngine engine = new ScoringEngine(
                settings, List.of(runtime, runtime), store, () -> process.registryReachable, rootMeters);
        RowStream stream = createStream(process, null);
        var _ = stream.subscribeIndex(new IndexUpdater(engine.getIndex(), engine.getIndexBatches(), process));
        engine.getSampler().sendSamples(stream.openResidentSetChannel(), process);
        registry.watchState(process, state -> {
            stream.setPublishers(state.clusterId(), state.publishers());
            engine.updateClusterState(state);
        });
        return new Root(process, engine);
    }

    private CompletableFuture<CatalogReply> readCatalog(SimulatedProcess process, String knownVersion) {
        Catalog catalog = registry.getState().catalog();
        String version = Integer.toString(Arrays.hashCode(catalog.toJson()));
        return CompletableFuture.completedFuture(
                process.registryReachable
                        ? new CatalogReply(version, version.equals(knownVersion) ? null : catalog)
                        : CatalogReply.UNAVAILABLE);
    }

    CompletableFuture<LoadedModel> loadModel(SimulatedProcess process, ModelVersion name) {
        CompletableFuture<LoadedModel> result = new CompletableFuture<>();
        events.scheduleAfterMillis(random.nextInt(MAX_LOAD_MILLIS), () -> {
            if (!process.registryReachable) {
                result.completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "the registry is unreachable"));
            } else if (registry.corruptArtifacts.contains(name)) {
                result.completeExceptionally(new TrimfanException(Code.DATA_LOSS, "the artifact is corrupt"));
            } else {
                result.complete(new LoadedModel(name, registry.getArtifact(name), registry.getDigest(name)));
            }
        });
        return result;
    }
}
