package io.trimfan.registry.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.StoreRecord;
import java.util.Optional;

/** Reads and changes the {@link StoreRecord}. Every change is safe to repeat. */
public final class StoreRecordAdmin {
    private final RegistrySession session;

    public StoreRecordAdmin(RegistryClient client) {
        session = client.getSession();
    }

    public Optional<StoreRecord> findRecord() {
        return session.runTransaction(transaction -> Optional.ofNullable(transaction.findStoreRecord()));
    }

    /**
     * Records a store that is being created, and throws if another is recorded. Returns false without recording it if a root is
     * registered, since that root uses another store.
     */
    @CanIgnoreReturnValue
    public boolean recordNewStore(String storeId) {
        return session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            if (record != null && !record.storeId().equals(storeId)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the registry already records the feature store %s. If its nodes have started without their disks, give them"
                                + " those. To create a store that will replace it, pass --additional",
                        record.storeId());
            }
            if (record == null && transaction.listRoots().isEmpty()) {
                transaction.putStoreRecord(new StoreRecord(storeId, null));
                return true;
            }
            return record != null;
        });
    }

    /** Lets roots read {@code copyId} too. Returns false, and changes nothing, if the recorded store is not {@code sourceId}. */
    @CanIgnoreReturnValue
    public boolean recordCopy(String sourceId, String copyId) {
        return session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            if (record != null && !record.storeId().equals(sourceId)) {
                return false;
            }
            transaction.putStoreRecord(new StoreRecord(sourceId, copyId.equals(sourceId) ? null : copyId));
            return true;
        });
    }

    /** Ends a move from {@code sourceId}, whose copy is about to lack writes. */
    public void forgetCopy(String sourceId) {
        session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            if (record != null && record.storeId().equals(sourceId)) {
                transaction.putStoreRecord(new StoreRecord(sourceId, null));
            }
            return true;
        });
    }

    /** Makes {@code storeId} the only store that roots may use. */
    public void switchStore(String storeId) {
        session.runTransaction(transaction -> {
            transaction.putStoreRecord(new StoreRecord(storeId, null));
            return true;
        });
    }
}
