package io.trimfan.store.backend;

import io.trimfan.core.catalog.Scope;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedThread;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A database that holds encoded rows by scope and ID, and the group layouts that decode them. */
public interface StoreBackend extends AutoCloseable {
    /**
     * The outcome of {@link ChangeWriter#submitChanges}.
     *
     * @param existed the indices of the changes whose entity had a row
     * @param synced completes when the changes are durable
     */
    record Commit(BitSet existed, CompletableFuture<?> synced) {}

    /** A {@link RowFetch} before decoding. */
    record EncodedFetch(
            CompletableFuture<byte[] @Nullable []> rows,
            CompletableFuture<List<RowFetch.FallbackRow<byte[]>>> fallbackRows) {}

    /** Starts reading encoded rows. Never blocks. */
    EncodedFetch startFetch(Scope scope, long[] ids);

    /** Returns the JSON of a layout. Never blocks. */
    CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId);

    /** Returns up to {@code maxIdCount} distinct IDs. Never blocks. */
    CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount);

    /** Called once. The caller closes the writer before this backend. */
    ChangeWriter createWriter(LayoutCache layouts);

    /** Returns null if the URI turns the feed off. The caller closes the feed before this backend. */
    @Nullable
    FeedThread startFeed(ChangeListener listener);

    /** Returns nothing for a store without servers. Never blocks. */
    List<ShardState> getShardStates();

    @Override
    void close();
}
