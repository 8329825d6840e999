package io.trimfan.store.valkey;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.awaitSuccess;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.net.HostAndPort;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.valkey.NodeMonitor.PollResult;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The connections to one address. Rows pass only through those to a server run that is proven. Thread-safe. */
final class ValkeyNode implements AutoCloseable {
    /** Reads never queue behind writes, and one lost packet stalls only one of the two connections for reads. */
    enum Purpose {
        READ,
        HEDGE,
        WRITE
    }

    private final HostAndPort address;
    private final ReconnectingConnection controlConnection;
    private final ReconnectingConnection readConnection;
    private final ReconnectingConnection hedgeConnection;
    private final ReconnectingConnection writeConnection;
    private final ValkeyConnector connector;
    private final StoreUri.Valkey uri;
    private final ReadWindow readWindow = new ReadWindow();
    private final CommitHistory history;
    private final NodeMonitor monitor;

    private ValkeyNode(StoreUri.Valkey uri, ValkeyConnector connector) {
        this.connector = connector;
        address = uri.addresses().getFirst();
        this.uri = uri;
        history = new CommitHistory(uri.getStoreName());
        controlConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.READ));
        readConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.READ));
        hedgeConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.READ));
        writeConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.WRITE));
        monitor = new NodeMonitor(this);
    }

    /** Refuses a server that can never be read. One that is loading, a replica or regressed may become readable. */
    static ValkeyNode open(StoreUri.Valkey uri) {
        ValkeyConnector connector = new ValkeyConnector(uri);
        try (ValkeyConnection seed = connector.connectSeed()) {
            checkServer(uri, seed);
        } catch (RuntimeException e) {
            connector.close();
            throw e;
        }
        ValkeyNode node = new ValkeyNode(uri, connector);
        node.monitor.start();
        awaitSuccess(node.monitor.requestPoll().thenCompose(_ -> node.connectForReads()), ReadLimiter.TIMEOUT);
        return node;
    }

    private static void checkServer(StoreUri.Valkey uri, ValkeyConnection seed) {
        ServerInfo info = seed.getInitialInfo();
        if (info.isSentinel()) {
            throw StoreUri.Valkey.createSentinelError();
        }
        if (info.isCluster()) {
            throw invalidArgument(
                    "the feature store at %s is a Cluster, which is no longer supported; start 'trimfan store', stop the"
                            + " writers, run 'trimfan features copy --from OLD_URI --to NEW_URI', and move the roots to the"
                            + " new URI one at a time",
                    seed.getAddress());
        }
        if (uri.addresses().size() > 1) {
            throw invalidArgument("the feature store at %s is not a cluster, expected one address", uri.addresses());
        }
        if (info.isPrimary() && !info.isLoading()) {
            ValkeyRead.checkReadable(seed);
        }
    }

    ValkeyConnector getConnector() {
        return connector;
    }

    boolean isRebuildable() {
        return uri.rebuildable();
    }

    StoreUri.Valkey getUri() {
        return uri;
    }

    ShardState getState() {
        PollResult pollResult = monitor.getLatestPollResult();
        return new ShardState(
                address,
                pollResult.status(),
                pollResult.getRunId(),
                pollResult.generation(),
                pollResult.requestNanos(),
                pollResult.detail());
    }

    HostAndPort getAddress() {
        return address;
    }

    /** Returns the window of the connection for {@link Purpose#READ}. */
    ReadWindow getReadWindow() {
        return readWindow;
    }

    NodeMonitor getMonitor() {
        return monitor;
    }

    CommitHistory getHistory() {
        return history;
    }

    /** Returns the connection for everything but rows. */
    CompletableFuture<ValkeyConnection> getControlConnection() {
        return controlConnection.getConnection();
    }

    CompletableFuture<Void> connectForReads() {
        return CompletableFuture.allOf(readConnection.getConnection(), hedgeConnection.getConnection());
    }

    /** Returns a connection to whichever server has the address. */
    CompletableFuture<ValkeyConnection> getUnprovenConnection(Purpose purpose) {
        return selectConnection(purpose).getConnection();
    }

    /** Returns a connection to a proven primary. In steady state the result is complete, and costs no command. */
    CompletableFuture<ValkeyConnection> getProvenConnection(Purpose purpose) {
        return monitor.getProvenPollResult()
                .thenCompose(pollResult -> getUnprovenConnection(purpose)
                        .thenCompose(connection -> connection.getRunId().equals(pollResult.getRunId())
                                ? completedFuture(connection)
                                : reconcileConnection(purpose, connection)));
    }

    /** Either the proof or {@code connection} is from before a restart, or a change of the address's server. */
    private CompletableFuture<ValkeyConnection> reconcileConnection(Purpose purpose, ValkeyConnection connection) {
        return monitor.requestPoll().thenCompose(pollResult -> {
            pollResult.checkProven();
            if (!connection.getRunId().equals(pollResult.getRunId())) {
                connection.close();
            }
            return getUnprovenConnection(purpose)
                    .thenCompose(current -> current.getRunId().equals(pollResult.getRunId())
                            ? completedFuture(current)
                            : failedFuture(new TrimfanException(
                                    Code.UNAVAILABLE,
                                    "the feature store's address %s leads to more than one server",
                                    address)));
        });
    }

    private ReconnectingConnection selectConnection(Purpose purpose) {
        return switch (purpose) {
            case READ -> readConnection;
            case HEDGE -> hedgeConnection;
            case WRITE -> writeConnection;
        };
    }

    /** Whether the address now leads to another primary than {@code connection} does. */
    boolean hasOtherPrimary(ValkeyConnection connection) {
        PollResult pollResult = monitor.getLatestPollResult();
        return pollResult.status() == Status.PROVEN && !pollResult.getRunId().equals(connection.getRunId());
    }

    /** Reports a reply that contradicts the latest proof. */
    void requestPoll() {
        var _ = monitor.requestPoll();
    }

    /** Makes the next poll find out where the address leads. */
    void disconnectControl() {
        controlConnection.disconnect();
    }

    @Override
    public void close() {
        monitor.close();
        Stream.of(controlConnection, readConnection, hedgeConnection, writeConnection)
                .forEach(ReconnectingConnection::close);
        connector.close();
    }
}
