package io.trimfan.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.node.Credentials;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.backend.WriteFence;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.valkey.ClusterConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of users and candidates. Thread-safe. Only the static methods and {@link #close} block.
 *
 * <p>Futures complete on the store's own threads, so their callbacks must not block. They fail with a {@link
 * TrimfanException}. One instance applies the writes and deletions of an entity in call order. Each is atomic per entity; a
 * call that fails may have been applied to any of its entities, and is safe to repeat.
 */
public interface FeatureStore extends AutoCloseable {
    /** The limit on entities in one write or deletion. */
    int MAX_BATCH_SIZE = 65_536;

    /** Like {@link #open(String, Credentials)}, without tokens. */
    static FeatureStore open(String uri) {
        return open(uri, Credentials.NONE);
    }

    /**
     * Connects to the store at {@code uri}: {@code trimfan://HOST:PORT,...}, {@code sqlite:PATH}, {@code valkey[s]://HOST:PORT}
     * or {@code redis[s]://HOST:PORT}. A valid URI holds no secret. Only the first kind uses {@code credentials}.
     */
    static FeatureStore open(String uri, Credentials credentials) {
        return open(uri, credentials, null, _ -> () -> StoreAccess.READ_WRITE);
    }

    /**
     * Opens a store whose rows a node will serve. While its {@link #getAccess access} forbids them, fetches and writes fail, and
     * the change feed sends no proof. It follows the online moves that the watcher knows of, also if the store at {@code uri} is gone.
     *
     * @param zone reads prefer the replicas in this zone, if it is not null
     * @param identityWatcher receives {@link #fetchStoreId}; normally {@code RegistryClient::watchStoreIdentity}
     */
    static FeatureStore open(
            String uri,
            Credentials credentials,
            @Nullable String zone,
            Function<Supplier<String>, StoreIdentity> identityWatcher) {
        return BackedFeatureStore.open(
                uri, other -> StoreBackends.openBackend(other, credentials, zone), identityWatcher);
    }

    /** Returns the {@link #fetchStoreId ID} of the store at {@code uri}, which from then on does not depend on the URI. */
    static String assignStoreId(String uri, Credentials credentials) {
        try (StoreBackend backend = StoreBackends.openBackend(StoreUri.checkExists(uri), credentials, null)) {
            backend.saveStoreId();
            return backend.fetchStoreId();
        }
    }

    /**
     * Blocks until the store at {@code uri}, which may be a Valkey or Redis Cluster, durably has a {@link
     * WriteFence}, or none. Returns whether it had one.
     */
    @CanIgnoreReturnValue
    static boolean setFenced(String uri, Credentials credentials, boolean fenced) {
        return setFenced(uri, credentials, fenced, WriteFence.ANY_OWNER);
    }

    /** Sets a fence for {@code ownerId}, or removes it unless it has another owner. Returns whether the store had a fence. */
    @CanIgnoreReturnValue
    static boolean setFenced(String uri, Credentials credentials, boolean fenced, long ownerId) {
        if (!uri.startsWith(ReplicatedUri.PREFIX) && StoreUri.parse(uri) instanceof StoreUri.Valkey valkey) {
            try (ClusterConnection cluster = ClusterConnection.open(valkey).orElse(null)) {
                if (cluster != null) {
                    return cluster.setFenced(fenced, ownerId);
                }
            }
        }
        try (StoreBackend backend = StoreBackends.openBackend(StoreUri.checkExists(uri), credentials, null)) {
            return backend.setFenced(fenced, ownerId);
        }
    }

    /**
     * Blocks. A replicated store has a random ID. Any other has its address as its ID, as of the first {@link #assignStoreId}, so one
     * that is emptied or restored in place keeps it.
     */
    String fetchStoreId();

    /** Returns the ID of a pending move's target, if this instance has connected to it. Never blocks. */
    @Nullable
    String findStandbyStoreId();

    /** Blocks until this instance has left the store {@code movedId}, which the registry records as moved. */
    void leaveStore(String movedId);

    /** Never blocks. A node must not answer from cached rows unless this allows reads. */
    StoreAccess getAccess();

    /** Knows the store's ID only if the store was opened with a watcher. */
    StoreIdentity getIdentity();

    /** Returns the row of each ID, with every write that was acknowledged before this call, or null if there is no such entity. */
    CompletableFuture<@Nullable Row[]> fetchRows(Scope scope, long[] ids);

    /**
     * Starts reading rows that may be slightly older than those of {@link #fetchRows}, but have this instance's acknowledged
     * writes. Each part succeeds or fails alone.
     */
    List<FetchPart<List<RowRead>>> fetchRecentRows(List<EntityKey> keys);

    /**
     * Reads rows of one shard that have every change which the {@linkplain #subscribe feed} has reported or skipped. Unlike {@link
     * #fetchRows}, it does not wait for a replica's next proof. A row that cannot be decoded fails alone.
     */
    CompletableFuture<List<RowRead>> fetchReportedRows(Scope scope, long[] ids);

    /**
     * Returns the page after {@code cursor}. The pages have every entity of the shard whose row exists throughout, unless the feed
     * reports its creation. They hold no resource of the store in between.
     */
    CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor);

    /** Returns the count for {@link EntityKey#computeShard}, which selects the {@linkplain ChangeListener#onProof proofs} of an entity. */
    int getShardCount();

    /** Applies {@code events} in order. Each one that changes a row gives it a new revision. */
    default PendingWrite submitRows(Scope scope, List<? extends EntityEvent> events) {
        return prepareRows(scope, events).get();
    }

    /** Encodes {@code events}, and returns the rest of {@link #submitRows}, to be called at most once. So a caller can encode while it waits. */
    Supplier<PendingWrite> prepareRows(Scope scope, List<? extends EntityEvent> events);

    /** Returns the number of this instance's calls that wait for {@code shard}, or 0 for a kind of store that has no shards. */
    int getPendingWriteCount(int shard);

    /** Like {@link #submitRows}; returns the new revisions once the store has acknowledged them as durable. */
    default CompletableFuture<long[]> writeRows(Scope scope, List<EntityWrite> writes) {
        return submitRows(scope, writes).acknowledged();
    }

    /** Deletes every group of each entity. Returns how many of the entities existed, once the deletion is durable. */
    CompletableFuture<Integer> deleteEntities(Scope scope, long[] ids);

    /**
     * Stores whole entities with their revisions, and completes once they are durable. Their rows must use only {@code layouts}.
     * An entity that the store already has, even as a tombstone, is kept, and the call fails with {@code FAILED_PRECONDITION}.
     */
    CompletableFuture<?> importEntities(List<GroupLayout> layouts, List<EntityChange> imports);

    /**
     * Blocks until an empty SQLite or replicated store is durably marked as being filled by this instance, or is no longer marked. Every
     * other instance refuses to read or write a marked store, also after this process has ended. Valkey and Redis have no such mark.
     */
    void setImporting(boolean importing);

    /** Blocks until the scan has its snapshot, which includes every acknowledged write. */
    StoreScan openScan();

    /** Returns up to {@code maxRowCount} rows, selected independently of ID order, age and content. */
    CompletableFuture<List<Row>> sampleRows(Scope scope, int maxRowCount);

    /**
     * Reports the changes of every writer to {@code listener}, until the store closes. Returns false if the URI turns the
     * change feed off.
     */
    @CanIgnoreReturnValue
    boolean subscribe(ChangeListener listener);

    /** Returns the latest state of a Valkey or Redis store, and nothing for any other. */
    List<ShardState> getShardStates();

    /** Returns null unless the store is a durable Valkey or Redis server, which cannot itself tell that it has lost writes. */
    @Nullable
    CommitTracker findCommitTracker();

    /** Fails the queued writes and all later ones, and returns when the commits in progress have ended. */
    void stopWrites();

    /** Releases threads and connections. Unacknowledged writes fail. */
    @Override
    void close();
}
