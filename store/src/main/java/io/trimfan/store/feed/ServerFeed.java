package io.trimfan.store.feed;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.FeedSource.Authority;
import io.trimfan.store.feed.FeedSource.Position;
import io.trimfan.store.feed.FeedSource.Shard;
import io.trimfan.store.feed.FeedSource.Subscription;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a subscription to one server, and turns it into proofs. Only the feed's thread uses it. */
final class ServerFeed {
    /*
     * A checkpoint is a version of a shard's data that has every write acknowledged before a known time. A server that has
     * reached two checkpoints during one subscription has reported every difference between them, whether it is the
     * primary or a replica, and whether or not it was promoted in between. See journal/change-feed.md.
     */
    private static final Logger logger = LoggerFactory.getLogger(ServerFeed.class);

    // Timeouts count polls, so that a process that was paused does not drop subscriptions that have missed nothing.
    private static final int TIMEOUT_POLL_COUNT = (int) (20_000 / ChangeFeed.POLL_INTERVAL_MILLIS);
    private static final int RETRY_POLL_COUNT = (int) (500 / ChangeFeed.POLL_INTERVAL_MILLIS);

    record Context(FeedSource source, ChangeListener listener, Executor executor, LongSupplier clock) {}

    /** {@code position} has every write to {@code slots} that was acknowledged before the time of {@code authority}. */
    record Checkpoint(Authority authority, Position position, BitSet slots) {
        Checkpoint retainSlots(BitSet retainedSlots) {
            return new Checkpoint(authority, position, intersect(slots, retainedSlots));
        }
    }

    /** The primary's stable slots at some time before {@code nanos}. */
    private record Sample(long generation, BitSet stableSlots, long nanos) {}

    private final HostAndPort address;
    private final Context context;
    private @Nullable Subscription subscription;
    /** Replies that were requested under an earlier value are ignored. */
    private int attemptNumber;

    private boolean awaitingReply;
    private boolean failing;
    private int waitPollCount = RETRY_POLL_COUNT;
    private int unlistedPollCount;
    /** Every change since then has been, or will be, reported. */
    private long completeSinceNanos;

    private @Nullable Sample sample;
    private @Nullable Checkpoint reached;
    /** What a replica has yet to reach. A newer one does not replace it, or a lagging replica would never reach any. */
    private @Nullable Checkpoint target;

    ServerFeed(HostAndPort address, Context context) {
        this.address = address;
        this.context = context;
    }

    /** Call in every poll that finds the server in a shard. */
    void joinShard(Shard shard) {
        unlistedPollCount = 0;
        retainSlots(shard.slots());
        if (subscription != null && !subscription.isOpen()) {
            unsubscribe();
        }
        if (subscription == null && !awaitingReply && waitPollCount >= RETRY_POLL_COUNT) {
            subscribe();
        }
    }

    /** Takes a checkpoint if the primary has been proven again, and passes it to {@code replicas}. */
    void pollPrimary(Shard shard, Consumer<Checkpoint> replicas) {
        Authority authority = shard.authority();
        Sample previous = sample;
        if (subscription == null
                || awaitingReply
                || authority == null
                || (previous != null && authority.nanos() - previous.nanos <= 0)) {
            return;
        }
        awaitReply(subscription.synchronize(), position -> {
            if (!position.runId().equals(authority.runId())) {
                unsubscribe();
                return;
            }
            BitSet stableSlots = intersect(position.stableSlots(), shard.slots());
            sample = new Sample(authority.generation(), stableSlots, context.clock.getAsLong());
            // Only a slot that was stable before and after the authority's time had all its writes on this server then.
            // A server that was demoted meanwhile has none, and must not make the replicas forget theirs.
            if (previous != null && previous.generation == authority.generation() && !stableSlots.isEmpty()) {
                Checkpoint checkpoint =
                        new Checkpoint(authority, position, intersect(stableSlots, previous.stableSlots));
                reachCheckpoint(checkpoint);
                replicas.accept(checkpoint);
            }
        });
    }

    void pollReplica(Checkpoint checkpoint) {
        retainSlots(checkpoint.slots);
        if (target == null || target.authority.generation() != checkpoint.authority.generation()) {
            target = checkpoint;
        }
        if (subscription != null && !awaitingReply) {
            awaitReply(subscription.synchronize(), position -> {
                if (target != null && position.hasReached(target.position)) {
                    reachCheckpoint(target);
                }
            });
        }
    }

    /** Call once per poll. Returns false, and unsubscribes, once the server has left the store. */
    boolean checkTimeouts() {
        waitPollCount = Math.min(waitPollCount + 1, TIMEOUT_POLL_COUNT);
        boolean listed = ++unlistedPollCount < TIMEOUT_POLL_COUNT;
        if (!listed || (awaitingReply && waitPollCount == TIMEOUT_POLL_COUNT)) {
            unsubscribe();
        }
        return listed;
    }

    void unsubscribe() {
        if (subscription != null) {
            subscription.close();
        }
        subscription = null;
        attemptNumber++;
        awaitingReply = false;
        reached = null;
        target = null;
    }

    private void subscribe() {
        int number = ++attemptNumber;
        CompletableFuture<Subscription> attempt = context.source.subscribe(address, new FeedSource.Sink() {
            @Override
            public void onChanges(Scope scope, long[] ids) {
                context.listener.onChanges(scope, ids);
            }

            @Override
            public void onReset() {
                context.executor.execute(ServerFeed.this::restartProofs);
            }
        });
        var _ = attempt.thenAcceptAsync(
                late -> {
                    if (number != attemptNumber) {
                        late.close();
                    }
                },
                context.executor);
        awaitReply(attempt, opened -> {
            subscription = opened;
            restartProofs();
        });
    }

    private void restartProofs() {
        completeSinceNanos = context.clock.getAsLong();
        reached = null;
    }

    private void reachCheckpoint(Checkpoint next) {
        Checkpoint previous = reached;
        target = null;
        reached = next.authority.nanos() - completeSinceNanos > 0 ? next : null;
        if (previous == null || reached == null) {
            return;
        }
        BitSet slots = intersect(previous.slots, next.slots);
        if (!previous.authority.runId().equals(next.authority.runId())) {
            // The former primary may have had writes after the checkpoint that this server never received.
            context.listener.onRollback(slots, previous.authority.nanos());
        } else if (previous.authority.generation() != next.authority.generation()) {
            return;
        }
        context.listener.onProof(slots, previous.authority.nanos(), next.authority.nanos());
    }

    /** While a slot is elsewhere, this server does not report its changes. */
    private void retainSlots(BitSet slots) {
        reached = reached == null ? null : reached.retainSlots(slots);
        target = target == null ? null : target.retainSlots(slots);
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
                    } else if (!failing) {
                        logger.warn(
                                "Cannot read the changes of the feature store's server {}: {}",
                                address,
                                Throwables.getRootCause(failure).toString());
                    }
                    failing = failure != null;
                },
                context.executor);
    }

    private static BitSet intersect(BitSet first, BitSet second) {
        BitSet slots = (BitSet) first.clone();
        slots.and(second);
        return slots;
    }
}
