package io.trimfan.store.move;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSubscription;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins the change feeds of a move's source and target into one, whose proofs have no gap. Thread-safe. */
final class FeedBridge implements FeedSubscription {
    /*
     * The move copies each of the source's changes, so the target's feed names it too, a little later. Before the switch, the bridge
     * holds what the target's feed names, until the source's feed has proven that time. At the switch it passes on the rest, which
     * includes every change that the source's feed has not named. Passing a change on earlier would be wrong: the listener would read
     * the row from the source again, which lacks the target's own first writes.
     */

    private static final int MAX_HELD_CHANGE_COUNT = 1 << 19;

    private record HeldChanges(long nanos, Scope scope, List<RowTransition> transitions) {}

    private record ProvenInterval(long fromNanos, long toNanos) {}

    private final ChangeListener listener;
    private final Consumer<StoreBackend> moveListener;

    /** The end of the last proof that the listener has got, by known shard. */
    @GuardedBy("this")
    private final long[] provenNanos;

    @GuardedBy("this")
    private @Nullable Branch activeBranch;

    @GuardedBy("this")
    private @Nullable Branch standbyBranch;

    private final Map<StoreBackend, FeedSubscription> feeds = new ConcurrentHashMap<>();

    FeedBridge(ChangeListener listener, int shardCount, Consumer<StoreBackend> moveListener) {
        this.listener = listener;
        this.moveListener = moveListener;
        provenNanos = new long[shardCount];
        Arrays.fill(provenNanos, System.nanoTime());
    }

    /** Returns false if the store has no change feed. */
    synchronized boolean startFeed(StoreBackend store) {
        activeBranch = startBranch(store);
        return feeds.containsKey(store);
    }

    synchronized void startStandby(StoreBackend target) {
        standbyBranch = startBranch(target);
    }

    @GuardedBy("this")
    private Branch startBranch(StoreBackend store) {
        Branch branch = new Branch(store, new ShardMapping(provenNanos.length, store.getShardCount()));
        FeedSubscription feed = store.startFeed(branch);
        if (feed != null) {
            feeds.put(store, feed);
        }
        return branch;
    }

    /** Call it once reads go to the target. */
    synchronized void activateStandby() {
        Branch branch = requireNonNull(standbyBranch);
        activeBranch = branch;
        standbyBranch = null;
        branch.minToNanos = System.nanoTime();
        branch.heldChanges.forEach(held -> listener.onTransitions(held.scope, held.transitions));
        branch.heldChanges.clear();
    }

    synchronized void dropStandby() {
        standbyBranch = null;
    }

    /** Blocks. */
    void stopFeed(StoreBackend store) {
        FeedSubscription feed = feeds.remove(store);
        if (feed != null) {
            feed.close();
        }
    }

    @Override
    public void close() {
        feeds.keySet().forEach(this::stopFeed);
    }

    /** The feed of one store. The bridge's lock guards its state. */
    private final class Branch implements ChangeListener {
        private final StoreBackend store;
        private final ShardMapping mapping;
        private final @Nullable ProvenInterval[] proofs;
        private final Deque<HeldChanges> heldChanges = new ArrayDeque<>();
        private int heldChangeCount;

        /** The listener has not got the changes that were named until then. */
        private @Nullable Long minFromNanos;

        /** Until then, the target may have lacked changes of the source. */
        private @Nullable Long minToNanos;

        Branch(StoreBackend store, ShardMapping mapping) {
            this.store = store;
            this.mapping = mapping;
            proofs = new ProvenInterval[mapping.actualCount()];
        }

        @Override
        public void onChanges(Scope scope, long[] ids) {
            synchronized (FeedBridge.this) {
                if (equals(activeBranch)) {
                    listener.onChanges(scope, ids);
                } else {
                    onTransitions(scope, Lists.transform(EntityKey.listKeys(scope, ids), RowTransition::ofUnspecified));
                }
            }
        }

        @Override
        public void onTransitions(Scope scope, List<RowTransition> transitions) {
            synchronized (FeedBridge.this) {
                if (equals(activeBranch)) {
                    listener.onTransitions(scope, transitions);
                } else if (equals(standbyBranch)) {
                    heldChanges.add(new HeldChanges(System.nanoTime(), scope, transitions));
                    heldChangeCount += transitions.size();
                    dropHeldChanges(provenNanos);
                }
            }
        }

        private void dropHeldChanges(long[] sourceProvenNanos) {
            while (!heldChanges.isEmpty()) {
                HeldChanges oldest = heldChanges.element();
                if (heldChangeCount <= MAX_HELD_CHANGE_COUNT
                        && Arrays.stream(sourceProvenNanos).anyMatch(nanos -> nanos - oldest.nanos < 0)) {
                    return;
                }
                heldChangeCount -= heldChanges.remove().transitions.size();
                minFromNanos = oldest.nanos;
            }
        }

        @Override
        public void onProof(int shard, long fromNanos, long toNanos) {
            synchronized (FeedBridge.this) {
                if (equals(activeBranch) && (minToNanos == null || toNanos - minToNanos >= 0)) {
                    proofs[shard] = new ProvenInterval(
                            minFromNanos == null ? fromNanos : selectLater(fromNanos, minFromNanos), toNanos);
                    for (int knownShard : mapping.listKnownShards(shard).toArray()) {
                        ProvenInterval proof = findCommonProof(knownShard);
                        if (proof != null) {
                            provenNanos[knownShard] = proof.toNanos;
                            listener.onProof(knownShard, proof.fromNanos, proof.toNanos);
                        }
                    }
                } else if (equals(standbyBranch)) {
                    dropHeldChanges(provenNanos);
                }
            }
        }

        /** Returns the period that is proven for every shard with entities of {@code knownShard}. */
        private @Nullable ProvenInterval findCommonProof(int knownShard) {
            ProvenInterval common = null;
            for (int shard : mapping.listActualShards(knownShard).toArray()) {
                ProvenInterval proof = proofs[shard];
                if (proof == null) {
                    return null;
                }
                common = common == null
                        ? proof
                        : new ProvenInterval(
                                selectLater(common.fromNanos, proof.fromNanos),
                                common.toNanos - proof.toNanos < 0 ? common.toNanos : proof.toNanos);
            }
            return common != null && common.toNanos - common.fromNanos >= 0 ? common : null;
        }

        @Override
        public void onMoved() {
            moveListener.accept(store);
        }
    }

    private static long selectLater(long nanos, long otherNanos) {
        return nanos - otherNanos > 0 ? nanos : otherNanos;
    }
}
