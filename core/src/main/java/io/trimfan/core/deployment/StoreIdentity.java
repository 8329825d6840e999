package io.trimfan.core.deployment;

/** What a node currently knows about the feature store that it has opened. Thread-safe, and only {@link #awaitRoute} blocks. */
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

    /** Returns what is known now. */
    default StoreRoute getRoute() {
        return StoreRoute.NONE;
    }

    /** Like {@link #getRoute}, but waits a few seconds if the registry has not been read. */
    default StoreRoute awaitRoute() {
        return getRoute();
    }

    /** {@code listener} runs after each change of {@link #getRoute}, and must not block. */
    default void setRouteListener(Runnable listener) {}

    /** The node has followed a move to the store {@code storeId}. */
    default void recordSwitch(String storeId) {}
}
