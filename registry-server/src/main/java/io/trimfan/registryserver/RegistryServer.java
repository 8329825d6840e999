package io.trimfan.registryserver;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CreationRequest;
import io.trimfan.registry.admin.RecoveryAdmin;
import io.trimfan.registry.storage.EpochReports;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One registry member. It is ready while it is in a quorum that holds an initialized cluster. */
public final class RegistryServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RegistryServer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(200);
    private static final int RETAINED_SNAPSHOT_COUNT = 3;
    private static final int PURGE_INTERVAL_HOURS = 1;

    /** A change of either part may call for a new epoch. */
    private record EpochTrigger(long leaderEpoch, Set<String> reports) {}

    private final RegistryOptions options;
    private final QuorumOverride override;
    private final GatedQuorumPeer peer;
    private final DatadirCleanupManager snapshotPurger;
    private final AdminServer adminServer;
    private final Thread initializer;
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private volatile boolean isInitialized;
    private volatile boolean isClosed;

    private RegistryServer(RegistryOptions options) throws IOException {
        this.options = options;
        Files.createDirectories(options.dataDirectory());
        override = new QuorumOverride(options.dataDirectory());
        QuorumPeerConfig config = ZooKeeperConfiguration.createConfig(options);
        StatusExchange statusExchange = new StatusExchange(options);
        peer = new GatedQuorumPeer(options, statusExchange, override);
        adminServer = AdminServer.start(
                options.host(),
                options.getMember(options.id()).adminPort(),
                createMetrics(peer, options.zone()),
                this::isReady);

        // As it starts, ZooKeeper replaces the process's handler with one that only logs.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.ofPlatform().name("registry-peer").start(() -> runPeer(config));
        CompletableFuture.anyOf(peer.getStartFuture(), termination).join();
        Thread.setDefaultUncaughtExceptionHandler(handler);
        // These two go first, so that a member with a status is never taken for one of an earlier release.
        adminServer.addEndpoint(
                StatusExchange.ORIGIN_PATH, nonce -> statusExchange.createResponse(peer.getOrigin(), nonce));
        adminServer.addEndpoint(
                StatusExchange.CLUSTER_PATH, nonce -> statusExchange.createResponse(peer.getClusterStatus(), nonce));
        adminServer.addEndpoint(
                StatusExchange.PATH, nonce -> statusExchange.createResponse(peer.getMemberStatus(), nonce));
        snapshotPurger = new DatadirCleanupManager(
                config.getDataDir(), config.getDataLogDir(), RETAINED_SNAPSHOT_COUNT, PURGE_INTERVAL_HOURS);
        snapshotPurger.start();
        initializer = Thread.ofPlatform().name("registry-initializer").daemon().start(this::runInitializer);
    }

    /** Returns once the member listens, which is before it has joined a quorum. */
    public static RegistryServer start(RegistryOptions options) throws IOException {
        return new RegistryServer(options);
    }

    public boolean isReady() {
        return isInitialized && peer.isServing();
    }

    /** Returns after {@link #close}, and throws if the member fails. */
    public void awaitTermination() {
        termination.join();
    }

    @Override
    public void close() {
        isClosed = true;
        initializer.interrupt();
        // It may still be changing files in the data directory, which the next member can own once this returns.
        Uninterruptibles.joinUninterruptibly(initializer);
        adminServer.close();
        snapshotPurger.shutdown();
        peer.shutdown();
        termination.exceptionally(_ -> false).join();
    }

    private void runPeer(QuorumPeerConfig config) {
        QuorumPeerMain main = new QuorumPeerMain() {
            @Override
            protected QuorumPeer getQuorumPeer() {
                return peer;
            }
        };
        try {
            main.runFromConfig(config);
            checkState(isClosed, "ZooKeeper stopped on the error that is logged above");
            termination.complete(true);
        } catch (IOException | AdminServerException | RuntimeException e) {
            reportFailure(e);
        }
    }

    /** Under every leader, finishes an epoch that any member has begun, and starts one if there is a reason. */
    private void runInitializer() {
        try {
            EpochTrigger handledTrigger = null;
            while (!isClosed) {
                if (peer.isServing()) {
                    EpochTrigger trigger = new EpochTrigger(peer.getCurrentEpoch(), listEpochReports());
                    // A follower of a paused leader still counts as serving, so an override needs a proof of the
                    // quorum.
                    boolean isOverridden = override.isPresent();
                    if ((trigger.equals(handledTrigger) && !isOverridden)
                            || tryInitializeCluster(trigger.leaderEpoch())) {
                        handledTrigger = trigger;
                        recordCommittedCluster();
                        new CreationRequest(options.dataDirectory()).deleteFile();
                        isInitialized = true;
                        if (peer.isServing() && (isOverridden || !override.isPresent())) {
                            override.deleteFile();
                        }
                    }
                }
                Thread.sleep(isInitialized ? READY_POLL_INTERVAL : POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            if (!isClosed) {
                reportFailure(e);
            }
        }
    }

    private Set<String> listEpochReports() {
        ZooKeeperServer server = peer.getActiveServer();
        try {
            return server == null
                    ? Set.of()
                    : server.getZKDatabase().getChildren(RegistryPaths.LEAVES, null, null).stream()
                            .filter(EpochReports::isReport)
                            .collect(Collectors.toSet());
        } catch (KeeperException.NoNodeException _) {
            return Set.of();
        }
    }

    private void recordCommittedCluster() throws IOException {
        ZooKeeperServer server = peer.getActiveServer();
        if (server == null) {
            return;
        }
        MemberLogStatus status =
                MemberLogStatus.readStatus(options.id(), server.getZKDatabase().getDataTree());
        if (!status.hasCluster() || status.withCommitted(true).equals(peer.getClusterStatus())) {
            return;
        }
        // A server that is stopping applies its uncommitted changes to the tree, so a client must confirm the record.
        try (RegistryClient client = connectClient()) {
            if (client.getSession().runTransaction(Transaction::getCluster).equals(status.cluster())) {
                peer.recordCommittedCluster(
                        status,
                        LogOrigin.readCreationMillis(server.getZKDatabase().getDataTree()));
            }
        } catch (TrimfanException e) {
            LOGGER.warn("Reading the cluster's epoch will be retried: {}", e.getMessage());
        }
    }

    private RegistryClient connectClient() {
        HostAndPort address =
                HostAndPort.fromParts(options.getMember(options.id()).host(), options.clientPort());
        return RegistryClient.connect(address.toString(), options.credentials());
    }

    /** Returns false if the quorum was lost meanwhile. */
    private boolean tryInitializeCluster(long leaderEpoch) throws IOException {
        try (RegistryClient client = connectClient()) {
            client.getSession().runOperation(znodes -> {
                Transaction.initializeCluster(znodes);
                znodes.applyAccessPolicy(RegistryPaths.BASE);
                return true;
            });
            LossMarker marker = new LossMarker(options.dataDirectory());
            boolean suspectsLoss = marker.isPresent();
            long epoch = new RecoveryAdmin(client).startNewEpoch(suspectsLoss ? leaderEpoch : 0);
            if (suspectsLoss) {
                LOGGER.warn("Started registry epoch {}, because changes may have been lost", epoch);
                marker.deleteFile();
            }
            return true;
        } catch (TrimfanException e) {
            if (e.getCode() != Code.UNAVAILABLE) {
                throw e;
            }
            LOGGER.warn("Initialization will be retried: {}", e.getMessage());
            return false;
        }
    }

    private void reportFailure(Exception cause) {
        termination.completeExceptionally(new TrimfanException(
                Code.UNAVAILABLE,
                cause,
                "registry member %d with port %d and data directory %s failed: %s",
                options.id(),
                options.clientPort(),
                options.dataDirectory(),
                cause.getMessage()));
    }

    private static PrometheusMeterRegistry createMetrics(GatedQuorumPeer peer, @Nullable String zone) {
        PrometheusMeterRegistry metrics = Metrics.createRegistry();
        if (zone != null) {
            Gauge.builder("trimfan.registry.zone.members", () -> 1)
                    .tag("zone", zone)
                    .register(metrics);
        }
        Gauge.builder("trimfan.registry.serving", () -> peer.isServing() ? 1 : 0)
                .register(metrics);
        Gauge.builder("trimfan.registry.leader", () -> peer.getPeerState() == QuorumPeer.ServerState.LEADING ? 1 : 0)
                .register(metrics);
        Gauge.builder(
                        "trimfan.registry.connections",
                        () -> readServerGauge(peer, ZooKeeperServer::getNumAliveConnections))
                .register(metrics);
        Gauge.builder(
                        "trimfan.registry.data.bytes",
                        () -> readServerGauge(
                                peer,
                                server -> server.getZKDatabase().getDataTree().cachedApproximateDataSize()))
                .register(metrics);
        FunctionCounter.builder("trimfan.registry.elections", peer, GatedQuorumPeer::getElectionCount)
                .register(metrics);
        return metrics;
    }

    private static double readServerGauge(GatedQuorumPeer peer, ToDoubleFunction<ZooKeeperServer> gauge) {
        ZooKeeperServer server = peer.getActiveServer();
        return server == null ? Double.NaN : gauge.applyAsDouble(server);
    }
}
