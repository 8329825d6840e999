package io.trimfan.store.backend;

import io.trimfan.store.backend.StoreBackend.Commit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies the changes of each entity in submission order, each after the layouts that it uses. Thread-safe. */
public interface ChangeWriter extends AutoCloseable {
    /** Completes when readers can see {@code changes}. Never blocks, and throws if too much is queued. */
    CompletableFuture<Commit> submitChanges(List<RowChange> changes);

    /** See {@link io.trimfan.store.FeatureStore#getPendingWriteCount}. */
    default int getPendingWriteCount(int shard) {
        return 0;
    }

    /** Fails the queued changes, and returns when the commits in progress have ended. May be repeated. */
    @Override
    void close();
}
