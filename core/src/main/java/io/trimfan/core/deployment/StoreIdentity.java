package io.trimfan.core.deployment;

/** What a node currently knows about the feature store that it has opened. Thread-safe, and never blocks. */
public interface StoreIdentity {
    StoreAccess getAccess();

    /** Returns an empty string while the ID is unknown. */
    default String getStoreId() {
        return "";
    }

    /** Whether a row that is current in the store {@code otherId} is current in this one. False while that is unknown. */
    default boolean hasSameRows(String otherId) {
        return !otherId.isEmpty() && otherId.equals(getStoreId());
    }
}
