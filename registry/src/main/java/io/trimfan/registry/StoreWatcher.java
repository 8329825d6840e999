package io.trimfan.registry;

import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.StoreRecord;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the store that a node has opened with the registry's {@link StoreRecord}, whenever that changes. */
final class StoreWatcher implements StoreIdentity, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreWatcher.class);

    /** {@code move} is the record while that names a copy. */
    private record Verdict(StoreAccess access, @Nullable StoreRecord move) {}

    private final RegistrySession session;
    private final Supplier<String> storeIdReader;
    private final RetryingTask task = new RetryingTask("registry-store-watch", this::refreshVerdict);
    /** Publishers and their subscribers compare IDs also without a record, or without the registry. */
    private final RetryingTask idTask = new RetryingTask("store-id", this::readStoreId);
    /** One instance, so that repeated reads set one watch. */
    private final Watcher watcher = _ -> task.requestRun();

    private volatile Verdict verdict = new Verdict(StoreAccess.UNKNOWN, null);

    private volatile String storeId = "";

    /** Only the task's thread accesses it. */
    private @Nullable StoreRecord comparedRecord;

    StoreWatcher(RegistrySession session, Supplier<String> storeIdReader) {
        this.session = session;
        this.storeIdReader = storeIdReader;
        session.addConnectionListener(_ -> task.requestRun());
        task.requestRun();
        idTask.requestRun();
    }

    /** A move can end at any time in favor of either store, so a node that would not hear of that serves neither. */
    @Override
    public StoreAccess getAccess() {
        Verdict current = verdict;
        return current.move != null && current.access.allowsReads() && !session.isResponsive()
                ? StoreAccess.UNKNOWN
                : current.access;
    }

    @Override
    public String getStoreId() {
        return storeId;
    }

    @Override
    public boolean hasSameRows(String otherId) {
        StoreRecord move = verdict.move;
        return StoreIdentity.super.hasSameRows(otherId)
                || (move != null
                        && move.selectAccess(otherId).allowsReads()
                        && getAccess().allowsReads());
    }

    /** Synchronized, so that an ID from before a recording does not overwrite the recorded one. */
    private synchronized void readStoreId() {
        storeId = storeIdReader.get();
    }

    private void refreshVerdict() {
        Optional<StoreRecord> record = session.runOperation(znodes -> {
            znodes.syncWithLeader();
            return Optional.ofNullable(new RecordReader(znodes.withWatcher(watcher)).findStoreRecord());
        });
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
            applyRecord(record, storeId);
        }
        try {
            readStoreId();
        } catch (RuntimeException e) {
            if (storeId.isEmpty()) {
                verdict = new Verdict(StoreAccess.UNKNOWN, null);
            }
            throw e;
        }
        applyRecord(record, storeId);
        comparedRecord = record;
        if (verdict.access != StoreAccess.READ_WRITE) {
            LOGGER.warn(
                    "This node has opened the store {}, and the cluster's is {}: {}",
                    storeId,
                    record.storeId(),
                    verdict.access.createRefusal().getMessage());
        }
    }

    private void applyRecord(StoreRecord record, String openedStoreId) {
        verdict = new Verdict(record.selectAccess(openedStoreId), record.copyId() == null ? null : record);
    }

    @Override
    public void close() {
        task.close();
        idTask.close();
    }
}
