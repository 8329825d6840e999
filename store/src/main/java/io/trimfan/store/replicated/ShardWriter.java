package io.trimfan.store.replicated;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.MoveMark;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits batches to one shard in order, through any replica. When a replica fails or makes no progress, the unanswered batches
 * go to another, and the shard recognizes those that it has applied by their sequence. Only the event loop may use it.
 */
final class ShardWriter {
    private static final int MAX_IN_FLIGHT_COUNT = 16;
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(75);
    private static final long ATTEMPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(750);
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** A batch's deadline precedes the timeout by this much, since the nodes' estimates of the shard's time differ. */
    private static final long DEADLINE_MARGIN_NANOS = MILLISECONDS.toNanos(500);

    /** A failover is over by then, so a shard that still does not answer may be overloaded, and is retried less often. */
    private static final long BACKOFF_AFTER_NANOS = SECONDS.toNanos(3);

    private static final int BACKOFF_FACTOR = 4;

    private final UUID writerId;
    private final Runnable pauseListener;
    private final int shard;
    private final NodeConnectionPool pool;
    private final Scheduler scheduler;
    private long nextSequence;
    private @Nullable Transfer activeTransfer;

    /** Why the last transfer has failed, if it has. */
    private @Nullable TrimfanException transferFailure;

    private @Nullable NodeConnection failedReplica;
    private @Nullable NodeConnection lastCommittingReplica;
    private int knownRuleVersion = 1;
    private @Nullable TrimfanException lastTimeout;
    private volatile @Nullable TrimfanException outage;

    /** {@code pauseListener} runs after each refusal by a move's pause, which is repeated like any failed attempt. */
    ShardWriter(int shard, NodeConnectionPool pool, Scheduler scheduler, long clientId, Runnable pauseListener) {
        writerId = new UUID(clientId, UUID.randomUUID().getLeastSignificantBits());
        this.pauseListener = pauseListener;
        this.shard = shard;
        this.pool = pool;
        this.scheduler = scheduler;
    }

    /** The contents of a {@link ChangeBatch}. */
    record Batch(List<byte[]> layouts, List<EntityChange> changes) {}

    /** Returns the reply to each batch. If earlier batches are unanswered, these follow them, and fail if those do. */
    CompletableFuture<List<Reply.Committed>> commitBatches(List<Batch> batches) {
        if (activeTransfer == null) {
            activeTransfer = new Transfer(nextSequence);
            transferFailure = null;
        }
        nextSequence += batches.size();
        return activeTransfer.addBatches(batches);
    }

    /** Like {@link #commitBatches}, but sends nothing if the previous call has already failed. */
    CompletableFuture<List<Reply.Committed>> continueBatches(List<Batch> batches) {
        return transferFailure == null ? commitBatches(batches) : CompletableFuture.failedFuture(transferFailure);
    }

    /**
     * Returns a rule version that the shard has started, and so never leaves. If none from {@code minVersion} on is known, an empty batch
     * first finds a replica that has just applied an entry. The previous call must have completed.
     */
    CompletableFuture<Integer> probeRuleVersion(int minVersion) {
        return knownRuleVersion >= minVersion
                ? CompletableFuture.completedFuture(knownRuleVersion)
                : commitBatches(List.of(new Batch(List.of(), List.of())))
                        .thenCompose(_ -> requireNonNull(lastCommittingReplica).sendRequest(new Request.ReadStatus()))
                        .thenApply(status -> {
                            // An earlier release shows only whether it has version 2, by its time.
                            knownRuleVersion = Math.max(
                                    knownRuleVersion,
                                    requireNonNullElse(
                                            status.status().ruleVersion(), status.timeMillis() == null ? 1 : 2));
                            return knownRuleVersion;
                        });
    }

    /**
     * Throws while the shard has not answered since a write timed out, and another write is probing it. Calls that queued
     * behind that one would exhaust a root's permits for the other shards. Any thread may call this.
     */
    void checkAvailable() {
        TrimfanException cause = outage;
        if (cause != null) {
            throw new TrimfanException(Code.UNAVAILABLE, "%s", cause.getMessage());
        }
    }

    /** Prefers the leader, which saves a hop. */
    private @Nullable NodeConnection selectReplica() {
        List<NodeConnection> replicas = pool.listReplicas(shard);
        Collections.shuffle(replicas);
        long nowNanos = scheduler.getNanoTime();
        return replicas.stream()
                .min(Comparator.comparing((NodeConnection replica) ->
                                replica.getMonitor().getSilenceNanos(nowNanos) >= ATTEMPT_TIMEOUT_NANOS)
                        .thenComparing(replica -> replica.equals(failedReplica))
                        .thenComparing(replica -> replica.getStatus().role() != NodeStatus.RaftRole.LEADER)
                        .thenComparing(replica -> !replica.getStatus().writable()))
                .orElse(null);
    }

    /** A call of {@link #commitBatches}, by the range of its batches in their transfer. */
    private record Call(int startIndex, int endIndex, CompletableFuture<List<Reply.Committed>> result) {}

    /** The progress of calls that overlap. It ends when all have their replies, or at the first failure. */
    private final class Transfer {
        private final List<Batch> batches = new ArrayList<>();
        private final long firstSequence;
        private final SortedMap<Integer, Reply.Committed> replies = new TreeMap<>();
        private final Queue<Call> pendingCalls = new ArrayDeque<>();
        private int firstPendingIndex;
        private int nextIndex;

        /** A retry sends one batch until that is committed, since every copy of a batch takes space in the log. */
        private int windowSize = MAX_IN_FLIGHT_COUNT;

        private long progressNanos = scheduler.getNanoTime();
        private @Nullable NodeConnection replica;
        private @Nullable Throwable lastFailure;
        private Scheduler.@Nullable ScheduledTask timer;

        Transfer(long firstSequence) {
            this.firstSequence = firstSequence;
        }

        CompletableFuture<List<Reply.Committed>> addBatches(List<Batch> added) {
            Call call = new Call(batches.size(), batches.size() + added.size(), new CompletableFuture<>());
            batches.addAll(added);
            pendingCalls.add(call);
            if (call.startIndex == 0) {
                startAttempt();
            } else {
                fillWindow();
            }
            return call.result;
        }

        private boolean isActive() {
            return equals(activeTransfer);
        }

        private void failCalls(TrimfanException failure) {
            activeTransfer = null;
            transferFailure = failure;
            outage = null;
            pendingCalls.forEach(call -> call.result.completeExceptionally(failure));
        }

        private void completeCalls() {
            List<Call> answered = new ArrayList<>();
            while (!pendingCalls.isEmpty() && pendingCalls.element().endIndex <= firstPendingIndex) {
                answered.add(pendingCalls.remove());
            }
            if (pendingCalls.isEmpty()) {
                activeTransfer = null;
            }
            answered.forEach(call -> call.result.complete(
                    List.copyOf(replies.subMap(call.startIndex, call.endIndex).values())));
        }

        private void startAttempt() {
            if (scheduler.getNanoTime() - progressNanos >= TIMEOUT_NANOS) {
                lastTimeout = pool.createTimeoutFailure(shard, "write", lastFailure);
                failCalls(lastTimeout);
                return;
            }
            failedReplica = replica == null ? failedReplica : replica;
            replica = selectReplica();
            nextIndex = firstPendingIndex;
            sendBatches();
        }

        /** Fills the window of the current attempt, if there is one, and sets the time of the next. */
        private void sendBatches() {
            if (timer != null) {
                timer.cancel();
            }
            if (isActive()) {
                completeCalls();
            }
            if (isActive()) {
                int factor = scheduler.getNanoTime() - progressNanos < BACKOFF_AFTER_NANOS ? 1 : BACKOFF_FACTOR;
                timer = scheduler.schedule(
                        factor * (replica == null ? RETRY_DELAY_NANOS : ATTEMPT_TIMEOUT_NANOS), () -> {
                            windowSize = 1;
                            outage = lastTimeout;
                            startAttempt();
                        });
            }
            fillWindow();
        }

        private void fillWindow() {
            while (isActive()
                    && replica != null
                    && nextIndex < Math.min(batches.size(), firstPendingIndex + windowSize)) {
                sendBatch(replica, nextIndex++);
            }
        }

        private void sendBatch(NodeConnection target, int index) {
            ShardTime time = target.findShardTime();
            if (time == null) {
                time = pool.findShardTime(shard);
            }
            // A node with rule version 2 refuses a batch without a deadline, but one that lags may not know of that
            // version.
            if (time == null && !target.getStatus().writable()) {
                var _ = target.sendRequest(new Request.ReadStatus());
                acceptFailure(target.createFailure(
                        Code.UNAVAILABLE, "not writable: " + target.getStatus().detail()));
                return;
            }
            Batch batch = batches.get(index);
            long sentNanos = scheduler.getNanoTime();
            long lifetimeNanos = MILLISECONDS.toNanos(ChangeBatch.LIFETIME_MILLIS);
            long remainingNanos = progressNanos + TIMEOUT_NANOS - DEADLINE_MARGIN_NANOS - sentNanos;
            byte[] bytes = new ChangeBatch(
                            writerId,
                            firstSequence + index,
                            firstSequence + firstPendingIndex,
                            time == null
                                    ? ChangeBatch.NO_DEADLINE
                                    : time.toShardMillis(sentNanos + Math.min(lifetimeNanos, remainingNanos)),
                            batch.layouts(),
                            batch.changes())
                    .encode();
            if (time == null && lastFailure != null) {
                // A shard that has started rule version 2 since the last status refuses the batch.
                var _ = target.sendRequest(new Request.ReadStatus());
            }
            var _ = target.sendRequest(new Request.Write(bytes)).whenComplete((reply, failure) -> {
                if (failure == null) {
                    lastCommittingReplica = target;
                    acceptReply(index, reply);
                    return;
                }
                TrimfanException cause = StoreFutures.translateFailure(failure);
                if (cause.getCode() == Code.RESOURCE_EXHAUSTED && index == firstPendingIndex) {
                    // The answer to the next copy's probe would otherwise wait behind the later batches again.
                    windowSize = 1;
                }
                if (String.valueOf(cause.getMessage()).endsWith(MoveMark.PAUSED_MESSAGE)) {
                    windowSize = 1;
                    pauseListener.run();
                }
                if (target.equals(replica)) {
                    acceptFailure(cause);
                }
            });
        }

        private void acceptReply(int index, Reply.Committed reply) {
            lastTimeout = null;
            outage = null;
            replies.putIfAbsent(index, reply);
            while (replies.containsKey(firstPendingIndex)) {
                firstPendingIndex++;
                windowSize = MAX_IN_FLIGHT_COUNT;
                progressNanos = scheduler.getNanoTime();
            }
            nextIndex = Math.max(nextIndex, firstPendingIndex);
            sendBatches();
        }

        private void acceptFailure(TrimfanException failure) {
            if (isActive() && failure.getCode() != Code.UNAVAILABLE && failure.getCode() != Code.RESOURCE_EXHAUSTED) {
                failCalls(failure);
            }
            lastFailure = failure;
            failedReplica = replica;
            replica = null;
            sendBatches();
        }
    }
}
