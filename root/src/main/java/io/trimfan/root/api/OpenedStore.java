package io.trimfan.root.api;

import org.jspecify.annotations.Nullable;

/**
 * A root's answer to {@code admin switch-store} and {@code features move}. Its registration cannot have these keys, which would hide it from earlier releases.
 *
 * @param ready whether the root passes {@code /health/ready}
 * @param standbyStoreId the target of a pending move, once the root has connected to it
 */
public record OpenedStore(
        String storeId, boolean ready, @Nullable String standbyStoreId) {
    public static final String PATH = "/v1/store";
}
