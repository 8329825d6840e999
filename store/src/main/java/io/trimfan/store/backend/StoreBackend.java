package io.trimfan.store.backend;

import io.trimfan.core.catalog.Scope;
import io.trimfan.core.snapshot.RowFetch;
import io.trimfan.store.EntityKey;
import io.trimfan.store.FetchPart;
import io.trimfan.store.StoreScan;
import io.trimfan.store.change.ChangeOutcome;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedThread;
import io.trimfan.store.valkey.ValkeyKeys;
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
     * @param outcomes what each change did
     * @param synced completes when the changes are durable
     */
    record Commit(List<ChangeOutcome> outcomes, CompletableFuture<?> synced) {}

    /** A {@link RowFetch} before decoding. */
    record EncodedFetch(
            CompletableFuture<byte[] @Nullable []> rows,
            CompletableFuture<List<RowFetch.FallbackRow<byte[]>>> fallbackRows) {}

    /**
     * One shard's answer to a fetch.
     *
     * @param rows null where the store has no such entity
     * @param ageNanos the rows may lack the writes of other processes from this long before the start of the fetch
     * @param superseded the indexes of the rows that may lack a change that the feed has already reported
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record EncodedRows(byte[] @Nullable [] rows, long ageNanos, BitSet superseded) {}

    /** Reads the rows of one scope, for a backend that does not override {@link #fetchRows}. Never blocks. */
    default EncodedFetch startFetch(Scope scope, long[] ids) {
        throw new UnsupportedOperationException();
    }

    /**
     * Starts reading encoded rows. Never blocks.
     *
     * @param linearizable whether the rows must have every acknowledged write, and not only those of this process
     */
    default List<FetchPart<EncodedRows>> fetchRows(List<EntityKey> keys, boolean linearizable) {
        return FetchPart.startPartsByScope(
                keys,
                (scope, ids) ->
                        startFetch(scope, ids).rows().thenApply(rows -> new EncodedRows(rows, 0, new BitSet(0))));
    }

    /** Returns the slot whose proofs apply to the entity. */
    default int getSlot(EntityKey key) {
        return ValkeyKeys.getSlot(key.scope(), key.id());
    }

    StoreScan openScan();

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
