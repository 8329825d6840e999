package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitSuccess;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.store.valkey.ClusterView.Member;
import io.trimfan.store.valkey.ShardHistory.RecordedCommit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Waits until every copy that could be elected has a connection's writes. A primary answers a write before it
 * replicates it, even just after a replica has replaced it. See journal/store-safety.md.
 */
final class ReplicationWaiter {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /**
     * @param successorId the replication ID of the primary that inherited the writes, and must confirm them instead
     * @param unreplicatedPrimaryId the primary's node ID, if a replica that is not electable may lack the writes
     */
    record Outcome(@Nullable String successorId, @Nullable String unreplicatedPrimaryId) {}

    /** Measures how long a shard's replicas have been missing commits. Thread-safe. */
    static final class LagTimer {
        /** Longer than the cluster takes to suspect a primary that is cut off, whose replica must stay complete. */
        private static final Duration TIMEOUT = Duration.ofSeconds(5);

        private static final Duration MAX_GAP = Duration.ofSeconds(2);

        @GuardedBy("this")
        private @Nullable Long startNanos;

        @GuardedBy("this")
        private long lastLagNanos;

        synchronized void recordLag() {
            if (startNanos == null || hasElapsed(lastLagNanos, MAX_GAP)) {
                startNanos = System.nanoTime();
            }
            lastLagNanos = System.nanoTime();
        }

        synchronized void reset() {
            startNanos = null;
        }

        synchronized boolean isExpired() {
            return startNanos != null && hasElapsed(startNanos, TIMEOUT) && !hasElapsed(lastLagNanos, MAX_GAP);
        }
    }

    private final WriteConnection server;
    private final ValkeyConnection connection;
    private final LagTimer lagTimer;
    private final ServerInfo initialInfo;
    private ServerInfo info;
    private @Nullable ClusterView view;

    /** {@code info} and {@code view} are from before the writes. A standalone server has no view. */
    ReplicationWaiter(WriteConnection server, ServerInfo info, @Nullable ClusterView view) {
        this.server = server;
        this.info = info;
        this.view = view;
        connection = server.connection();
        lagTimer = server.node().getLagTimer();
        initialInfo = info;
    }

    /** Throws if a replica is down that the cluster would elect without the next write. */
    void checkReplicasAvailable() {
        for (Member replica : getReplicas()) {
            if (replica.isFailed() && !isGuarded() && !server.topology().isRebuildable()) {
                throw server.createFailure(
                        ("takes no writes while its replica %s is down, because that replica could be"
                                        + " elected without them; restart it, or remove it with CLUSTER FORGET %s")
                                .formatted(replica.address(), replica.id()));
            }
        }
    }

    /** {@code commit} is null if the shard's history does not count the writes. */
    Outcome waitForReplicas(@Nullable RecordedCommit commit) {
        int recordedCount = commit == null || view != null ? 0 : commit.replicaCount();
        // Only a counted commit keeps a guarded replica that lacks it from being promoted.
        boolean maySkip = server.topology().isRebuildable() || (commit != null && isGuarded());
        while (true) {
            int awaitedCount = countReplicas(recordedCount) - (maySkip ? countSkippableReplicas() : 0);
            long requestNanos = System.nanoTime();
            CompletableFuture<Long> acknowledgements = awaitedCount == 0
                    ? CompletableFuture.completedFuture(0L)
                    : connection
                            .getCommands()
                            .waitForReplication(awaitedCount, POLL_INTERVAL.toMillis())
                            .toCompletableFuture();
            info = server.awaitReply(connection.fetchReplicationInfo());
            if (!info.isPrimarySince(initialInfo)) {
                return new Outcome(waitForSuccessor(), null);
            }
            long acknowledgedCount = server.awaitReply(acknowledgements);
            boolean complete = acknowledgedCount >= countReplicas(recordedCount);
            if (complete) {
                lagTimer.reset();
            } else {
                lagTimer.recordLag();
            }
            if (complete || (maySkip && (lagTimer.isExpired() || lacksOnlyFailedReplicas(acknowledgedCount)))) {
                // A shard with no known replica may be about to regain its former primary as one.
                boolean fenced = commit != null && isGuarded() && (!complete || acknowledgedCount == 0);
                String primaryId = fenced && view != null ? view.getSelf().id() : null;
                // Witnesses that record a commit of a replaced primary would condemn its successor.
                if (primaryId == null
                        || awaitSuccess(
                                server.topology().getWitnesses().confirmPrimary(primaryId), ReadLimiter.TIMEOUT)) {
                    server.node().getCheckpoints().recordCommit(info, requestNanos);
                    return new Outcome(null, primaryId);
                }
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
            checkProgress(acknowledgedCount, countReplicas(recordedCount));
        }
    }

    private void checkProgress(long acknowledgedCount, int replicaCount) {
        if (server.hasTimedOut()) {
            throw server.createFailure("replicated a write to %d of %d replicas within %d s; check its replicas%s"
                    .formatted(
                            acknowledgedCount,
                            replicaCount,
                            WriteConnection.TIMEOUT.toSeconds(),
                            view == null
                                    ? ", and run 'trimfan admin forget-store-replicas' if one is gone for good"
                                    : ""));
        }
        if (view != null) {
            view = server.awaitReply(connection.fetchView());
            checkReplicasAvailable();
        }
        // A primary that is cut off from its peers never learns of its successor.
        if (server.isReplaced()
                && server.awaitReply(connection.fetchReplicationInfo()).isPrimary()) {
            throw server.createFailure("was replaced, and discarded its latest writes in a failover");
        }
    }

    /** Returns the replication ID of the demoted server's primary, once that has proven to have the writes. */
    private String waitForSuccessor() {
        while (!info.isPrimary() && !info.isConnectedReplica() && !server.hasTimedOut()) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            info = server.awaitReply(connection.fetchReplicationInfo());
        }
        if (!info.isConnectedReplica() || !info.isSuccessorOf(initialInfo)) {
            throw server.createFailure("discarded its latest writes in a failover");
        }
        return info.getReplicationId();
    }

    /** The view may lack a new replica, and the server's connections one that is cut off. */
    private int countReplicas(int recordedCount) {
        return Math.max(recordedCount, Math.max(getReplicas().size(), info.getReplicaCount()));
    }

    private int countFailedReplicas() {
        return (int) getReplicas().stream().filter(Member::isFailed).count();
    }

    private int countSkippableReplicas() {
        return Math.max(
                countFailedReplicas(), lagTimer.isExpired() ? countReplicas(0) - info.getOnlineReplicaCount() : 0);
    }

    private boolean lacksOnlyFailedReplicas(long acknowledgedCount) {
        return acknowledgedCount + countFailedReplicas() >= countReplicas(0);
    }

    private List<Member> getReplicas() {
        return view == null ? List.of() : view.getReplicas(view.getSelf());
    }

    /** Whether no server of the shard starts an election by itself. */
    private boolean isGuarded() {
        return view != null
                && !view.getSelf().isElectable()
                && getReplicas().stream().noneMatch(Member::isElectable);
    }
}
