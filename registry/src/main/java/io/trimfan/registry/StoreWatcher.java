package io.trimfan.registry;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.deployment.StoreRoute;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.StoreRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the store that a node has opened with the registry's {@link StoreRecord}, whenever that changes. */
final class StoreWatcher implements StoreIdentity, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreWatcher.class);

    private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(5);

    /** {@code copy} is the record while that names a copy. */
    private record Verdict(StoreAccess access, @Nullable StoreRecord copy) {}

    private final RegistrySession session;
    private final Supplier<String> storeIdReader;
    private final RetryingTask task = new RetryingTask("registry-store-watch", this::refreshVerdict);
    /** Publishers and their subscribers compare IDs also without a record, or without the registry. */
    private final RetryingTask idTask = new RetryingTask("store-id", this::readStoreId);
    /** One instance, so that repeated reads set one watch. */
    private final Watcher watcher = _ -> task.requestRun();

    private volatile Verdict verdict = new Verdict(StoreAccess.UNKNOWN, null);

    private volatile String storeId = "";

    private final CountDownLatch firstRead = new CountDownLatch(1);
    private volatile StoreRoute route = StoreRoute.NONE;
    private volatile Runnable routeListener = () -> {};

    @GuardedBy("this")
    private @Nullable StoreRecord appliedRecord;

    private volatile boolean hasSwitched;

    private final Object idLock = new Object();

    /** Only the task's thread accesses it. */
    private @Nullable StoreRecord comparedRecord;

    StoreWatcher(RegistrySession session, Supplier<String> storeIdReader) {
        this.session = session;
        this.storeIdReader = storeIdReader;
        session.addConnectionListener(_ -> task.requestRun());
        task.requestRun();
        idTask.requestRun();
    }

    /** A copy can replace its source at any time, so a node that would not hear of that serves neither. The source of an online move tells its readers itself. */
    @Override
    public StoreAccess getAccess() {
        Verdict current = verdict;
        return current.copy != null && current.access.allowsReads() && !session.isResponsive()
                ? StoreAccess.UNKNOWN
                : current.access;
    }

    @Override
    public String getStoreId() {
        return storeId;
    }

    @Override
    public boolean hasSameRows(String otherId) {
        if (StoreIdentity.super.hasSameRows(otherId)) {
            return true;
        }
        StoreRecord copy = verdict.copy;
        StoreRoute moves = route;
        // A move's source and target prove rows only while they have every acknowledged write.
        return getAccess().allowsReads()
                && ((copy != null && copy.selectAccess(otherId).allowsReads())
                        || includesStore(moves.lastMove(), otherId)
                        || includesStore(moves.pendingMove(), otherId));
    }

    private static boolean includesStore(@Nullable StoreMove move, String storeId) {
        return move != null && move.includesStore(storeId);
    }

    @Override
    public StoreRoute getRoute() {
        return route;
    }

    @Override
    public StoreRoute awaitRoute() {
        var _ = Uninterruptibles.awaitUninterruptibly(firstRead, FIRST_READ_TIMEOUT);
        return route;
    }

    @Override
    public void setRouteListener(Runnable listener) {
        routeListener = listener;
    }

    @Override
    public synchronized void recordSwitch(String newStoreId) {
        storeId = newStoreId;
        hasSwitched = true;
        if (appliedRecord != null) {
            applyRecord(appliedRecord);
        }
    }

    /** Holds {@link #idLock}, so that an ID from before a recording does not overwrite the recorded one. */
    private void readStoreId() {
        synchronized (idLock) {
            // After a switch, the reader's store is closed.
            String openedStoreId = hasSwitched ? storeId : storeIdReader.get();
            synchronized (this) {
                storeId = hasSwitched ? storeId : openedStoreId;
            }
        }
    }

    private void refreshVerdict() {
        Optional<StoreRecord> record = session.runOperation(znodes -> {
            znodes.syncWithLeader();
            return Optional.ofNullable(new RecordReader(znodes.withWatcher(watcher)).findStoreRecord());
        });
        record.ifPresent(value -> route = value.toRoute());
        firstRead.countDown();
        routeListener.run();
        if (record.isPresent()) {
            compareRecord(record.get());
        } else if (comparedRecord == null) {
            // Otherwise the registry has lost the record, and the last verdict stands.
            verdict = new Verdict(StoreAccess.READ_WRITE, null);
        }
    }

    private void compareRecord(StoreRecord record) {
        if (record.equals(comparedRecord)) {
            return;
        }
        // The store may be down, so the last known ID decides until the current one is read.
        if (!storeId.isEmpty()) {
            applyRecord(record);
        }
        try {
            readStoreId();
        } catch (RuntimeException e) {
            if (storeId.isEmpty()) {
                verdict = new Verdict(StoreAccess.UNKNOWN, null);
            }
            throw e;
        }
        applyRecord(record);
        comparedRecord = record;
        if (verdict.access != StoreAccess.READ_WRITE && verdict.access != StoreAccess.MOVED) {
            LOGGER.warn(
                    "This node has opened the store {}, and the cluster's is {}: {}",
                    storeId,
                    record.storeId(),
                    verdict.access.createRefusal().getMessage());
        }
    }

    private synchronized void applyRecord(StoreRecord record) {
        appliedRecord = record;
        StoreAccess access = record.selectAccess(storeId);
        // A node learns of a move's end from the source and from the registry, in either order, and serves in between.
        boolean isSwitching = (access == StoreAccess.MOVED && verdict.access == StoreAccess.READ_WRITE)
                || (hasSwitched
                        && record.pendingMove() != null
                        && record.pendingMove().targetId().equals(storeId));
        verdict = new Verdict(isSwitching ? StoreAccess.READ_WRITE : access, record.copyId() == null ? null : record);
    }

    @Override
    public void close() {
        task.close();
        idTask.close();
    }
}
