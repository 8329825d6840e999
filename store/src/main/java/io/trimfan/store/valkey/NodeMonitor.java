package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.valkey.ValkeyConnector.Timeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proves the role and history of one server, twice a second and off the read path. Thread-safe. */
final class NodeMonitor implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(NodeMonitor.class);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PROOF_LIFETIME = Duration.ofSeconds(2);

    private static final Duration ADDRESS_CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final Duration ADDRESS_CHECK_TIMEOUT = Duration.ofSeconds(6);

    /** Exceeds the time between two polls. A root caches a row for 29 s more, which must total under 30 s. */
    private static final Duration ADDRESS_CHECK_LIFETIME = Duration.ofMillis(900);

    /**
     * The result of a poll that began at {@code requestNanos}.
     *
     * @param info null if the poll failed
     */
    record PollResult(
            Status status, String detail, @Nullable ServerInfo info, long generation, long requestNanos) {

        String getRunId() {
            return info == null ? "" : info.getRunId();
        }

        @CanIgnoreReturnValue
        PollResult checkProven() {
            if (status != Status.PROVEN) {
                throw new TrimfanException(Code.UNAVAILABLE, "%s", detail);
            }
            return this;
        }
    }

    /** The rows of a server change only by writes for as long as this stays the same. */
    private record Lineage(String runId, String replicationId, long floor, String swapStatistics) {}

    private final ValkeyNode node;
    private final Semaphore pollRequests = new Semaphore(0);
    private volatile PollResult pollResult = createFailure("the feature store has not answered yet", System.nanoTime());
    private volatile long addressConfirmedNanos = System.nanoTime();
    private volatile boolean isReplicaMissing;
    private volatile boolean hasMoveMark;
    private volatile boolean polled;
    private volatile boolean closed;

    @GuardedBy("this")
    private CompletableFuture<PollResult> nextPollResult = new CompletableFuture<>();

    private final AtomicLong generation = new AtomicLong();

    // Only the polling thread accesses these.
    private @Nullable Lineage lineage;
    private long commandCount;
    private String comparedReplicationId = "";
    private long comparisonNanos;
    private long addressCheckNanos = addressConfirmedNanos;

    NodeMonitor(ValkeyNode node) {
        this.node = node;
    }

    void start() {
        Thread.ofVirtual().name("store-monitor").start(this::runPolls);
    }

    /** Returns the generation of the latest poll that has proven the server. */
    long getGeneration() {
        return generation.get();
    }

    /** If not, the store cannot move while the latest proof lasts, since a move marks it for longer than that first. */
    boolean hasMoveMark() {
        return hasMoveMark;
    }

    PollResult getLatestPollResult() {
        PollResult latest = pollResult;
        return latest.status == Status.PROVEN && hasElapsed(latest.requestNanos, PROOF_LIFETIME)
                ? new PollResult(
                        Status.UNPROVEN,
                        describeServer("does not answer"),
                        null,
                        latest.generation,
                        latest.requestNanos)
                : latest;
    }

    /** Returns a proof that has not expired, or fails. It waits for a poll only if that is likely to succeed. */
    CompletableFuture<PollResult> getProvenPollResult() {
        PollResult latest = pollResult;
        if (latest.status == Status.PROVEN && !hasElapsed(latest.requestNanos, PROOF_LIFETIME)) {
            return completedFuture(latest);
        }
        boolean mayHaveChanged = !polled || (latest.info != null && latest.status != Status.REGRESSED);
        return (mayHaveChanged ? requestPoll() : completedFuture(latest)).thenApply(PollResult::checkProven);
    }

    /** Returns the result of a poll that starts after this call, and soon. */
    synchronized CompletableFuture<PollResult> requestPoll() {
        if (pollRequests.availablePermits() == 0) {
            pollRequests.release();
        }
        return nextPollResult;
    }

    private void runPolls() {
        while (!closed) {
            CompletableFuture<PollResult> result;
            synchronized (this) {
                result = nextPollResult;
                nextPollResult = new CompletableFuture<>();
                pollRequests.drainPermits();
            }
            long startNanos = System.nanoTime();
            PollResult outcome = renewPollResult(startNanos);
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

    private PollResult renewPollResult(long startNanos) {
        try {
            updatePollResult(pollWithRetry());
            return pollResult;
        } catch (RuntimeException e) {
            PollResult failure = createFailure(StoreFutures.translateFailure(e).getMessage(), startNanos);
            // A closed connection says nothing about the server, so its proof holds until it expires.
            if (pollResult.status != Status.PROVEN || !ValkeyConnection.isConnectionLoss(e)) {
                updatePollResult(failure);
            }
            return failure;
        }
    }

    /** The first attempt may find its connection closed. */
    private PollResult pollWithRetry() {
        try {
            return pollServer();
        } catch (RuntimeException e) {
            if (ValkeyConnection.isConnectionLoss(e)) {
                node.disconnectControl();
            }
            return pollServer();
        }
    }

    private PollResult pollServer() {
        long requestNanos = System.nanoTime();
        ValkeyConnection connection = awaitResult(node.getControlConnection());
        ServerInfo info = ServerInfo.parse(awaitResult(connection.getCommands().info("all")));
        if (info.isLoading()) {
            return createFailure(describeServer("is loading its data"), requestNanos);
        }
        prepareConnections(connection, info);
        if (!info.isPrimary()) {
            lineage = null;
            return new PollResult(
                    Status.UNPROVEN, describeServer("is a replica, expected a primary"), info, 0, requestNanos);
        }
        hasMoveMark = awaitResult(connection.getCommands().exists(ValkeyKeys.MOVE_MARK)) > 0;
        return proveHistory(connection, info, requestNanos);
    }

    /** Connects ahead of the first read, and follows a standalone server's address to a new primary. */
    private void prepareConnections(ValkeyConnection connection, ServerInfo info) {
        if (info.isPrimary()) {
            var _ = node.connectForReads();
        } else {
            node.disconnectControl();
        }
        // A proxy or a DNS name moves to a new primary without closing the old one's connections, or demoting it.
        // Unless the last check is still pending, a missing replica calls for one in every poll.
        if (hasElapsed(addressCheckNanos, ADDRESS_CHECK_INTERVAL)
                || (isReplicaMissing && addressConfirmedNanos == addressCheckNanos)) {
            long startNanos = System.nanoTime();
            addressCheckNanos = startNanos;
            var _ = node.getConnector()
                    .openConnection(node.getAddress(), Timeouts.READ)
                    .thenAccept(probe -> {
                        probe.close();
                        addressConfirmedNanos = startNanos;
                        if (probe.getInitialInfo().isPrimary()
                                && !probe.getRunId().equals(connection.getRunId())) {
                            connection.close();
                            node.requestPoll();
                        }
                    });
        }
    }

    private PollResult proveHistory(ValkeyConnection connection, ServerInfo info, long requestNanos) {
        // Other processes may have recorded commits that this one has missed. Rows that are read first would stay
        // cached.
        if (!info.getReplicationId().equals(comparedReplicationId) || hasElapsed(comparisonNanos, PROOF_LIFETIME)) {
            node.getHistory().refreshRequiredPosition();
        }
        comparedReplicationId = info.getReplicationId();
        comparisonNanos = System.nanoTime();
        CommitHistory.Comparison comparison = node.isRebuildable()
                ? new CommitHistory.Comparison(0, 0, null)
                : node.getHistory().compareWithServer(connection);
        if (comparison.lostEpoch() != 0) {
            lineage = null;
            String problem =
                    ("lacks acknowledged writes of epoch %d, so it is neither read nor written; restore its newer"
                                    + " data, or run 'trimfan admin accept-store-restore'")
                            .formatted(comparison.lostEpoch());
            if (comparison.noteError() != null) {
                // The poll counts as failed, since other connections will not find the loss.
                String detail =
                        describeServer(problem) + ". Recording the loss in it failed: " + comparison.noteError();
                return new PollResult(Status.REGRESSED, detail, null, 0, requestNanos);
            }
            return new PollResult(Status.REGRESSED, describeServer(problem), info, 0, requestNanos);
        }
        if (!node.isRebuildable()
                && !(info.listOnlineReplicas().isEmpty()
                        && info.getPromotionId().isEmpty())) {
            // A replica may disconnect again before the next write.
            var _ = KnownReplicas.recordReplicas(connection, info);
        }
        isReplicaMissing = !node.isRebuildable() && awaitResult(KnownReplicas.isReplicaMissing(connection, info));
        if (isReplicaMissing && hasElapsed(addressConfirmedNanos, ADDRESS_CHECK_TIMEOUT)) {
            lineage = null;
            String problem = "lacks a replica, and its address takes no new connection, so it may have been replaced";
            return new PollResult(Status.UNPROVEN, describeServer(problem), info, 0, requestNanos);
        }
        // SWAPDB replaces every row, and key tracking does not report it. CONFIG RESETSTAT could hide one.
        Lineage currentLineage =
                new Lineage(info.getRunId(), info.getReplicationId(), comparison.floor(), info.getSwapStatistics());
        if (!currentLineage.equals(lineage) || info.getCommandCount() < commandCount) {
            lineage = currentLineage;
            generation.incrementAndGet();
        }
        commandCount = info.getCommandCount();
        return new PollResult(Status.PROVEN, "", info, generation.get(), requestNanos);
    }

    /**
     * Returns for how long before {@code timeNanos} the server may have lacked writes, because its address may have moved to a
     * promoted replica that this process cannot reach.
     */
    long getUnconfirmedNanos(long timeNanos) {
        return isReplicaMissing ? Math.max(0, timeNanos - addressConfirmedNanos - ADDRESS_CHECK_LIFETIME.toNanos()) : 0;
    }

    private void updatePollResult(PollResult next) {
        if (next.status == Status.REGRESSED && pollResult.status != Status.REGRESSED) {
            logger.info("{}", next.detail);
        }
        pollResult = next;
        polled = true;
    }

    private static PollResult createFailure(@Nullable String detail, long requestNanos) {
        return new PollResult(Status.UNPROVEN, String.valueOf(detail), null, 0, requestNanos);
    }

    private String describeServer(String problem) {
        return "the feature store's server %s %s".formatted(node.getAddress(), problem);
    }

    @Override
    public void close() {
        closed = true;
        pollResult = createFailure("the feature store's connection is closed", System.nanoTime());
        pollRequests.release();
    }
}
