package io.trimfan.core.deployment;

import org.jspecify.annotations.Nullable;

/** The moves that the registry records: the last one that has ended, and the one in progress. */
public record StoreRoute(
        @Nullable StoreMove lastMove, @Nullable StoreMove pendingMove) {
    public static final StoreRoute NONE = new StoreRoute(null, null);
}
