package io.trimfan.registry;

import io.trimfan.core.deployment.StoreAccess;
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
final class StoreWatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreWatcher.class);

    private record Verdict(StoreAccess access, boolean isMoving) {}

    private final RegistrySession session;
    private final Supplier<String> storeIdReader;
    private final RetryingTask task = new RetryingTask("registry-store-watch", this::refreshVerdict);
    /** One instance, so that repeated reads set one watch. */
    private final Watcher watcher = _ -> task.requestRun();

    private volatile Verdict verdict = new Verdict(StoreAccess.UNKNOWN, false);

    // Only the task's thread accesses these.
    private @Nullable StoreRecord comparedRecord;
    private @Nullable String storeId;

    StoreWatcher(RegistrySession session, Supplier<String> storeIdReader) {
        this.session = session;
        this.storeIdReader = storeIdReader;
        session.addConnectionListener(_ -> task.requestRun());
        task.requestRun();
    }

    /** A move can end at any time in favor of either store, so a node that would not hear of that serves neither. */
    StoreAccess getAccess() {
        Verdict current = verdict;
        return current.isMoving && current.access.allowsReads() && !session.isResponsive()
                ? StoreAccess.UNKNOWN
                : current.access;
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
            verdict = new Verdict(StoreAccess.READ_WRITE, false);
        }
    }

    private void compareRecord(StoreRecord record) {
        if (record.equals(comparedRecord)) {
            return;
        }
        // The store may be down, so the last known ID decides until the current one is read.
        if (storeId != null) {
            applyRecord(record, storeId);
        }
        try {
            storeId = storeIdReader.get();
        } catch (RuntimeException e) {
            if (storeId == null) {
                verdict = new Verdict(StoreAccess.UNKNOWN, false);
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
        verdict = new Verdict(record.selectAccess(openedStoreId), record.copyId() != null);
    }

    @Override
    public void close() {
        task.close();
    }
}
