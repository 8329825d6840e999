package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.awaitSuccess;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.TrimfanException;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.valkey.ClusterView.Member;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one server of a cluster may answer, and when it may become a primary: only with every commit that the
 * witnesses have. The server must start with {@link #CLOSED_RULES} and {@code cluster-replica-no-failover yes}. See
 * journal/store-safety.md.
 */
public final class NodeGuard implements AutoCloseable {
    /** The ACL user of {@link SlotMover}, and the only one that may move a slot. */
    public static final String MOVER_USER = "trimfan-mover";

    /** Other tools delete a moved row before the new shard's replicas have it. */
    private static final String OPEN_RULES = "+@all -sync -migrate -cluster|setslot";

    /**
     * The ACL rules that keep readers, writers and replicas away. They deny nothing that an append-only file contains,
     * because Redis 7 applies them while it loads one. SYNC stays denied: a replica that used it reports no offsets.
     */
    public static final String CLOSED_RULES = OPEN_RULES + " -psync -ping -get -mget -hkeys -scan";

    private static final Logger logger = LoggerFactory.getLogger(NodeGuard.class);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

    /** Separates the elections of a shard's replicas, which would otherwise split the votes. */
    private static final Duration ELECTION_INTERVAL = Duration.ofSeconds(1);

    /** A server abandons a requested failover after 5 s. */
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(6);

    private final ValkeyTopology topology;
    private final ReconnectingConnection server;
    private volatile boolean ready;

    // Only the checking thread accesses these.
    private boolean open;
    private String reportedState = "";
    private @Nullable Long primaryFailureNanos;
    private long failoverNanos = System.nanoTime() - FAILOVER_TIMEOUT.toNanos();

    private NodeGuard(StoreUri.Valkey uri) {
        topology = ValkeyTopology.open(uri);
        server = new ReconnectingConnection(
                () -> topology.getConnector().openConnection(uri.addresses().getFirst(), Timeouts.READ));
    }

    /** Guards the server at {@code uri} from a thread of its own. Throws if the server does not answer yet. */
    public static NodeGuard start(String uri) {
        NodeGuard guard = new NodeGuard((StoreUri.Valkey) StoreUri.parse(uri));
        if (guard.topology.isCluster()) {
            guard.topology.repeatTask(CHECK_INTERVAL, guard::checkServer);
        }
        return guard;
    }

    /** Whether the server is a proven primary, or a connected replica that could replace its primary. */
    public boolean isReady() {
        return topology.isCluster()
                ? ready
                : topology.getShardStates().getFirst().status() == Status.PROVEN;
    }

    /** Introduces a server that the cluster does not know yet to the one at {@code ip}. */
    public void meetServer(String ip, int port, int busPort) {
        var arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE)
                .add("MEET")
                .add(ip)
                .add(port)
                .add(busPort);
        awaitResult(server.getConnection()
                .thenCompose(connection -> connection
                        .getCommands()
                        .dispatch(CommandType.CLUSTER, new StatusOutput<>(ByteArrayCodec.INSTANCE), arguments)));
    }

    private void checkServer() {
        try {
            ValkeyConnection connection = awaitResult(server.getConnection());
            ClusterView view = awaitResult(connection.fetchView());
            Optional<Member> primary = view.findMember(view.getSelf().primaryId());
            String problem = primary.isPresent()
                    ? checkReplica(connection, view, primary.get())
                    : checkPrimary(connection, view);
            if (problem == null && !open) {
                openServer(connection);
                open = true;
            }
            reportState(problem == null ? "ready as a " + (primary.isPresent() ? "replica" : "primary") : problem);
            ready = problem == null;
        } catch (TrimfanException e) {
            reportState("not ready: " + e.getMessage());
            ready = false;
        }
    }

    private static void openServer(ValkeyConnection connection) {
        // A server before Valkey 9 has no MIGRATESLOTS, and refuses the rule.
        awaitResult(setRules(connection, OPEN_RULES + " -cluster|migrateslots")
                .exceptionallyCompose(_ -> setRules(connection, OPEN_RULES)));
    }

    private static CompletableFuture<String> setRules(ValkeyConnection connection, String rules) {
        var arguments =
                new CommandArgs<>(ByteArrayCodec.INSTANCE).add("SETUSER").add("default");
        Splitter.on(' ').split(rules).forEach(arguments::add);
        return connection
                .getCommands()
                .dispatch(CommandType.ACL, new StatusOutput<>(ByteArrayCodec.INSTANCE), arguments)
                .toCompletableFuture();
    }

    private void reportState(String state) {
        if (!state.equals(reportedState)) {
            reportedState = state;
            logger.info("This store node is {}", state);
        }
    }

    /** Returns why the replica is not ready, or null. */
    private @Nullable String checkReplica(ValkeyConnection connection, ClusterView view, Member primary) {
        var _ = connection.getCommands().readOnly();
        long startNanos = System.nanoTime();
        if (!primary.isFailed() || !primary.ownsSlots()) {
            primaryFailureNanos = null;
            return awaitResult(connection.fetchReplicationInfo()).isConnectedReplica()
                            && (ready || hasCommits(connection, fetchRequiredCommits(primary)))
                    ? null
                    : "copying the data of " + primary.address();
        }
        if (primaryFailureNanos == null) {
            primaryFailureNanos = startNanos;
        }
        // The witnesses are read after the failure is declared. From then on, no write is acknowledged without us.
        if (!hasCommits(connection, fetchRequiredCommits(primary))) {
            return "waiting for the failed primary %s, which has writes that it lacks".formatted(primary.address());
        }
        long rank = view.getReplicas(primary).stream()
                .filter(replica -> !replica.isFailed()
                        && replica.id().compareTo(view.getSelf().id()) < 0)
                .count();
        // After a pause of this process, the primary may have recovered and taken more writes.
        if (hasElapsed(primaryFailureNanos, ELECTION_INTERVAL.multipliedBy(rank))
                && !hasElapsed(startNanos, REPLY_TIMEOUT)) {
            requestFailover(connection);
        }
        return "replacing the failed primary " + primary.address();
    }

    /** Returns why the primary is not ready, or null. */
    private @Nullable String checkPrimary(ValkeyConnection connection, ClusterView view) {
        Member self = view.getSelf();
        if (self.isReplica()
                || !"ok"
                        .equals(awaitResult(connection.fetchClusterInfo())
                                .fields()
                                .get("cluster_state"))) {
            return "waiting for a majority of the primaries";
        }
        if (open || !self.ownsSlots()) {
            return null;
        }
        List<CommitPosition> requiredCommits = fetchRequiredCommits(self);
        boolean complete = hasCommits(connection, requiredCommits);
        for (Member replica : view.getReplicas(self)) {
            ValkeyConnection successor = connectCompleteReplica(replica, requiredCommits);
            // A replica that has kept running also has the writes of clients that count no commits.
            if (successor != null && (!complete || isOpen(successor))) {
                requestFailover(successor);
                return "handing its shard to the replica " + replica.address();
            }
        }
        if (!complete) {
            return "closed, because no server of its shard has every acknowledged write; start one that has, or run"
                    + " 'trimfan admin accept-store-restore'";
        }
        // A replica that was asked to take over may still win its election.
        return view.getReplicas(self).isEmpty() || hasElapsed(failoverNanos, FAILOVER_TIMEOUT)
                ? null
                : "waiting for an election to end";
    }

    private @Nullable ValkeyConnection connectCompleteReplica(Member replica, List<CommitPosition> requiredCommits) {
        try {
            ValkeyConnection connection =
                    awaitReply(topology.getNode(replica.address()).getReplicaConnection());
            return hasCommits(connection, requiredCommits) ? connection : null;
        } catch (TrimfanException _) {
            return null;
        }
    }

    private static boolean isOpen(ValkeyConnection connection) {
        return awaitSuccess(connection.getCommands().ping().toCompletableFuture(), REPLY_TIMEOUT);
    }

    private List<CommitPosition> fetchRequiredCommits(Member primary) {
        awaitReply(topology.getWitnesses().fetchFromQuorum(primary.slots()));
        return topology.getWitnesses().getRequiredCommits(primary.slots());
    }

    private static boolean hasCommits(ValkeyConnection connection, List<CommitPosition> commits) {
        return awaitReply(ShardHistory.compareHistory(connection, commits))
                .missingCommits()
                .isEmpty();
    }

    /** The replica still needs the votes of a majority of the primaries. */
    private void requestFailover(ValkeyConnection replica) {
        if (hasElapsed(failoverNanos, ELECTION_INTERVAL)) {
            failoverNanos = System.nanoTime();
            awaitReply(replica.getCommands().clusterFailover(true).toCompletableFuture());
        }
    }

    @CanIgnoreReturnValue
    private static <T extends @Nullable Object> T awaitReply(CompletableFuture<T> reply) {
        return awaitResult(reply.copy().orTimeout(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    @Override
    public void close() {
        server.close();
        topology.close();
    }
}
