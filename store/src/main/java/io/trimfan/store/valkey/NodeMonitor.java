package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.awaitSuccess;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.ShardHistory.Comparison;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proves the role and history of one server, twice a second and off the read path. Thread-safe. */
final class NodeMonitor implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(NodeMonitor.class);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PROOF_LIFETIME = Duration.ofSeconds(2);

    /** How long a poll may be unanswered before the reads of a cluster go to the replicas instead of waiting. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ADDRESS_CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final List<String> TOPOLOGY_FIELDS = List.of(
            "cluster_state", "cluster_current_epoch", "cluster_my_epoch", "cluster_known_nodes", "cluster_slots_ok");

    private static final AtomicLong GENERATIONS = new AtomicLong();

    /**
     * The result of a poll that began at {@code requestNanos}.
     *
     * @param info null if the poll failed
     * @param missingCommits the acknowledged commits that the server lacks
     */
    record Proof(
            Status status,
            String detail,
            @Nullable ServerInfo info,
            List<CommitPosition> missingCommits,
            long generation,
            long requestNanos) {
        String getRunId() {
            return info == null ? "" : info.getRunId();
        }

        @CanIgnoreReturnValue
        Proof checkProven() {
            if (status != Status.PROVEN) {
                throw new TrimfanException(Code.UNAVAILABLE, "%s", detail);
            }
            return this;
        }
    }

    /** The rows of a server change only by writes for as long as this stays the same. */
    private record Lineage(String runId, String replicationId, long floor) {}

    private final ValkeyNode node;
    private final ValkeyTopology topology;
    private final Semaphore pollRequests = new Semaphore(0);
    private volatile Proof proof = createFailure("the feature store has not answered yet", System.nanoTime());
    private volatile boolean polled;
    private volatile @Nullable Long pollStartNanos;
    private volatile @Nullable ClusterView view;
    private volatile boolean closed;

    @GuardedBy("this")
    private CompletableFuture<Proof> nextProof = new CompletableFuture<>();

    // Only the polling thread accesses these.
    private List<String> topologyFingerprint = List.of();
    private @Nullable Lineage lineage;
    private long generation;
    private long addressCheckNanos = System.nanoTime();

    NodeMonitor(ValkeyNode node, ValkeyTopology topology) {
        this.node = node;
        this.topology = topology;
    }

    void start() {
        Thread.ofVirtual().name("store-monitor").start(this::runPolls);
    }

    Proof getLatestProof() {
        Proof latest = proof;
        return latest.status == Status.PROVEN && hasElapsed(latest.requestNanos, PROOF_LIFETIME)
                ? new Proof(
                        Status.UNPROVEN,
                        describeServer("does not answer"),
                        null,
                        List.of(),
                        latest.generation,
                        latest.requestNanos)
                : latest;
    }

    /** Returns the server's own latest view of the cluster. */
    @Nullable
    ClusterView getView() {
        return view;
    }

    /** Returns a proof that has not expired, or fails. It waits for a poll only if that is likely to succeed. */
    CompletableFuture<Proof> getCurrentProof() {
        Proof latest = proof;
        Long startNanos = pollStartNanos;
        boolean silent = topology.isCluster() && startNanos != null && hasElapsed(startNanos, SILENCE_TIMEOUT);
        if (latest.status == Status.PROVEN && !silent && !hasElapsed(latest.requestNanos, PROOF_LIFETIME)) {
            return completedFuture(latest);
        }
        if (polled && silent) {
            return CompletableFuture.failedFuture(
                    new TrimfanException(Code.UNAVAILABLE, "%s", describeServer("does not answer")));
        }
        boolean mayHaveChanged = !polled || (latest.info != null && latest.status != Status.REGRESSED);
        return (mayHaveChanged ? requestPoll() : completedFuture(latest)).thenApply(Proof::checkProven);
    }

    /** Returns the result of a poll that starts after this call, and soon. */
    synchronized CompletableFuture<Proof> requestPoll() {
        if (pollRequests.availablePermits() == 0) {
            pollRequests.release();
        }
        return nextProof;
    }

    private void runPolls() {
        while (!closed) {
            CompletableFuture<Proof> result;
            boolean requested;
            synchronized (this) {
                result = nextProof;
                nextProof = new CompletableFuture<>();
                requested = pollRequests.drainPermits() > 0;
            }
            long startNanos = System.nanoTime();
            pollStartNanos = startNanos;
            Proof outcome = renewProof(requested, startNanos);
            pollStartNanos = null;
            result.complete(outcome);

            Uninterruptibles.sleepUninterruptibly(MIN_POLL_INTERVAL);
            // A server that restarts is read again within a fifth of the interval.
            Duration interval = outcome.info == null ? POLL_INTERVAL.dividedBy(5) : POLL_INTERVAL;
            if (Uninterruptibles.tryAcquireUninterruptibly(pollRequests, interval)) {
                pollRequests.release();
            }
        }
        requestPoll().complete(createFailure("the feature store's connection is closed", System.nanoTime()));
    }

    private Proof renewProof(boolean requested, long startNanos) {
        try {
            updateProof(pollWithRetry(requested));
            return proof;
        } catch (RuntimeException e) {
            Proof failure = createFailure(StoreFutures.translateFailure(e).getMessage(), startNanos);
            // A closed connection says nothing about the server, so its proof holds until it expires.
            if (proof.status != Status.PROVEN || !ValkeyConnection.isConnectionLoss(e)) {
                updateProof(failure);
            }
            return failure;
        }
    }

    /** The first attempt may find its connection closed, or a slot moved. */
    private Proof pollWithRetry(boolean requested) {
        try {
            return pollServer(requested);
        } catch (RuntimeException e) {
            if (ValkeyConnection.isConnectionLoss(e)) {
                node.disconnectControl();
            }
            return pollServer(true);
        }
    }

    private Proof pollServer(boolean requested) {
        long requestNanos = System.nanoTime();
        ValkeyConnection connection = awaitResult(node.getControlConnection());
        CompletableFuture<ServerInfo> infoReply = connection.fetchInfo();
        boolean sampled = requested || topology.drawSample();
        BitSet slots = ValkeyTopology.createAllSlots();
        boolean replaceable = false;
        if (topology.isCluster()) {
            ServerInfo clusterInfo = awaitResult(connection.fetchClusterInfo());
            ClusterView currentView = updateView(connection, awaitResult(infoReply), clusterInfo, sampled);
            slots = currentView.getSelf().slots();
            replaceable = !"ok".equals(clusterInfo.fields().get("cluster_state"))
                    && !currentView.getReplicas(currentView.getSelf()).isEmpty();
        }
        ServerInfo info = awaitResult(infoReply);
        if (info.isLoading()) {
            return createFailure(describeServer("is loading its data"), requestNanos);
        }
        prepareConnections(connection, info);
        if (!info.isPrimary() || replaceable) {
            lineage = null;
            String problem = info.isPrimary() ? "reports that its Cluster is down" : "is a replica, expected a primary";
            return new Proof(Status.UNPROVEN, describeServer(problem), info, List.of(), 0, requestNanos);
        }
        return proveHistory(connection, info, slots, sampled, requestNanos);
    }

    /** A view grows with the cluster, so it is read only after a change, and otherwise from a sample of the servers. */
    private ClusterView updateView(
            ValkeyConnection connection, ServerInfo info, ServerInfo clusterInfo, boolean sampled) {
        List<String> fingerprint = Stream.concat(
                        TOPOLOGY_FIELDS.stream()
                                .map(name -> clusterInfo.fields().getOrDefault(name, "")),
                        Stream.of(info.getRunId(), info.getReplicationId(), Integer.toString(info.getReplicaCount())))
                .toList();
        ClusterView currentView = view;
        if (currentView == null || sampled || !fingerprint.equals(topologyFingerprint)) {
            currentView = awaitResult(connection.fetchView());
            view = currentView;
            topologyFingerprint = fingerprint;
            topology.offerView(currentView);
        }
        return currentView;
    }

    /** Connects ahead of the first read, and follows a standalone server's address to a new primary. */
    private void prepareConnections(ValkeyConnection connection, ServerInfo info) {
        if (info.isPrimary() || topology.isCluster()) {
            var _ = node.connectForReads(info);
        } else {
            node.disconnectControl();
        }
        // A proxy or a DNS name moves to a new primary without closing the old one's connections, or demoting it.
        if (!topology.isCluster() && hasElapsed(addressCheckNanos, ADDRESS_CHECK_INTERVAL)) {
            addressCheckNanos = System.nanoTime();
            var _ = topology.getConnector()
                    .openConnection(node.getAddress(), Timeouts.READ)
                    .thenAccept(probe -> {
                        probe.close();
                        if (probe.getInitialInfo().isPrimary()
                                && !probe.getRunId().equals(connection.getRunId())) {
                            connection.close();
                            node.invalidateView();
                        }
                    });
        }
    }

    private Proof proveHistory(
            ValkeyConnection connection, ServerInfo info, BitSet slots, boolean sampled, long requestNanos) {
        Comparison comparison = new Comparison(List.of(), 0);
        if (!topology.isRebuildable()) {
            Witnesses witnesses = topology.getWitnesses();
            boolean continuous = lineage != null
                    && lineage.equals(new Lineage(info.getRunId(), info.getReplicationId(), lineage.floor));
            Shard shard = topology.findShard(node);
            if (shard != null && (sampled || !continuous)) {
                awaitSuccess(witnesses.exchangeCommits(shard), QUORUM_TIMEOUT);
            }
            if (!continuous) {
                // Without a quorum the cluster takes no writes, and later polls compare with what they learn.
                awaitSuccess(witnesses.fetchFromQuorum(slots), QUORUM_TIMEOUT);
            }
            comparison = awaitResult(ShardHistory.compareHistory(connection, witnesses.getRequiredCommits(slots)));
        }
        List<CommitPosition> missingCommits = comparison.missingCommits();
        if (!missingCommits.isEmpty()) {
            lineage = null;
            String problem = ("lacks acknowledged writes (%s), so it is neither read nor written; restore its newer"
                            + " data, or run 'trimfan admin accept-store-restore'")
                    .formatted(missingCommits.getLast());
            return new Proof(Status.REGRESSED, describeServer(problem), info, missingCommits, 0, requestNanos);
        }
        Lineage currentLineage = new Lineage(info.getRunId(), info.getReplicationId(), comparison.floor());
        if (!currentLineage.equals(lineage)) {
            lineage = currentLineage;
            generation = GENERATIONS.incrementAndGet();
        }
        node.getCheckpoints().recordPoll(info, requestNanos);
        return new Proof(Status.PROVEN, "", info, List.of(), generation, requestNanos);
    }

    private void updateProof(Proof next) {
        if (next.status == Status.REGRESSED && proof.status != Status.REGRESSED) {
            logger.info("{}", next.detail);
        }
        proof = next;
        polled = true;
    }

    private static Proof createFailure(@Nullable String detail, long requestNanos) {
        return new Proof(Status.UNPROVEN, String.valueOf(detail), null, List.of(), 0, requestNanos);
    }

    private String describeServer(String problem) {
        return "the feature store's server %s %s".formatted(node.getAddress(), problem);
    }

    @Override
    public void close() {
        closed = true;
        proof = createFailure("the feature store's connection is closed", System.nanoTime());
        pollRequests.release();
    }
}
