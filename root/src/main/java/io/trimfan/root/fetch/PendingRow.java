package io.trimfan.root.fetch;

import io.trimfan.core.change.EntityKey;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One row of a fetch in progress. Instances are compared by identity. */
final class PendingRow {
    final RowLoader loader;
    final EntityKey key;
    final long startNanos;

    /** Is empty if the fetch has failed. */
    final CompletableFuture<Optional<CacheEntry>> entry = new CompletableFuture<>();

    /** Why the fetch has failed. Set before {@link #entry} completes. */
    volatile @Nullable Throwable failure;

    /** Whether the row may have changed since the start. The lock of the {@link RowCacheTable} guards it. */
    boolean changed;

    PendingRow(RowLoader loader, EntityKey key, long startNanos) {
        this.loader = loader;
        this.key = key;
        this.startNanos = startNanos;
    }
}
