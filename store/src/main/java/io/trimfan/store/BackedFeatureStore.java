package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.startOperation;

import com.google.common.collect.Maps;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.Row;
import io.trimfan.core.row.RowFormat;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.RowChange;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreBackend.Commit;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSubscription;
import io.trimfan.store.feed.GatedListener;
import io.trimfan.store.move.MovingBackend;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What all backends share: validation, revisions, group commit and row decoding. */
final class BackedFeatureStore implements FeatureStore {
    /*
     * Each batch takes consecutive revisions from a random 63-bit start. A counter in the store would repeat after a
     * restored backup or a failover, and a timestamp after a clock step. Randomness needs no state, so nothing can
     * rewind it: two writes of one entity share a revision with probability 2^-63.
     */
    private final SecureRandom random = new SecureRandom();
    private final MovingBackend backend;
    private final StoreIdentity identity;
    private final LayoutCache layouts;
    private final List<FeedSubscription> feeds = new CopyOnWriteArrayList<>();
    private final ChangeWriter writer;

    static FeatureStore open(
            String uri,
            Function<String, StoreBackend> opener,
            Function<Supplier<String>, StoreIdentity> identityWatcher) {
        CompletableFuture<StoreBackend> opened = new CompletableFuture<>();
        StoreIdentity identity =
                identityWatcher.apply(() -> StoreFutures.awaitResult(opened).fetchStoreId());
        try {
            opened.complete(openFirstStore(uri, opener, identity));
        } catch (RuntimeException e) {
            opened.completeExceptionally(e);
            throw e;
        }
        return new BackedFeatureStore(new MovingBackend(opened.resultNow(), identity, opener), identity);
    }

    /** The process may still be configured with a move's source, which has been shut down. */
    private static StoreBackend openFirstStore(
            String uri, Function<String, StoreBackend> opener, StoreIdentity identity) {
        try {
            return opener.apply(uri);
        } catch (TrimfanException e) {
            StoreMove lastMove =
                    e.getCode() == Code.UNAVAILABLE ? identity.awaitRoute().lastMove() : null;
            if (lastMove == null || lastMove.targetUri().equals(uri)) {
                throw e;
            }
            return opener.apply(lastMove.targetUri());
        }
    }

    private BackedFeatureStore(MovingBackend backend, StoreIdentity identity) {
        this.identity = identity;
        this.backend = backend;
        layouts = new LayoutCache(backend);
        writer = backend.createWriter(layouts);
    }

    @Override
    public String fetchStoreId() {
        return backend.fetchStoreId();
    }

    @Override
    public StoreAccess getAccess() {
        return backend.isStranded() ? StoreAccess.MOVED : identity.getAccess();
    }

    @Override
    public @Nullable String findStandbyStoreId() {
        return backend.findStandbyId();
    }

    @Override
    public void leaveStore(String movedId) {
        backend.leaveStore(movedId);
    }

    @Override
    public StoreIdentity getIdentity() {
        return identity;
    }

    @Override
    public CompletableFuture<@Nullable Row[]> fetchRows(Scope scope, long[] ids) {
        return startOperation(() -> {
            checkScope(scope);
            @Nullable Row[] rows = new Row[ids.length];
            return StoreFutures.combineAll(fetchRows(EntityKey.listKeys(scope, ids), true).stream()
                            .map(part -> part.result().thenAccept(reads -> {
                                for (int position = 0; position < reads.size(); position++) {
                                    TrimfanException failure =
                                            reads.get(position).failure();
                                    if (failure != null) {
                                        throw failure;
                                    }
                                    rows[part.indexes().get(position)] =
                                            reads.get(position).row();
                                }
                            })))
                    .<@Nullable Row[]>thenApply(_ -> rows);
        });
    }

    private List<FetchPart<List<RowRead>>> fetchRows(List<EntityKey> keys, boolean linearizable) {
        StoreAccess currentAccess = getAccess();
        if (!currentAccess.allowsReads()) {
            return FetchPart.startPartsByScope(
                    keys, (_, _) -> CompletableFuture.failedFuture(currentAccess.createRefusal()));
        }
        return backend.fetchRows(keys, linearizable).stream()
                .map(part -> new FetchPart<>(
                        part.indexes(),
                        part.result()
                                .thenCompose(rows -> new RowDecoder(
                                                layouts,
                                                position ->
                                                        keys.get(part.indexes().get(position)),
                                                rows)
                                        .decodeRows())))
                .toList();
    }

    @Override
    public List<FetchPart<List<RowRead>>> fetchRecentRows(List<EntityKey> keys) {
        return fetchRows(keys, false);
    }

    @Override
    public CompletableFuture<List<RowRead>> fetchReportedRows(Scope scope, long[] ids) {
        return startOperation(() -> {
            checkScope(scope);
            getAccess().checkReads();
            List<EntityKey> keys = EntityKey.listKeys(scope, ids);
            return backend.fetchReportedRows(keys)
                    .thenCompose(rows -> new RowDecoder(layouts, keys::get, rows).decodeRows());
        });
    }

    @Override
    public CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor) {
        return startOperation(() -> {
            checkScope(scope);
            getAccess().checkReads();
            return backend.listIds(scope, shard, cursor);
        });
    }

    @Override
    public int getShardCount() {
        return backend.getShardCount();
    }

    @Override
    public StoreScan openScan() {
        getAccess().checkReads();
        return backend.openScan();
    }

    @Override
    public CompletableFuture<?> importEntities(List<GroupLayout> rowLayouts, List<EntityChange> imports) {
        Map<Long, GroupLayout> layoutsById = Maps.uniqueIndex(Set.copyOf(rowLayouts), GroupLayout::getId);
        return awaitSync(startOperation(() -> writer.submitChanges(imports.stream()
                        .map(change -> RowChange.ofImport(change, layoutsById::get))
                        .toList())))
                .thenAccept(commit -> checkImports(imports, commit.outcomes()));
    }

    @Override
    public void setImporting(boolean importing) {
        backend.setImporting(importing);
    }

    private static void checkImports(List<EntityChange> imports, List<ChangeOutcome> outcomes) {
        for (int index = 0; index < imports.size(); index++) {
            if (outcomes.get(index) != ChangeOutcome.APPLIED_TO_ABSENT) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the target already has %s id=%d, so another client wrote to it or two sources have that entity;"
                                + " stop all writers, and repeat this with a new, empty target",
                        imports.get(index).scope(),
                        imports.get(index).id());
            }
        }
    }

    @Override
    public int getPendingWriteCount(int shard) {
        return writer.getPendingWriteCount(shard);
    }

    @Override
    public Supplier<PendingWrite> prepareRows(Scope scope, List<? extends EntityEvent> events) {
        long firstRevision = random.nextLong(1, Long.MAX_VALUE - events.size());
        CompletableFuture<List<RowChange>> changes = encodeChanges(
                scope, events.size(), index -> events.get(index).toRowChange(scope, firstRevision + index));
        return () -> {
            CompletableFuture<Commit> applied = submitChanges(changes);
            return new PendingWrite(
                    firstRevision,
                    applied,
                    awaitSync(applied).thenCompose(commit -> checkResults(scope, events, commit)));
        };
    }

    private CompletableFuture<List<ChangeResult>> checkResults(
            Scope scope, List<? extends EntityEvent> events, Commit commit) {
        List<ChangeOutcome> outcomes = commit.outcomes();
        int withheldIndex = outcomes.indexOf(ChangeOutcome.OLD_RULE_VERSION);
        if (withheldIndex >= 0) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "%s id=%d omits a retired feature, creates a group by an update, or has a TTL from its event time, which needs a later rule version; upgrade all of the store's nodes",
                    scope,
                    events.get(withheldIndex).id());
        }
        int oversizedIndex = outcomes.indexOf(ChangeOutcome.TOO_LARGE);
        if (oversizedIndex >= 0) {
            EntityEvent event = events.get(oversizedIndex);
            return fetchRows(scope, new long[] {event.id()}).handle((rows, _) -> {
                throw new TrimfanException(
                        Code.TOO_LARGE,
                        "%s id=%d is unchanged: %s",
                        scope,
                        event.id(),
                        describeExcess(
                                rows == null ? null : rows[0],
                                event.toRowChange(scope, 1).change()));
            });
        }
        int index = outcomes.indexOf(ChangeOutcome.MALFORMED_ENTITY);
        if (index < 0) {
            return CompletableFuture.completedFuture(commit.results());
        }
        // Reading the row fails with the exact cause, unless that is in the metadata.
        long id = events.get(index).id();
        return fetchRows(scope, new long[] {id}).thenApply(_ -> {
            throw new TrimfanException(Code.DATA_LOSS, "%s id=%d: the stored entity is malformed", scope, id);
        });
    }

    /** An outcome has no sizes, so this repeats the change on {@code row}, which is null if it could not be read. */
    private String describeExcess(@Nullable Row row, EntityChange change) {
        try {
            if (row != null) {
                var _ = new ChangeRule(layouts::findLayout)
                        .applyWithinLimits(
                                StoredEntity.ofRow(RowFormat.encode(row.getRevision(), row.copyGroups())), change, 0);
            }
        } catch (TrimfanException e) {
            return String.valueOf(e.getMessage());
        }
        return "a group would exceed the limit of %d bytes, or the entity that of %d"
                .formatted(GroupLayout.MAX_GROUP_SIZE, StoredEntity.MAX_BYTES);
    }

    @Override
    public CompletableFuture<Integer> deleteEntities(Scope scope, long[] ids) {
        return submitRows(
                        scope,
                        LongStream.of(ids)
                                .mapToObj(id -> new EntityDeletion(id, EntityEvent.NO_EVENT_TIME))
                                .toList())
                .outcomes()
                .thenApply(outcomes -> Collections.frequency(outcomes, ChangeOutcome.APPLIED_TO_EXISTING));
    }

    private CompletableFuture<Commit> submitChanges(CompletableFuture<List<RowChange>> changes) {
        return startOperation(() -> {
            getAccess().checkWrites();
            return changes.thenCompose(writer::submitChanges);
        });
    }

    /** Returns a completed future. */
    private CompletableFuture<List<RowChange>> encodeChanges(
            Scope scope, int entityCount, IntFunction<RowChange> changeFactory) {
        return startOperation(() -> {
            checkScope(scope);
            if (entityCount > MAX_BATCH_SIZE) {
                throw new TrimfanException(
                        Code.TOO_LARGE, "a batch has %d entities, the limit is %d", entityCount, MAX_BATCH_SIZE);
            }
            return CompletableFuture.completedFuture(
                    IntStream.range(0, entityCount).mapToObj(changeFactory).toList());
        });
    }

    private static CompletableFuture<Commit> awaitSync(CompletableFuture<Commit> applied) {
        return startOperation(
                () -> applied.thenCompose(commit -> commit.synced().thenApply(_ -> commit)));
    }

    @Override
    public CompletableFuture<List<Row>> sampleRows(Scope scope, int maxRowCount) {
        return startOperation(() -> {
            checkScope(scope);
            return backend.sampleIds(scope, maxRowCount)
                    .thenCompose(ids -> fetchRows(scope, ids))
                    .thenApply(
                            rows -> Arrays.stream(rows).filter(Objects::nonNull).toList());
        });
    }

    @Override
    public boolean subscribe(ChangeListener listener) {
        FeedSubscription feed =
                backend.startFeed(new GatedListener(listener, () -> getAccess().allowsReads()));
        return feed != null && feeds.add(feed);
    }

    @Override
    public List<ShardState> getShardStates() {
        return backend.getShardStates();
    }

    @Override
    public @Nullable CommitTracker findCommitTracker() {
        return backend.findCommitTracker();
    }

    private static void checkScope(Scope scope) {
        if (!scope.isStored()) {
            throw invalidArgument("scope '%s' is not stored, expected user or candidate", scope);
        }
    }

    @Override
    public void stopWrites() {
        writer.close();
    }

    @Override
    public void close() {
        feeds.forEach(FeedSubscription::close);
        writer.close();
        backend.close();
    }
}
