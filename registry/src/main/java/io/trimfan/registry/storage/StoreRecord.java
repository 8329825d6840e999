package io.trimfan.registry.storage;

import io.trimfan.core.deployment.StoreAccess;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature store. Only an operator's commands change it. A backup omits it, since an old record would send the
 * roots back to an old store. See journal/store-identity.md.
 *
 * @param copyId a store that has the same rows, and that the roots are moving to
 */
public record StoreRecord(String storeId, @Nullable String copyId) {
    public StoreAccess selectAccess(String openedStoreId) {
        if (openedStoreId.equals(storeId)) {
            return StoreAccess.READ_WRITE;
        }
        return openedStoreId.equals(copyId) ? StoreAccess.READ_ONLY : StoreAccess.DENIED;
    }
}
