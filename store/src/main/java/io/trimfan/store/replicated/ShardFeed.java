package io.trimfan.store.replicated;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.transport.Scheduler;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the changes of one shard. Each poll names a log index, which means the same on every replica, so the feed has no
 * state on any node and a failover leaves no gap. Only the event loop may use it.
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

    ShardFeed(ShardClient shard, ChangeListener listener, Scheduler scheduler) {
        this.shard = shard;
        this.listener = listener;
        this.scheduler = scheduler;
    }

    void pollChanges() {
        long sentNanos = scheduler.getNanoTime();
        var _ = shard.submitRead(new Request.ReadChanges(lastIndex))
                .thenApply(changes -> {
                    reportChanges(changes, sentNanos);
                    return changes.complete();
                })
                .whenComplete((complete, failure) -> {
                    scheduler.schedule(failure != null || complete ? POLL_INTERVAL_NANOS : 0, this::pollChanges);
                    if (failure != null) {
                        logger.warn("Cannot read the feature store's changes: {}", StoreFutures.describeCause(failure));
                    }
                });
    }

    private void reportChanges(Reply.Changes changes, long sentNanos) {
        List<RowTransition> allTransitions = changes.transitions().decode();
        if (changes.truncated()) {
            shard.getReportedChanges().recordUnknownChanges(changes.index());
            startNanos = scheduler.getNanoTime();
        }
        shard.getReportedChanges().recordChanges(Lists.transform(allTransitions, RowTransition::key), changes.index());
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            List<RowTransition> transitions = allTransitions.stream()
                    .filter(transition -> transition.key().scope() == scope)
                    .toList();
            if (!transitions.isEmpty()) {
                listener.onTransitions(scope, transitions);
            }
        }
        lastIndex = changes.index();
        long provenNanos = sentNanos - changes.ageNanos();
        if (changes.complete() && provenNanos - startNanos >= 0) {
            listener.onProof(shard.getShard(), startNanos, provenNanos);
        }
    }
}
