package io.trimfan.registry.storage;

import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.deployment.StoreRoute;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature store. Only an operator's commands change it. A backup omits it, since an old record would send the
 * roots back to an old store. See journal/store-identity.md.
 *
 * @param copyId a store that has the same rows, and that the roots are moving to
 * @param lastMove the online move whose target is the store
 * @param pendingMove the online move whose source is the store
 */
public record StoreRecord(
        String storeId,
        @Nullable String copyId,
        @Nullable StoreMove lastMove,
        @Nullable StoreMove pendingMove) {
    public static StoreRecord of(String storeId) {
        return new StoreRecord(storeId, null, null, null);
    }

    public StoreRecord withCopyId(@Nullable String newCopyId) {
        return new StoreRecord(storeId, newCopyId, lastMove, pendingMove);
    }

    public StoreRecord withPendingMove(@Nullable StoreMove move) {
        return new StoreRecord(storeId, copyId, lastMove, move);
    }

    /** A copy at the address of a store that has moved has that store's ID, but its nodes must not leave it. */
    public StoreRoute toRoute() {
        return new StoreRoute(
                lastMove == null || copyId == null ? lastMove : lastMove.withoutSource(copyId), pendingMove);
    }

    public StoreAccess selectAccess(String openedStoreId) {
        if (openedStoreId.equals(storeId)) {
            return StoreAccess.READ_WRITE;
        }
        if (lastMove != null && lastMove.sourceIds().contains(openedStoreId) && !openedStoreId.equals(copyId)) {
            return StoreAccess.MOVED;
        }
        return openedStoreId.equals(copyId) ? StoreAccess.READ_ONLY : StoreAccess.DENIED;
    }
}
