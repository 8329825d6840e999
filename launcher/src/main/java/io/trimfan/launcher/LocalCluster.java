package io.trimfan.launcher;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.node.PortAllocator;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CreationRequest;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import io.trimfan.store.replicated.StoreStatusClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of a cluster on this machine. Thread-safe.
 *
 * <p>A cluster that this JVM starts is killed by {@link #close} and when the JVM exits, unless {@link #detach} was
 * called first.
 */
public final class LocalCluster implements AutoCloseable {
    /** More JVMs than this would only slow each other's start-up, until their connection attempts time out. */
    private static final int MAX_CONCURRENT_STARTS = 4 + Runtime.getRuntime().availableProcessors();

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterLayout layout;
    private final ClusterDirectory directory;
    private final PortAllocator reservedPorts;
    private final NodeCommands commands;
    private final Map<String, NodeProcess> processes;
    private final Supplier<HttpClient> httpClient =
            Suppliers.memoize(() -> getClusterFile().createHttpClient());
    private final Map<String, Instant> readyTimeById = new ConcurrentHashMap<>();
    private volatile boolean isNew;
    private volatile boolean isOwned;
    private volatile boolean isClosed;
    private volatile @Nullable StartClaim claim;

    private LocalCluster(ClusterLayout layout, PortAllocator reservedPorts, boolean isNew) {
        this.layout = layout;
        this.directory = layout.getDirectory();
        this.reservedPorts = reservedPorts;
        this.commands = new NodeCommands(layout);
        this.processes = Map.copyOf(Maps.transformValues(
                Maps.uniqueIndex(layout.nodes(), Node::id), node -> new NodeProcess(node, directory)));
        this.isNew = isNew;
    }

    /** Creates a cluster and returns once every node is ready. */
    public static LocalCluster start(ClusterSpec spec) {
        LocalCluster cluster = create(spec, Set.of());
        cluster.startAllNodes();
        return cluster;
    }

    /** Assigns ports and writes the cluster's directory, but starts no node. */
    public static LocalCluster create(ClusterSpec spec, Set<ProxiedLink> proxiedLinks) {
        PortAllocator ports = new PortAllocator();
        try {
            ClusterLayout layout = ClusterLayout.allocatePorts(spec, proxiedLinks, ports);
            layout.getDirectory().createLayout(() -> {
                layout.getSecrets().generateFiles(spec.listNodeIds(NodeRole.REGISTRY));
                layout.getDirectory().writeManifest(spec, layout.nodes());
            });
            LocalCluster cluster = new LocalCluster(layout, ports, true);
            cluster.claim = StartClaim.acquire(layout.getDirectory());
            cluster.takeOwnership();
            cluster.requestRegistryCreation();
            return cluster;
        } catch (RuntimeException e) {
            ports.close();
            throw e;
        }
    }

    /** Opens the cluster in {@code directory}, running or not. The nodes that it starts are detached. */
    public static LocalCluster open(Path directory) {
        return open(ClusterLayout.read(directory));
    }

    static LocalCluster open(ClusterLayout layout) {
        return new LocalCluster(layout, new PortAllocator(), false);
    }

    /** Adds the nodes that the release which created the cluster in {@code directory} did not have. */
    public static void upgradeLayout(Path directory) {
        ClusterLayout.addMissingPublishers(directory);
    }

    public static boolean existsIn(Path directory) {
        return new ClusterDirectory(directory).hasManifest();
    }

    /**
     * Starts the nodes that are not running, and returns once all are ready. A failure kills them, unless part of the
     * cluster was already running or another start has begun. A failed first start also frees the directory for another attempt.
     */
    public void startAllNodes() {
        startAllNodes(() -> {});
    }

    /** Like {@link #startAllNodes()}, and runs {@code storeLoader} while only the registry and the store have been started. */
    public void startAllNodes(Runnable storeLoader) {
        StartClaim ownClaim = StartClaim.acquire(directory);
        claim = ownClaim;
        if (!isOwned && processes.values().stream().noneMatch(NodeProcess::isRunning)) {
            takeOwnership();
        }
        try {
            // An earlier first start may have been killed. Only its last step writes the cluster file. No later start
            // creates a registry or a store, since empty directories then mean that data is missing.
            boolean isFirstStart = isNew || !Files.exists(getClusterFilePath());
            // No store node is ready before the other voters run.
            forEachNode(node -> launchNode(node.id()), NodeRole.FEATURE_STORE);
            if (isFirstStart) {
                requestRegistryCreation();
            }
            startRoles(NodeRole.REGISTRY);
            if (isFirstStart) {
                createStore();
                initializeRegistry();
            }
            forEachNode(node -> waitUntilReady(node.id()), NodeRole.FEATURE_STORE);
            storeLoader.run();
            startRoles(NodeRole.PUBLISHER);
            if (!isFirstStart) {
                // Leaves load their models first, so that a ready root can answer for every partition.
                startRoles(NodeRole.LEAF);
            }
            startRoles(NodeRole.ROOT, NodeRole.LEAF);
            ownClaim.recordSuccess();
            YamlFiles.write(getClusterFilePath(), getClusterFile());
            isNew = false;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Keeps new clusters from taking this one's ports until {@link #close}, also while none of its nodes runs. */
    public synchronized void reservePorts() {
        reservedPorts.reserveBlocks(
                layout.nodes().stream().flatMap(node -> node.ports().stream()).toList());
    }

    private void takeOwnership() {
        isOwned = true;
        Runtime.getRuntime().addShutdownHook(new Thread(this::killAllNodes, "cluster-shutdown"));
    }

    private void startRoles(NodeRole... roles) {
        Semaphore permits = new Semaphore(MAX_CONCURRENT_STARTS, true);
        forEachNode(
                node -> {
                    permits.acquireUninterruptibly();
                    try {
                        launchNode(node.id());
                        waitUntilReady(node.id());
                        readyTimeById.put(node.id(), Instant.now());
                    } finally {
                        permits.release();
                    }
                },
                roles);
    }

    /** Does what {@code admin create-registry} does, without waiting for the members. */
    public void requestRegistryCreation() {
        try {
            Path dataDirectory =
                    getDataDirectory(getNodes(NodeRole.REGISTRY).getFirst().id());
            new CreationRequest(Files.createDirectories(dataDirectory)).createFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs {@code admin create-store} on the launched store nodes, if there are any, and returns once they are ready. */
    void createStore() {
        if (getNodes(NodeRole.FEATURE_STORE).isEmpty()) {
            return;
        }
        Path logFile = directory.getLogFile("create-store");
        ProcessBuilder builder = new ProcessBuilder(commands.createStoreCreationCommand())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        // The variable may name another cluster.
        builder.environment().remove("TRIMFAN_CLUSTER");
        Process command = Processes.startAttached(builder);
        try {
            // Unlike the command, this fails as soon as a node exits.
            forEachNode(node -> waitUntilReady(node.id()), NodeRole.FEATURE_STORE);
            if (command.onExit().join().exitValue() != 0) {
                throw new TrimfanException(
                        Code.UNAVAILABLE, "'admin create-store' failed: %s", Files.readString(logFile));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            command.destroyForcibly();
        }
    }

    private void initializeRegistry() {
        ClusterFile file = getClusterFile();
        try (RegistryClient registry = RegistryClient.connect(file.registry(), file.loadCredentials())) {
            new TopologyAdmin(registry).addPartitions(layout.spec().listPartitions());
            if (!getNodes(NodeRole.FEATURE_STORE).isEmpty()) {
                new StoreRecordAdmin(registry)
                        .recordNewStore(FeatureStore.assignStoreId(file.featureStore(), file.loadCredentials()));
            }
        }
    }

    /** Starts the node unless it is running, and returns without waiting for it. */
    public void launchNode(String id) {
        NodeProcess process = getProcess(id);
        List<String> command = commands.prepareCommand(process.getNode());
        // NodeProcess.kill takes the same lock, so no process starts after killAllNodes has passed it.
        synchronized (process) {
            if (isClosed) {
                throw new TrimfanException(Code.FAILED_PRECONDITION, "cannot start %s: the cluster is closed", id);
            }
            process.start(command, layout.spec().detached());
        }
    }

    /** Throws, with the end of the node's log, if it exits or does not become ready. */
    public void waitUntilReady(String id) {
        getProcess(id).waitUntilReady(() -> isReady(id));
    }

    /** Returns the voters of a running store node's shard, once the node has read their IDs from its disk. */
    public List<String> fetchShardVoterIds(String id) {
        AtomicReference<List<StoreMember>> voters = new AtomicReference<>(List.of());
        getProcess(id).waitUntilReady(() -> {
            try {
                NodeStatus status = StoreStatusClient.fetchStatus(
                        getNode(id).address(), getClusterFile().loadCredentials());
                voters.set(status.selectVoters());
                // A node that is still loading its replica reports the initial voters.
                return status.role() != NodeStatus.RaftRole.STARTING || status.storeId() == null;
            } catch (TrimfanException _) {
                return false;
            }
        });
        List<String> nodeIds = getSpec().listNodeIds(NodeRole.FEATURE_STORE);
        return Objects.requireNonNull(voters.get()).stream()
                .filter(voter -> voter.id() <= nodeIds.size())
                .map(voter -> nodeIds.get(voter.id() - 1))
                .toList();
    }

    /** Drains the node if it is running, starts it again, and returns once it is ready. */
    public void restartNode(String id) {
        stopNode(id);
        launchNode(id);
        waitUntilReady(id);
    }

    /** Sends SIGTERM, and returns once the node has drained and exited. */
    public void stopNode(String id) {
        getProcess(id).stop();
    }

    /** Sends SIGKILL, and returns once the node has exited. */
    public void killNode(String id) {
        getProcess(id).kill();
    }

    public void pauseNode(String id) {
        getProcess(id).sendSignal(Signal.STOP);
    }

    public void resumeNode(String id) {
        getProcess(id).sendSignal(Signal.CONT);
    }

    /** Drains and stops every node, clients before their servers. The data stays. */
    public void stop() {
        forEachNode(node -> stopNode(node.id()), NodeRole.ROOT);
        forEachNode(node -> stopNode(node.id()), NodeRole.LEAF);
        forEachNode(node -> stopNode(node.id()), NodeRole.PUBLISHER);
        forEachNode(node -> stopNode(node.id()), NodeRole.REGISTRY, NodeRole.FEATURE_STORE);
    }

    /** Leaves the nodes running after {@link #close} and after this JVM exits. */
    public void detach() {
        if (!layout.spec().detached()) {
            throw new IllegalStateException("detach() requires a ClusterSpec with detached=true");
        }
        isOwned = false;
    }

    @Override
    public void close() {
        killAllNodes();
        reservedPorts.close();
    }

    private synchronized void killAllNodes() {
        if (isOwned && !isClosed) {
            isClosed = true;
            if (!layout.spec().detached()) {
                // These nodes end with this JVM in any case.
                forEachNode(node -> killNode(node.id()), NodeRole.values());
            }
            Objects.requireNonNull(claim).runIfHeld(() -> {
                forEachNode(node -> killNode(node.id()), NodeRole.values());
                if (isNew && !Files.exists(getClusterFilePath())) {
                    directory.deleteLayout();
                }
            });
        }
    }

    public ClusterSpec getSpec() {
        return layout.spec();
    }

    public ClusterFile getClusterFile() {
        return commands.createClusterFile();
    }

    public Path getClusterFilePath() {
        return directory.getClusterFile();
    }

    public List<Node> getNodes() {
        return layout.nodes();
    }

    public List<Node> getNodes(NodeRole role) {
        return layout.getNodes(role);
    }

    public Node getNode(String id) {
        return getProcess(id).getNode();
    }

    /** Returns the PID of the node's latest process, which may have exited. */
    public long getPid(String id) {
        return findPid(id).orElseThrow(() -> new TrimfanException(Code.NOT_FOUND, "%s has never been started", id));
    }

    public Optional<Long> findPid(String id) {
        return getProcess(id).findPid();
    }

    /** Returns when {@link #startAllNodes} found a publisher, leaf or root ready. */
    public Instant getReadyTime(String id) {
        return Objects.requireNonNull(readyTimeById.get(id), id);
    }

    public boolean isRunning(String id) {
        return getProcess(id).isRunning();
    }

    public boolean isReady(String id) {
        HttpRequest request = HttpRequest.newBuilder(getHttpUri(id, "/health/ready"))
                .timeout(PROBE_TIMEOUT)
                .build();
        return getHttpClient()
                .sendAsync(request, BodyHandlers.discarding())
                .handle((response, error) -> error == null && response.statusCode() == HttpURLConnection.HTTP_OK)
                .join();
    }

    /** Returns the URI of {@code path} on a root's client port, or on another node's admin port. */
    public URI getHttpUri(String id, String path) {
        Node node = getNode(id);
        boolean usesTls = node.role() == NodeRole.ROOT && layout.spec().security() == Security.TLS;
        return URI.create((usesTls ? "https://" : "http://") + node.adminAddress() + path);
    }

    /** Returns a shared client that trusts the cluster's certificate. */
    public HttpClient getHttpClient() {
        return httpClient.get();
    }

    public Path getLogFile(String id) {
        return directory.getLogFile(id);
    }

    /** Returns the node's data directory, which exists only for registry members and store nodes. */
    public Path getDataDirectory(String id) {
        return directory.getDataDirectory(getNode(id));
    }

    private NodeProcess getProcess(String id) {
        NodeProcess process = processes.get(id);
        if (process == null) {
            throw new TrimfanException(
                    Code.NOT_FOUND, "the cluster has no node '%s'; 'trimfan cluster status' lists the node IDs", id);
        }
        return process;
    }

    /** Runs {@code action} on all nodes of {@code roles} at once. Throws the first failure without waiting. */
    private void forEachNode(Consumer<Node> action, NodeRole... roles) {
        BlockingQueue<Future<Node>> finished = new LinkedBlockingQueue<>();
        var executor = new ExecutorCompletionService<>(Thread::startVirtualThread, finished);
        List<Node> nodes =
                Stream.of(roles).flatMap(role -> getNodes(role).stream()).toList();
        for (Node node : nodes) {
            var _ = executor.submit(() -> action.accept(node), node);
        }
        try {
            nodes.forEach(_ -> Futures.getUnchecked(Uninterruptibles.takeUninterruptibly(finished)));
        } catch (UncheckedExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
