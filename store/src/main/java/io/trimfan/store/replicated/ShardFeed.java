package io.trimfan.store.replicated;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.transport.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the changes of one shard. Each poll names a log index, which means the same on every replica, so the feed has no
 * state on any node and a failover leaves no gap. Only the event loop may use it.
 *
 * <p>Voters that all return with old disks use the same indexes for other changes. So after any new connection, the feed checks
 * that the log is no shorter than it was, and still has the last changes that it reported.
 */
final class ShardFeed {
    private static final Logger logger = LoggerFactory.getLogger(ShardFeed.class);

    /** Replicas renew their proofs this often. */
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final ShardClient shard;
    private final ChangeListener listener;
    private final Scheduler scheduler;
    private long lastIndex = Request.ReadChanges.NO_INDEX;

    /** The feed has reported, or will report, every change that was committed after this time. */
    private long startNanos;

    /** When {@link #lastIndex} was received. */
    private long lastIndexNanos;

    /** The log was last checked at this time. */
    private long checkedNanos;

    /** All changes after {@link #lastChangesAfterIndex}, up to {@link #lastIndex}. */
    private List<RowTransition> lastChanges = List.of();

    private long lastChangesAfterIndex = Request.ReadChanges.NO_INDEX;

    ShardFeed(ShardClient shard, ChangeListener listener, Scheduler scheduler) {
        checkedNanos = scheduler.getNanoTime();
        this.shard = shard;
        this.listener = listener;
        this.scheduler = scheduler;
    }

    void pollChanges() {
        var _ = (shard.hasConnectedSince(checkedNanos) ? checkLog() : readChanges())
                .whenComplete((complete, failure) -> {
                    if (failure != null && MoveMark.isMovedRefusal(failure)) {
                        listener.onMoved();
                        return;
                    }
                    scheduler.schedule(failure != null || complete ? POLL_INTERVAL_NANOS : 0, this::pollChanges);
                    if (failure != null) {
                        logger.warn("Cannot read the feature store's changes: {}", StoreFutures.describeCause(failure));
                    }
                });
    }

    /** Returns whether there is nothing more to read, as {@link #checkLog} does. */
    private CompletableFuture<Boolean> readChanges() {
        long sentNanos = scheduler.getNanoTime();
        return shard.submitRead(new Request.ReadChanges(lastIndex)).thenApply(changes -> {
            if (shard.hasConnectedSince(checkedNanos)) {
                return false;
            }
            reportChanges(changes, changes.transitions().decode(), sentNanos);
            return changes.complete();
        });
    }

    private CompletableFuture<Boolean> checkLog() {
        long sentNanos = scheduler.getNanoTime();
        return shard.submitRead(new Request.ReadChanges(Request.ReadChanges.NO_INDEX))
                .thenCompose(end -> {
                    long provenNanos = sentNanos - end.ageNanos();
                    if (lastIndex != Request.ReadChanges.NO_INDEX && end.index() >= lastIndex) {
                        return rereadLastChanges(provenNanos);
                    }
                    if (lastIndex == Request.ReadChanges.NO_INDEX) {
                        reportChanges(end, List.of(), sentNanos);
                    } else if (provenNanos - lastIndexNanos > 0) {
                        logger.warn(
                                "The log of feature store shard {} has gone back from index {} to {}, so it has lost writes",
                                shard.getShard(),
                                lastIndex,
                                end.index());
                        shard.getOwnWrites().rewindLog(end.index(), provenNanos);
                        shard.getReportedChanges().rewindLog(end.index(), scheduler.getNanoTime());
                        reportChanges(end, List.of(), sentNanos);
                    }
                    return completedFuture(true);
                });
    }

    private CompletableFuture<Boolean> rereadLastChanges(long provenNanos) {
        long sentNanos = scheduler.getNanoTime();
        return shard.submitRead(new Request.ReadChanges(lastChangesAfterIndex)).thenApply(changes -> {
            if (changes.complete() && changes.index() < lastIndex) {
                // Another replica, which lags, has answered.
                return true;
            }
            List<RowTransition> transitions = changes.transitions().decode();
            int repeatedCount = lastChanges.size();
            if (transitions.size() < repeatedCount
                    || !transitions.subList(0, repeatedCount).equals(lastChanges)) {
                reportChanges(
                        new Reply.Changes(changes.index(), 0, true, false, EncodedTransitions.EMPTY),
                        List.of(),
                        sentNanos);
                return false;
            }
            // Without revisions, an equal transition may still be another change.
            List<RowTransition> newTransitions = transitions.subList(repeatedCount, transitions.size());
            reportTransitions(
                    lastChanges.stream()
                            .filter(transition -> !transition.isSpecified())
                            .toList(),
                    changes.index());
            reportChanges(changes, newTransitions, sentNanos);
            checkedNanos = provenNanos;
            return changes.complete() || newTransitions.isEmpty();
        });
    }

    private void reportChanges(Reply.Changes changes, List<RowTransition> transitions, long sentNanos) {
        if (changes.truncated()) {
            shard.getReportedChanges().recordUnknownChanges(changes.index());
            startNanos = scheduler.getNanoTime();
        }
        if (changes.truncated() || !transitions.isEmpty()) {
            lastChanges = transitions;
            lastChangesAfterIndex = changes.truncated() ? changes.index() : lastIndex;
        }
        reportTransitions(transitions, changes.index());
        lastIndex = changes.index();
        lastIndexNanos = scheduler.getNanoTime();
        long provenNanos = sentNanos - changes.ageNanos();
        if (changes.complete() && provenNanos - startNanos >= 0) {
            listener.onProof(shard.getShard(), startNanos, provenNanos);
        }
    }

    private void reportTransitions(List<RowTransition> allTransitions, long index) {
        shard.getReportedChanges().recordChanges(Lists.transform(allTransitions, RowTransition::key), index);
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            List<RowTransition> transitions = allTransitions.stream()
                    .filter(transition -> transition.key().scope() == scope)
                    .toList();
            if (!transitions.isEmpty()) {
                listener.onTransitions(scope, transitions);
            }
        }
    }
}
