package io.trimfan.store.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.MoveMark.Phase;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.deployment.StoreRoute;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.MoveProtocol;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.WriteQueue;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.replicated.ReplicatedBackend;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a process from a store that has moved to its target, on a thread of its own. Thread-safe. */
final class StoreSwitcher implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(StoreSwitcher.class);

    /** The command normally activates the target within this time. After it, every process that has switched does so. */
    private static final Duration ACTIVATION_TIMEOUT = Duration.ofMillis(200);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** The replica that is asked for the mark may lag behind the one that refused. */
    private static final Duration MARK_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration MARK_RETRY_DELAY = Duration.ofMillis(2);

    private final StoreIdentity identity;
    private final Function<String, StoreBackend> opener;
    private final int shardCount;
    private final Semaphore requests = new Semaphore(0);
    private final Thread thread =
            Thread.ofPlatform().name("store-switch").daemon().unstarted(this::runSteps);
    private final Set<StoreBackend> openStores = ConcurrentHashMap.newKeySet();
    private final List<FeedBridge> bridges = new CopyOnWriteArrayList<>();
    private volatile StoreBackend current;
    private volatile @Nullable ReplicatedBackend standby;
    private volatile @Nullable Writes writes;
    private volatile boolean isStranded;

    /** Completes after the next attempt to leave {@link #current}. Null unless that has refused an operation. */
    @GuardedBy("this")
    private @Nullable CompletableFuture<StoreBackend> successor;

    private record Writes(MovingWriter writer, LayoutCache layouts) {}

    StoreSwitcher(StoreBackend first, StoreIdentity identity, Function<String, StoreBackend> opener) {
        current = first;
        this.identity = identity;
        this.opener = opener;
        shardCount = first.getShardCount();
        openStores.add(first);
    }

    StoreBackend getCurrentStore() {
        return current;
    }

    /** Returns the ID of a pending move's target, if this process has connected to it. */
    @Nullable
    String findStandbyId() {
        ReplicatedBackend target = standby;
        return target == null ? null : target.fetchStoreId();
    }

    /** Whether the store has moved, and this process cannot follow. */
    boolean isStranded() {
        return isStranded;
    }

    /** Called once. No switch precedes it. */
    ChangeWriter createWriter(LayoutCache layouts) {
        MovingWriter writer = new MovingWriter(current.createWriter(layouts), shardCount, requests::release);
        writes = new Writes(writer, layouts);
        identity.setRouteListener(requests::release);
        requests.release();
        thread.start();
        return writer;
    }

    /** Returns null if the store has no change feed. */
    synchronized @Nullable FeedBridge startFeed(ChangeListener listener) {
        FeedBridge bridge = new FeedBridge(listener, shardCount, moved -> {
            var _ = requestSuccessor(moved);
        });
        if (!bridge.startFeed(current)) {
            return null;
        }
        ReplicatedBackend target = standby;
        if (target != null) {
            bridge.startStandby(target);
        }
        bridges.add(bridge);
        return bridge;
    }

    /** Completes with the store that replaces {@code moved}, which has refused an operation. */
    synchronized CompletableFuture<StoreBackend> requestSuccessor(StoreBackend moved) {
        if (!moved.equals(current)) {
            return completedFuture(current);
        }
        if (successor == null) {
            successor = new CompletableFuture<>();
            requests.release();
        }
        return successor;
    }

    private void runSteps() {
        try {
            for (boolean succeeded = true; ; succeeded = tryStep()) {
                if (succeeded) {
                    requests.acquire();
                } else {
                    var _ = requests.tryAcquire(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
                }
                requests.drainPermits();
            }
        } catch (InterruptedException _) {
            failWaiters(WriteQueue.createClosedError());
            closeStores();
        }
    }

    private boolean tryStep() throws InterruptedException {
        boolean wasRefused = isStranded || hasWaiters();
        try {
            followRoute(wasRefused ? identity.awaitRoute() : identity.getRoute(), wasRefused);
            return true;
        } catch (RuntimeException e) {
            String cause = StoreFutures.translateFailure(e).getMessage();
            if (!isStranded) {
                logger.warn("Cannot follow the feature store's move: {}", cause);
            }
            isStranded = wasRefused;
            if (wasRefused) {
                failWaiters(new TrimfanException(Code.UNAVAILABLE, "%s (%s)", MoveMark.MOVED_MESSAGE, cause));
            }
            return false;
        }
    }

    private boolean hasWaiters() {
        synchronized (this) {
            if (successor != null) {
                return true;
            }
        }
        return requireNonNull(writes).writer.hasWaitingCalls();
    }

    private void failWaiters(TrimfanException failure) {
        CompletableFuture<StoreBackend> waiters = takeSuccessor();
        if (waiters != null) {
            waiters.completeExceptionally(failure);
        }
        requireNonNull(writes).writer.failWaitingCalls(failure);
    }

    private synchronized @Nullable CompletableFuture<StoreBackend> takeSuccessor() {
        CompletableFuture<StoreBackend> waiters = successor;
        successor = null;
        return waiters;
    }

    private void followRoute(StoreRoute route, boolean wasRefused) throws InterruptedException {
        StoreMove lastMove = route.lastMove();
        StoreMove pendingMove = route.pendingMove();
        if (lastMove != null && lastMove.sourceIds().contains(getCurrentId())) {
            switchStore(openStandby(lastMove), lastMove.targetIndexes(), null);
            requests.release();
        } else if (wasRefused) {
            MoveMark mark = pendingMove == null ? null : awaitMovedMark();
            if (pendingMove == null || mark == null || mark.moveId() != pendingMove.computeMoveId()) {
                throw new TrimfanException(Code.UNAVAILABLE, "this process has no record of that move");
            }
            switchStore(openStandby(pendingMove), mark.targetIndexes(), mark);
        } else if (pendingMove != null
                && pendingMove.verified()
                && pendingMove.sourceIds().getLast().equals(getCurrentId())) {
            var _ = openStandby(pendingMove);
        } else {
            closeStandby();
        }
    }

    private String getCurrentId() {
        // The source may be down by now.
        String knownId = identity.getStoreId();
        return knownId.isEmpty() ? current.fetchStoreId() : knownId;
    }

    /** Any shard that has moved has the decision, and the first shard has it first. */
    private @Nullable MoveMark awaitMovedMark() throws InterruptedException {
        MoveAccess source = current.getMoveAccess();
        long startNanos = System.nanoTime();
        do {
            MoveMark mark = source.readMark(0);
            if (mark.phase() == Phase.MOVED) {
                return mark;
            }
            Thread.sleep(MARK_RETRY_DELAY);
        } while (!StoreFutures.hasElapsed(startNanos, MARK_TIMEOUT));
        return null;
    }

    private ReplicatedBackend openStandby(StoreMove move) {
        ReplicatedBackend opened = standby;
        if (opened != null && opened.fetchStoreId().equals(move.targetId())) {
            return opened;
        }
        closeStandby();
        StoreBackend store = opener.apply(move.targetUri());
        if (!(store instanceof ReplicatedBackend target)
                || !target.fetchStoreId().equals(move.targetId())) {
            store.close();
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "%s is not the store %s", move.targetUri(), move.targetId());
        }
        openStores.add(target);
        synchronized (this) {
            bridges.forEach(bridge -> bridge.startStandby(target));
            standby = target;
        }
        return target;
    }

    private void closeStandby() {
        ReplicatedBackend target = standby;
        if (target != null) {
            synchronized (this) {
                standby = null;
                bridges.forEach(FeedBridge::dropStandby);
            }
            closeStore(target);
        }
    }

    /** {@code mark} is null if the move is known to have ended. */
    private void switchStore(ReplicatedBackend target, List<Long> targetIndexes, @Nullable MoveMark mark)
            throws InterruptedException {
        StoreBackend source = current;
        target.requireIndexes(targetIndexes);
        CompletableFuture<StoreBackend> waiters;
        synchronized (this) {
            current = target;
            standby = null;
            waiters = takeSuccessor();
            bridges.forEach(FeedBridge::activateStandby);
        }
        identity.recordSwitch(target.fetchStoreId());
        isStranded = false;
        if (waiters != null) {
            waiters.complete(target);
        }
        logger.info("The feature store has moved, and this process now uses the store {}", target.fetchStoreId());
        Writes calls = requireNonNull(writes);
        calls.writer.switchWriter(target.createWriter(calls.layouts), target.getShardCount());
        if (mark != null) {
            awaitActivation(source.getMoveAccess(), target, mark);
        }
        closeStore(source);
    }

    /** Ends the move in place of a command that has stopped after the decision. */
    private void awaitActivation(MoveAccess source, StoreBackend targetStore, MoveMark mark)
            throws InterruptedException {
        MoveAccess target = targetStore.getMoveAccess();
        Thread.sleep(ACTIVATION_TIMEOUT);
        for (boolean isFailing = false; !isMoveRecorded(targetStore); isFailing = true) {
            try {
                if (IntStream.range(0, target.getShardCount())
                        .anyMatch(shard -> target.readMark(shard).isUnfinishedTarget())) {
                    MoveProtocol.retireSource(source, mark);
                    MoveProtocol.activateTarget(target, mark);
                }
                return;
            } catch (TrimfanException e) {
                if (!isFailing) {
                    logger.warn("Cannot end the feature store's move, so writes may wait: {}", e.getMessage());
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** Whether the registry records the end of the move to {@code target}, which a later move may have left stopped. */
    private boolean isMoveRecorded(StoreBackend target) {
        StoreMove lastMove = identity.getRoute().lastMove();
        return lastMove != null && lastMove.includesStore(target.fetchStoreId());
    }

    private void closeStore(StoreBackend store) {
        bridges.forEach(bridge -> bridge.stopFeed(store));
        if (openStores.remove(store)) {
            store.close();
        }
    }

    /** Does not wait for the thread, which may be connecting to a store that is down. */
    @Override
    public void close() {
        thread.interrupt();
        closeStores();
    }

    /** The thread calls this too, for a store that it opened meanwhile. Neither caller returns while the other is closing a store. */
    private void closeStores() {
        synchronized (openStores) {
            openStores.forEach(this::closeStore);
        }
    }
}
