package io.trimfan.store.valkey;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.net.HostAndPort;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.valkey.NodeMonitor.Proof;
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
    private final ReconnectingConnection replicaConnection;
    private final ReplicationWaiter.LagTimer lagTimer = new ReplicationWaiter.LagTimer();
    private final ReadWindow readWindow = new ReadWindow();
    private final Checkpoints checkpoints = new Checkpoints();
    private final NodeMonitor monitor;

    ValkeyNode(HostAndPort address, ValkeyTopology topology) {
        this.address = address;
        ValkeyConnector connector = topology.getConnector();
        Timeouts readTimeouts = topology.isCluster() ? Timeouts.SHARD_READ : Timeouts.READ;
        controlConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.READ));
        readConnection = new ReconnectingConnection(() -> connector.openConnection(address, readTimeouts));
        hedgeConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.READ));
        writeConnection = new ReconnectingConnection(() -> connector.openConnection(address, Timeouts.WRITE));
        replicaConnection = new ReconnectingConnection(
                () -> connector.openConnection(address, Timeouts.READ).thenApply(connection -> {
                    var _ = connection.getCommands().readOnly();
                    return connection;
                }));
        monitor = new NodeMonitor(this, topology);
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

    ReplicationWaiter.LagTimer getLagTimer() {
        return lagTimer;
    }

    /** Returns the connection for everything but rows. */
    CompletableFuture<ValkeyConnection> getControlConnection() {
        return controlConnection.getConnection();
    }

    /** Returns a connection on which a cluster's replica answers for its primary. */
    CompletableFuture<ValkeyConnection> getReplicaConnection() {
        return replicaConnection.getConnection();
    }

    /** Opens the connections on which a server with the role in {@code info} is read. */
    CompletableFuture<?> connectForReads(ServerInfo info) {
        return info.isPrimary()
                ? CompletableFuture.allOf(readConnection.getConnection(), hedgeConnection.getConnection())
                : replicaConnection.getConnection();
    }

    /** Returns a connection to whichever server has the address. */
    CompletableFuture<ValkeyConnection> getUnprovenConnection(Purpose purpose) {
        return selectConnection(purpose).getConnection();
    }

    /** Returns a connection to a proven primary. In steady state the result is complete, and costs no command. */
    CompletableFuture<ValkeyConnection> getProvenConnection(Purpose purpose) {
        return monitor.getCurrentProof()
                .thenCompose(proof -> getUnprovenConnection(purpose)
                        .thenCompose(connection -> connection.getRunId().equals(proof.getRunId())
                                ? completedFuture(connection)
                                : reconcileConnection(purpose, connection)));
    }

    /** Either the proof or {@code connection} is from before a restart, or a change of the address's server. */
    private CompletableFuture<ValkeyConnection> reconcileConnection(Purpose purpose, ValkeyConnection connection) {
        return monitor.requestPoll().thenCompose(proof -> {
            proof.checkProven();
            if (!connection.getRunId().equals(proof.getRunId())) {
                connection.close();
            }
            return getUnprovenConnection(purpose)
                    .thenCompose(current -> current.getRunId().equals(proof.getRunId())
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
        Proof proof = monitor.getLatestProof();
        return proof.status() == Status.PROVEN && !proof.getRunId().equals(connection.getRunId());
    }

    /** Reports a reply that contradicts the known topology. */
    void invalidateView() {
        var _ = monitor.requestPoll();
    }

    /** Makes the next poll find out where the address leads. */
    void disconnectControl() {
        controlConnection.disconnect();
    }

    Checkpoints getCheckpoints() {
        return checkpoints;
    }

    @Override
    public void close() {
        monitor.close();
        Stream.of(controlConnection, readConnection, hedgeConnection, writeConnection, replicaConnection)
                .forEach(ReconnectingConnection::close);
    }
}
