package io.trimfan.store.move;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSubscription;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A store that follows online moves, so that its callers notice none. It keeps the shard count of the first store, since their
 * state depends on that.
 */
public final class MovingBackend implements StoreBackend {
    private static final char CURSOR_SEPARATOR = '/';

    private final StoreBackend first;
    private final StoreSwitcher switcher;

    /** Takes ownership of {@code first}. {@code opener} blocks until it has opened the store at a URI. */
    public MovingBackend(StoreBackend first, StoreIdentity identity, Function<String, StoreBackend> opener) {
        this.first = first;
        switcher = new StoreSwitcher(first, identity, opener);
    }

    /** Whether the store has moved, and this process cannot follow. */
    public boolean isStranded() {
        return switcher.isStranded();
    }

    /** Returns the ID of a pending move's target, if this process has connected to it. */
    public @Nullable String findStandbyId() {
        return switcher.findStandbyId();
    }

    /** Blocks until this process has left the store {@code movedId}, which the registry records as moved. */
    public void leaveStore(String movedId) {
        StoreBackend store = switcher.getCurrentStore();
        if (store.fetchStoreId().equals(movedId)) {
            var _ = awaitResult(switcher.requestSuccessor(store));
        }
    }

    private <T> CompletableFuture<T> readStore(Function<StoreBackend, CompletableFuture<T>> read) {
        return readStore(switcher.getCurrentStore(), read);
    }

    private <T> CompletableFuture<T> readStore(StoreBackend store, Function<StoreBackend, CompletableFuture<T>> read) {
        return repeatIfMoved(store, StoreFutures.startOperation(() -> read.apply(store)), read);
    }

    /** A read may also fail because a switch has closed its store. */
    private <T> CompletableFuture<T> repeatIfMoved(
            StoreBackend store, CompletableFuture<T> attempt, Function<StoreBackend, CompletableFuture<T>> read) {
        return attempt.exceptionallyCompose(
                failure -> MoveMark.isMovedRefusal(failure) || !store.equals(switcher.getCurrentStore())
                        ? switcher.requestSuccessor(store).thenCompose(next -> readStore(next, read))
                        : attempt);
    }

    @Override
    public List<FetchPart<EncodedRows>> fetchRows(List<EntityKey> keys, boolean linearizable) {
        StoreBackend store = switcher.getCurrentStore();
        return store.fetchRows(keys, linearizable).stream()
                .map(part -> new FetchPart<>(
                        part.indexes(),
                        repeatIfMoved(
                                store,
                                part.result(),
                                next -> EncodedRows.joinParts(
                                        next.fetchRows(Lists.transform(part.indexes(), keys::get), linearizable),
                                        part.indexes().size()))))
                .toList();
    }

    @Override
    public CompletableFuture<EncodedRows> fetchReportedRows(List<EntityKey> keys) {
        return readStore(store -> store.equals(first)
                ? store.fetchReportedRows(keys)
                : EncodedRows.joinParts(
                        FetchPart.startParts(
                                keys,
                                key -> key.computeShard(store.getShardCount()),
                                keys.size(),
                                (_, part) -> store.fetchReportedRows(part)),
                        keys.size()));
    }

    @Override
    public CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor) {
        return readStore(store ->
                store.equals(first) ? store.listIds(scope, shard, cursor) : listMovedIds(store, scope, shard, cursor));
    }

    /** The cursor is the store's ID, the index of a shard with entities of {@code shard}, and its cursor. Another store's cursor starts the listing again. */
    private CompletableFuture<IdPage> listMovedIds(StoreBackend store, Scope scope, int shard, String cursor) {
        String prefix = store.fetchStoreId() + CURSOR_SEPARATOR;
        List<String> parts = cursor.startsWith(prefix)
                ? Splitter.on(CURSOR_SEPARATOR).splitToList(cursor.substring(prefix.length()))
                : List.of("0", IdPage.FIRST_CURSOR);
        int[] actualShards = new ShardMapping(getShardCount(), store.getShardCount())
                .listActualShards(shard)
                .toArray();
        int index = Integer.parseInt(parts.getFirst());
        return store.listIds(scope, actualShards[index], parts.getLast()).thenApply(page -> {
            int nextIndex = page.nextCursor() == null ? index + 1 : index;
            return new IdPage(
                    Arrays.stream(page.ids())
                            .filter(id -> new EntityKey(scope, id).computeShard(getShardCount()) == shard)
                            .toArray(),
                    nextIndex == actualShards.length
                            ? null
                            : prefix
                                    + nextIndex
                                    + CURSOR_SEPARATOR
                                    + Objects.requireNonNullElse(page.nextCursor(), IdPage.FIRST_CURSOR));
        });
    }

    @Override
    public int getShardCount() {
        return first.getShardCount();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        return readStore(store -> store.fetchLayout(layoutId));
    }

    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        return readStore(store -> store.sampleIds(scope, maxIdCount));
    }

    @Override
    public ChangeWriter createWriter(LayoutCache layouts) {
        return switcher.createWriter(layouts);
    }

    @Override
    public @Nullable FeedSubscription startFeed(ChangeListener listener) {
        return switcher.startFeed(listener);
    }

    @Override
    public StoreScan openScan() {
        return switcher.getCurrentStore().openScan();
    }

    @Override
    public String fetchStoreId() {
        return switcher.getCurrentStore().fetchStoreId();
    }

    @Override
    public void saveStoreId() {
        switcher.getCurrentStore().saveStoreId();
    }

    @Override
    public void setImporting(boolean importing) {
        switcher.getCurrentStore().setImporting(importing);
    }

    @Override
    public boolean setFenced(boolean fenced, long ownerId) {
        return switcher.getCurrentStore().setFenced(fenced, ownerId);
    }

    @Override
    public MoveAccess getMoveAccess() {
        return switcher.getCurrentStore().getMoveAccess();
    }

    @Override
    public List<ShardState> getShardStates() {
        return switcher.getCurrentStore().getShardStates();
    }

    @Override
    public @Nullable CommitTracker findCommitTracker() {
        return switcher.getCurrentStore().findCommitTracker();
    }

    @Override
    public void close() {
        switcher.close();
    }
}
