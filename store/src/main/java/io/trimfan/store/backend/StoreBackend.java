package io.trimfan.store.backend;

import com.google.common.collect.Iterables;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.LiveRow;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSubscription;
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
     * @param results what each change did
     * @param synced completes when the changes are durable
     */
    record Commit(List<ChangeResult> results, CompletableFuture<?> synced) {
        public List<ChangeOutcome> outcomes() {
            return ChangeResult.toOutcomes(results);
        }
    }

    /**
     * One shard's answer to a fetch.
     *
     * @param rows null where the store has no such entity
     * @param ageNanos the rows may lack the writes of other processes from this long before the start of the fetch
     * @param superseded the indexes of the rows that may lack a change that the feed has already reported
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record EncodedRows(byte[] @Nullable [] rows, long ageNanos, BitSet superseded, ExpiryFilter expiryFilter) {
        public EncodedRows withAgeNanos(long newAgeNanos) {
            return new EncodedRows(rows, newAgeNanos, superseded, expiryFilter);
        }

        /** Completes with the {@code rowCount} rows of all {@code parts}, or fails if any part does. */
        public static CompletableFuture<EncodedRows> joinParts(List<FetchPart<EncodedRows>> parts, int rowCount) {
            return StoreFutures.combineAll(parts.stream().map(FetchPart::result))
                    .thenApply(_ -> {
                        byte[] @Nullable [] rows = new byte[rowCount][];
                        ExpiryFilter[] filters = new ExpiryFilter[rowCount];
                        BitSet superseded = new BitSet(0);
                        long ageNanos = 0;
                        for (FetchPart<EncodedRows> part : parts) {
                            EncodedRows result = part.result().resultNow();
                            ageNanos = Math.max(ageNanos, result.ageNanos);
                            for (int position = 0; position < part.indexes().size(); position++) {
                                int index = part.indexes().get(position);
                                int partIndex = position;
                                rows[index] = result.rows[position];
                                superseded.set(index, result.superseded.get(position));
                                filters[index] = (_, rule) -> result.expiryFilter.filterRow(partIndex, rule);
                            }
                        }
                        return new EncodedRows(
                                rows, ageNanos, superseded, (index, rule) -> filters[index].filterRow(index, rule));
                    });
        }

        /** {@code timeMillis} is the store's time at the start of the fetch, or later. */
        public static EncodedRows ofCurrent(byte[] @Nullable [] rows, byte[] @Nullable [] metadata, long timeMillis) {
            return new EncodedRows(
                    rows,
                    0,
                    new BitSet(0),
                    (index, rule) -> rule.readRow(StoredEntity.ofParts(rows[index], metadata[index]), timeMillis));
        }
    }

    /** Applies expiry to the row at an index of {@link EncodedRows}. {@code rule} knows that row's layouts. */
    interface ExpiryFilter {
        LiveRow filterRow(int index, ChangeRule rule);
    }

    /**
     * Starts reading encoded rows. Never blocks.
     *
     * @param linearizable whether the rows must have every acknowledged write, and not only those of this process
     */
    List<FetchPart<EncodedRows>> fetchRows(List<EntityKey> keys, boolean linearizable);

    /** See {@link io.trimfan.store.FeatureStore#fetchReportedRows}. There are 1 to 1,024 keys, of one scope and shard. */
    default CompletableFuture<EncodedRows> fetchReportedRows(List<EntityKey> keys) {
        return Iterables.getOnlyElement(fetchRows(keys, true)).result();
    }

    /** See {@link io.trimfan.store.FeatureStore#listIds}. Never blocks. */
    CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor);

    default int getShardCount() {
        return 1;
    }

    StoreScan openScan();

    /** See {@link io.trimfan.store.FeatureStore#fetchStoreId}. */
    String fetchStoreId();

    /** Blocks until the store itself holds its current ID. */
    default void saveStoreId() {}

    /** See {@link io.trimfan.store.FeatureStore#setImporting}. */
    default void setImporting(boolean importing) {}

    /** Blocks until the store durably has a {@link WriteFence}, or none of {@code ownerId}. Returns whether it had one. */
    boolean setFenced(boolean fenced, long ownerId);

    MoveAccess getMoveAccess();

    /** Returns the JSON of a layout. Never blocks. */
    CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId);

    /** Returns up to {@code maxIdCount} distinct IDs. Never blocks. */
    CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount);

    /** Called once. The caller closes the writer before this backend. */
    ChangeWriter createWriter(LayoutCache layouts);

    /** Returns null if the URI turns the feed off. The caller closes the feed before this backend. */
    @Nullable
    FeedSubscription startFeed(ChangeListener listener);

    /** Returns nothing for a store without servers. Never blocks. */
    List<ShardState> getShardStates();

    /** See {@link io.trimfan.store.FeatureStore#findCommitTracker}. */
    default @Nullable CommitTracker findCommitTracker() {
        return null;
    }

    @Override
    void close();
}
