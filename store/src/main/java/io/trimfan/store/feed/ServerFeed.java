package io.trimfan.store.feed;

import com.google.common.base.Throwables;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.FeedSource.Authority;
import io.trimfan.store.feed.FeedSource.Subscription;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a subscription to one server, and turns it into proofs. A subscription that has been synchronized after two
 * authorities of one generation has reported every change between them. See journal/change-feed.md.
 */
public final class ServerFeed implements ChangeFeed {
    private static final Logger logger = LoggerFactory.getLogger(ServerFeed.class);

    // Timeouts count polls, so that a process that was paused does not drop a subscription that has missed nothing.
    private static final int TIMEOUT_POLL_COUNT = (int) (20_000 / POLL_INTERVAL_MILLIS);
    private static final int RETRY_POLL_COUNT = (int) (500 / POLL_INTERVAL_MILLIS);

    private final FeedSource source;
    private final ChangeListener listener;
    private final Executor executor;
    private final LongSupplier clock;
    private @Nullable Subscription subscription;
    /** Replies that were requested under an earlier value are ignored. */
    private int attemptNumber;

    private boolean awaitingReply;
    private boolean failing;
    private int waitPollCount = RETRY_POLL_COUNT;
    /** Every change since then has been, or will be, reported. */
    private long completeSinceNanos;
    /** The latest authority up to which every change has been reported. */
    private @Nullable Authority reached;

    /** {@code executor} runs tasks on the thread that polls. */
    public ServerFeed(FeedSource source, ChangeListener listener, Executor executor, LongSupplier clock) {
        this.source = source;
        this.listener = listener;
        this.executor = executor;
        this.clock = clock;
    }

    @Override
    public void poll() {
        waitPollCount = Math.min(waitPollCount + 1, TIMEOUT_POLL_COUNT);
        if ((subscription != null && !subscription.isOpen())
                || (awaitingReply && waitPollCount == TIMEOUT_POLL_COUNT)) {
            unsubscribe();
        }
        if (awaitingReply) {
            return;
        }
        if (subscription != null) {
            synchronize(subscription);
        } else if (waitPollCount >= RETRY_POLL_COUNT) {
            subscribe();
        }
    }

    private void synchronize(Subscription current) {
        Authority authority = source.findAuthority();
        if (authority == null || authority.nanos() - (reached == null ? completeSinceNanos : reached.nanos()) <= 0) {
            return;
        }
        awaitReply(current.synchronize(), runId -> {
            if (!runId.equals(authority.runId())) {
                unsubscribe();
                return;
            }
            if (reached != null && reached.generation() == authority.generation()) {
                listener.onProof(0, reached.nanos(), authority.nanos());
            }
            // A reset may have arrived before this reply.
            reached = authority.nanos() - completeSinceNanos > 0 ? authority : null;
        });
    }

    private void subscribe() {
        int number = ++attemptNumber;
        CompletableFuture<Subscription> attempt = source.subscribe(new FeedSource.Sink() {
            @Override
            public void onChanges(Scope scope, long[] ids) {
                listener.onChanges(scope, ids);
            }

            @Override
            public void onReset() {
                executor.execute(ServerFeed.this::restartProofs);
            }
        });
        var _ = attempt.thenAcceptAsync(
                late -> {
                    if (number != attemptNumber) {
                        late.close();
                    }
                },
                executor);
        awaitReply(attempt, opened -> {
            subscription = opened;
            restartProofs();
        });
    }

    private void unsubscribe() {
        if (subscription != null) {
            subscription.close();
        }
        subscription = null;
        attemptNumber++;
        awaitingReply = false;
    }

    private void restartProofs() {
        completeSinceNanos = clock.getAsLong();
        reached = null;
    }

    private <T> void awaitReply(CompletableFuture<T> reply, Consumer<T> handler) {
        int number = attemptNumber;
        awaitingReply = true;
        waitPollCount = 0;
        var _ = reply.whenCompleteAsync(
                (value, failure) -> {
                    if (number != attemptNumber) {
                        return;
                    }
                    awaitingReply = false;
                    if (failure == null) {
                        handler.accept(value);
                    } else if (MoveMark.isMovedRefusal(failure)) {
                        listener.onMoved();
                    } else if (!failing) {
                        logger.warn(
                                "Cannot read the feature store's changes: {}",
                                Throwables.getRootCause(failure).toString());
                    }
                    failing = failure != null;
                },
                executor);
    }

    @Override
    public void close() {
        unsubscribe();
    }
}
