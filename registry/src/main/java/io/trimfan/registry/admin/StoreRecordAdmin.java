package io.trimfan.registry.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.registry.storage.StoreRecord;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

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
     * Records a store that is being created, and throws if another is recorded that it has not moved to. Returns false without recording it if a root is
     * registered, since that root uses another store.
     */
    @CanIgnoreReturnValue
    public boolean recordNewStore(String storeId) {
        return session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            if (record != null
                    && !record.storeId().equals(storeId)
                    && record.selectAccess(storeId) != StoreAccess.MOVED) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the registry already records the feature store %s. If its nodes have started without their disks, give them"
                                + " those. To create a store that will replace it, pass --additional",
                        record.storeId());
            }
            if (record == null && transaction.listRoots().isEmpty()) {
                transaction.putStoreRecord(StoreRecord.of(storeId));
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
            transaction.putStoreRecord(Objects.requireNonNullElse(record, StoreRecord.of(sourceId))
                    .withCopyId(copyId.equals(sourceId) ? null : copyId));
            return true;
        });
    }

    /** Ends a move from {@code sourceId}, whose copy is about to lack writes. */
    public void forgetCopy(String sourceId) {
        session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            if (record != null && record.storeId().equals(sourceId)) {
                transaction.putStoreRecord(record.withCopyId(null));
            }
            return true;
        });
    }

    /** Makes {@code storeId} the only store that roots may use. */
    public void switchStore(String storeId) {
        session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            // Nodes that are configured with the source of a move still need its target.
            transaction.putStoreRecord(
                    record != null && record.storeId().equals(storeId)
                            ? record.withCopyId(null)
                            : StoreRecord.of(storeId));
            return true;
        });
    }

    /** Records an online move that has not ended. Throws unless the source is the cluster's store, and has no other move or copy. */
    public void recordPendingMove(String sourceId, String targetId, String targetUri) {
        session.runTransaction(transaction -> {
            StoreRecord record = Objects.requireNonNullElse(transaction.findStoreRecord(), StoreRecord.of(sourceId));
            checkSource(record, sourceId);
            StoreMove pendingMove = record.pendingMove();
            if (pendingMove != null && !pendingMove.targetId().equals(targetId)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "a move to %s has not ended; repeat that one, or run 'trimfan features move --abandon'",
                        pendingMove.targetUri());
            }
            if (record.copyId() != null) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the registry records the copy %s; run 'trimfan admin switch-store' or 'trimfan admin resume-store-writes' first",
                        record.copyId());
            }
            transaction.putStoreRecord(addPendingMove(record, targetId, targetUri, false));
            return true;
        });
    }

    /** Gives the pending move a new revision. Throws if it has been forgotten. */
    public void confirmPendingMove(String targetId, boolean verified) {
        session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            StoreMove move = record == null ? null : record.pendingMove();
            if (record == null || move == null || !move.targetId().equals(targetId)) {
                throw new TrimfanException(Code.FAILED_PRECONDITION, "%s", MoveMark.TAKEOVER_MESSAGE);
            }
            transaction.putStoreRecord(addPendingMove(record, targetId, move.targetUri(), verified));
            return true;
        });
    }

    private static StoreRecord addPendingMove(StoreRecord record, String targetId, String targetUri, boolean verified) {
        return record.withPendingMove(new StoreMove(
                listSourceIds(record),
                targetId,
                targetUri,
                verified,
                List.of(),
                ThreadLocalRandom.current().nextLong()));
    }

    /** Makes the target of a decided move the cluster's store. */
    public void recordFinishedMove(String sourceId, String targetId, String targetUri, List<Long> targetIndexes) {
        session.runTransaction(transaction -> {
            StoreRecord record = Objects.requireNonNullElse(transaction.findStoreRecord(), StoreRecord.of(sourceId));
            if (!record.storeId().equals(targetId)) {
                checkSource(record, sourceId);
                transaction.putStoreRecord(new StoreRecord(
                        targetId,
                        null,
                        new StoreMove(listSourceIds(record), targetId, targetUri, true, targetIndexes, 0),
                        null));
            }
            return true;
        });
    }

    /**
     * Forgets {@code move}, which was read before its marks were removed. Returns false, and changes nothing, if a command has
     * recorded a move since, because that one may still end.
     */
    public boolean forgetPendingMove(StoreMove move) {
        return session.runTransaction(transaction -> {
            StoreRecord record = transaction.findStoreRecord();
            if (record == null || record.pendingMove() == null) {
                return record == null
                        || record.storeId().equals(move.sourceIds().getLast());
            }
            if (!move.equals(record.pendingMove())) {
                return false;
            }
            transaction.putStoreRecord(record.withPendingMove(null));
            return true;
        });
    }

    private static void checkSource(StoreRecord record, String sourceId) {
        if (!record.storeId().equals(sourceId)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the move's source is the store %s, but the registry records %s; correct feature_store in cluster.yaml",
                    sourceId,
                    record.storeId());
        }
    }

    private static List<String> listSourceIds(StoreRecord record) {
        StoreMove lastMove = record.lastMove();
        return Stream.concat(
                        lastMove == null ? Stream.empty() : lastMove.sourceIds().stream(), Stream.of(record.storeId()))
                .toList();
    }
}
