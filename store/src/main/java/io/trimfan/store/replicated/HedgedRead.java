package io.trimfan.store.replicated;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.balance.HedgePolicy;
import io.trimfan.balance.PeerMonitor;
import io.trimfan.balance.PeerSelector;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One read of a shard. It goes to one replica, and to further ones while those are slow, fail or are stale. The first fresh
 * reply wins, and without one the youngest. Only the event loop may use it.
 */
final class HedgedRead<R extends Reply> {
    /** A root believes an absence for 1 s, which must last for the later requests that share this fetch. */
    private static final long MAX_FRESH_AGE_NANOS = MILLISECONDS.toNanos(800);

    /** About what a request with the default deadline gives its fetch. */
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(70);

    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

    /** A linearizable fetch waits for its replica's next proof, which a hedge would not shorten. */
    private static final long LINEARIZABLE_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(300);

    private static final int PROGRESS_RANK_COUNT = 3;

    /** A replica in the client's zone gets every read while its latency times its pending calls is below this. */
    private static final long MAX_OWN_ZONE_WAIT_NANOS = MILLISECONDS.toNanos(10);

    /** Higher than a partition's share, because a fetch is one message of a request's dozens, and every partition waits for it. */
    private static final int READS_PER_HEDGE = 6;

    private static final int MAX_SAVED_HEDGE_COUNT = 64;

    private final NodeConnectionPool pool;
    private final int shard;
    private final HedgePolicy policy;
    private final Scheduler scheduler;
    private final Request<R> request;
    private final long startNanos;
    private final long seed = ThreadLocalRandom.current().nextLong();
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final List<NodeConnection> triedReplicas = new ArrayList<>(2);
    private final List<NodeConnection> pendingReplicas = new ArrayList<>(2);
    private Scheduler.@Nullable ScheduledTask timer;
    private long lastSentNanos;
    private @Nullable R staleReply;
    private @Nullable Throwable lastFailure;

    HedgedRead(NodeConnectionPool pool, int shard, HedgePolicy policy, Scheduler scheduler, Request<R> request) {
        this.pool = pool;
        this.shard = shard;
        this.policy = policy;
        this.scheduler = scheduler;
        this.request = request;
        startNanos = scheduler.getNanoTime();
    }

    /** Creates the policy that all reads of one shard share. */
    static HedgePolicy createPolicy() {
        return new HedgePolicy(READS_PER_HEDGE, MAX_SAVED_HEDGE_COUNT);
    }

    CompletableFuture<R> start() {
        policy.recordCall();
        advanceRead();
        return result.whenComplete((_, _) -> cancelTimer());
    }

    /** Takes the next step after the start, a timer, a failure or a stale reply. */
    private void advanceRead() {
        long nowNanos = scheduler.getNanoTime();
        NodeConnection replica = selectReplica(nowNanos);
        boolean waiting = pendingReplicas.stream().anyMatch(pending -> rankReplica(pending, nowNanos) < 2);
        long waitedNanos = nowNanos - lastSentNanos;
        long delayNanos = getHedgeDelayNanos(replica, nowNanos);
        if (staleReply != null
                && (replica == null || rankReplica(replica, nowNanos) > 0)
                && (!waiting || waitedNanos >= TARGET_NANOS / 2)) {
            result.complete(staleReply);
        } else if (nowNanos - startNanos >= Request.READ_TIMEOUT_NANOS) {
            result.completeExceptionally(pool.createTimeoutFailure(shard, "read", lastFailure));
        } else if (replica == null
                && request instanceof Request.Fetch fetch
                && !fetch.linearizable()
                && pool.isUnreachable(shard)) {
            // Waiting would delay the request's other candidates, and a root would take the delay for overload.
            result.completeExceptionally(
                    new TrimfanException(Code.UNAVAILABLE, "no replica of feature store shard %d is reachable", shard));
        } else if (replica == null
                && !waiting
                && request instanceof Request.Fetch
                && lastFailure instanceof TrimfanException refusal
                && refusal.getCode() == Code.FAILED_PRECONDITION) {
            // The shard has an unfinished import. One replica's refusal is not final, because that one may lag.
            result.completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "%s", refusal.getMessage()));
        } else if (replica == null) {
            setTimer(staleReply == null ? RETRY_DELAY_NANOS : HedgePolicy.MIN_DELAY_NANOS, this::retryFailedReplicas);
        } else if (waiting && waitedNanos < delayNanos) {
            setTimer(delayNanos - waitedNanos, this::advanceRead);
        } else if (!canFailOver(replica, waiting, nowNanos) && !policy.tryAcquireHedge()) {
            setTimer(waitedNanos < TARGET_NANOS ? HedgePolicy.MIN_DELAY_NANOS : RETRY_DELAY_NANOS, this::advanceRead);
        } else {
            triedReplicas.add(replica);
            pendingReplicas.add(replica);
            lastSentNanos = nowNanos;
            setTimer(getHedgeDelayNanos(null, nowNanos), this::advanceRead);
            var _ = replica.sendRequest(request)
                    .whenComplete((reply, failure) -> acceptOutcome(replica, reply, failure));
        }
    }

    /**
     * Whether the read may go to {@code replica} without spending a hedge. A replica with a backlog gets no such duplicate: in a
     * saturated shard every read is late, so each would go to every replica.
     */
    private boolean canFailOver(NodeConnection replica, boolean waiting, long nowNanos) {
        boolean overdue = !waiting || nowNanos - lastSentNanos >= TARGET_NANOS;
        return pendingReplicas.isEmpty()
                || mayBeBlocked()
                || (overdue && replica.getBacklogNanos(nowNanos) < TARGET_NANOS / 2);
    }

    /**
     * Whether every pending replica may lack a write that the fetch must include. After a leader's failure, such a replica
     * answers only after the election, so the next attempt is a failover.
     */
    private boolean mayBeBlocked() {
        return !pendingReplicas.isEmpty() && pendingReplicas.stream().noneMatch(this::hasMinIndex);
    }

    private boolean hasMinIndex(NodeConnection replica) {
        return !(request instanceof Request.Fetch fetch) || replica.getAppliedIndex() >= fetch.minIndex();
    }

    /** Returns 0 for a replica that has the fetch's writes, and 1 for a voter: a majority of those has every acknowledged write. */
    private int rankProgress(NodeConnection replica) {
        return hasMinIndex(replica) ? 0 : replica.getStatus().voting() ? 1 : 2;
    }

    private void retryFailedReplicas() {
        if (staleReply == null) {
            triedReplicas.retainAll(pendingReplicas);
        }
        advanceRead();
    }

    private void acceptOutcome(NodeConnection replica, @Nullable R reply, @Nullable Throwable failure) {
        pendingReplicas.remove(replica);
        if (failure instanceof TrimfanException refusal
                && (refusal.getCode() == Code.TOO_LARGE || MoveMark.isMovedRefusal(refusal))) {
            result.completeExceptionally(refusal);
        } else if (reply == null) {
            lastFailure = failure;
        } else if (reply.ageNanos() < MAX_FRESH_AGE_NANOS) {
            result.complete(reply);
        } else if (staleReply == null || reply.ageNanos() < staleReply.ageNanos()) {
            staleReply = reply;
        }
        if (!result.isDone()) {
            advanceRead();
        }
    }

    /** The policy waits twice the latency that it is given. A read waits it once, since a pause of the alternative inflates its estimate. */
    private long getHedgeDelayNanos(@Nullable NodeConnection alternative, long nowNanos) {
        return request instanceof Request.Fetch fetch && fetch.linearizable()
                ? LINEARIZABLE_HEDGE_DELAY_NANOS
                : policy.getDelayNanos(
                        alternative == null ? 0 : alternative.getMonitor().estimateLatencyNanos(nowNanos) / 2,
                        TARGET_NANOS);
    }

    /** Returns an untried replica of the best rank. A quick one in the client's zone outranks the others. */
    private @Nullable NodeConnection selectReplica(long nowNanos) {
        PeerSelector<NodeConnection> selector = new PeerSelector<>(seed);
        boolean mayBeBlocked = mayBeBlocked();
        for (NodeConnection replica : pool.listReplicas(shard)) {
            if (triedReplicas.contains(replica)) {
                continue;
            }
            PeerMonitor monitor = replica.getMonitor();
            int rank =
                    PROGRESS_RANK_COUNT * rankReplica(replica, nowNanos) + (mayBeBlocked ? rankProgress(replica) : 0);
            boolean isLocal = pool.isInOwnZone(replica);
            double cost = monitor.computeCost(nowNanos) * (isLocal ? 1 : PeerSelector.REMOTE_ZONE_COST_FACTOR);
            boolean isPreferred = isLocal
                    && monitor.estimateLatencyNanos(nowNanos) * (1 + monitor.getPendingCount())
                            < MAX_OWN_ZONE_WAIT_NANOS;
            selector.addCandidate(replica, replica.getStatus().nodeId(), 2 * rank + (isPreferred ? 0 : 1), cost);
        }
        return selector.getSelection();
    }

    /** Returns 0 for a replica that should give a fresh reply or improve on the stale one, and 2 for a silent one. */
    private int rankReplica(NodeConnection replica, long nowNanos) {
        if (replica.getMonitor().isSuspected(nowNanos)) {
            // A write that waits for an election makes a working replica silent, so a stale reply must not rule it out.
            boolean mayBeFresh = replica.getAgeNanos()
                    < MAX_FRESH_AGE_NANOS - replica.getMonitor().getSilenceNanos(nowNanos);
            return staleReply != null && mayBeFresh && nowNanos - startNanos < TARGET_NANOS / 2 ? 0 : 2;
        }
        long maxAgeNanos = staleReply == null
                ? MAX_FRESH_AGE_NANOS
                : Math.max(MAX_FRESH_AGE_NANOS, staleReply.ageNanos() - MAX_FRESH_AGE_NANOS);
        return replica.getAgeNanos() < maxAgeNanos ? 0 : 1;
    }

    private void setTimer(long delayNanos, Runnable task) {
        cancelTimer();
        timer = scheduler.schedule(delayNanos, task);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }
}
