package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lettuce.core.KeyScanCursor;
import io.lettuce.core.Range;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.lettuce.core.SetArgs;
import io.lettuce.core.ZRange;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.ExpirySweeper;
import io.trimfan.store.backend.FetchPart;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.PauseWatchdog;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreBackend.EncodedRows;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.backend.StoreUri.FeedKind;
import io.trimfan.store.backend.WriteQueue;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.store.feed.FeedThread;
import io.trimfan.store.feed.ServerFeed;
import io.trimfan.store.valkey.ValkeyNode.Purpose;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis primary. A row is one string, so a fetch is one pipeline of MGETs. Reads have their
 * own connection and never queue behind this process's writes. One lost packet can stall that connection for 200 ms,
 * so a late fetch is repeated on a second one.
 */
public final class ValkeyBackend implements StoreBackend {
    private static final int MAX_PENDING_READS = 1024;

    private static final Duration HEDGE_DELAY = Duration.ofMillis(30);
    /** Bounds the extra load on a store that is slow for every connection. */
    private static final int MAX_PENDING_HEDGES = 8;

    private static final int KEYS_PER_SCAN = 1000;

    private final ValkeyNode node;
    private final @Nullable AofSyncer aofSyncer;
    private final FeedKind feedKind;
    private final String defaultStoreId;
    private final ReadLimiter firstAttempts = new ReadLimiter(MAX_PENDING_READS);
    private final ReadLimiter rowHedges = new ReadLimiter(MAX_PENDING_HEDGES);

    /** Separate from rowHedges, because every fetch that needs a layout waits for the same read. */
    private final ReadLimiter layoutHedges = new ReadLimiter(MAX_PENDING_HEDGES);

    /** See {@link CommitTracker#enableSweeps}. */
    private final AtomicBoolean sweepsEnabled;

    private volatile long serverClockOffsetMillis;

    private ValkeyBackend(ValkeyNode node, StoreUri.Valkey uri) {
        this.node = node;
        feedKind = uri.feedKind();
        defaultStoreId = "valkey://" + uri.getStoreName();
        sweepsEnabled = new AtomicBoolean(uri.rebuildable());
        aofSyncer = uri.aofDirectory() == null ? null : new AofSyncer(uri.aofDirectory());
    }

    public static ValkeyBackend open(StoreUri.Valkey uri) {
        return new ValkeyBackend(ValkeyNode.open(uri), uri);
    }

    @Override
    public List<FetchPart<EncodedRows>> fetchRows(List<EntityKey> keys, boolean linearizable) {
        return FetchPart.startPartsByScope(keys, this::readRows);
    }

    private CompletableFuture<EncodedRows> readRows(Scope scope, long[] ids) {
        long timeMillis = System.currentTimeMillis() + serverClockOffsetMillis;
        CompletableFuture<EncodedRows> firstAttempt =
                firstAttempts.submitRead(() -> ValkeyRead.readRows(node, Purpose.READ, scope, ids, timeMillis));
        CompletableFuture<Boolean> lateness = detectLateness(firstAttempt);
        // A second attempt would double the load of a server that is busy, and so keep it late.
        CompletableFuture<Boolean> stall = lateness.thenApply(late ->
                late && (firstAttempt.isDone() || !node.getReadWindow().hasAnsweredWithin(HEDGE_DELAY.dividedBy(2))));
        return hedgeRead(
                firstAttempt, stall, rowHedges, () -> ValkeyRead.readRows(node, Purpose.HEDGE, scope, ids, timeMillis));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        CompletableFuture<Optional<byte[]>> firstAttempt =
                firstAttempts.submitRead(() -> readLayout(layoutId, Purpose.READ));
        return hedgeRead(
                firstAttempt, detectLateness(firstAttempt), layoutHedges, () -> readLayout(layoutId, Purpose.HEDGE));
    }

    /** A layout's ID is its content hash, so even an unproven server's answer is right. */
    private CompletableFuture<Optional<byte[]>> readLayout(long layoutId, Purpose purpose) {
        return node.getUnprovenConnection(purpose)
                .thenCompose(connection ->
                        connection.getCommands().hget(ValkeyKeys.LAYOUTS, ValkeyKeys.encodeLayoutField(layoutId)))
                .thenApply(Optional::ofNullable);
    }

    /** Completes with true as soon as {@code attempt} has failed or has taken HEDGE_DELAY. */
    private static CompletableFuture<Boolean> detectLateness(CompletableFuture<?> attempt) {
        return attempt.handle((_, failure) -> failure != null)
                .completeOnTimeout(true, HEDGE_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns the first successful attempt, or else the first attempt's failure. */
    private static <T> CompletableFuture<T> hedgeRead(
            CompletableFuture<T> firstAttempt,
            CompletableFuture<Boolean> lateness,
            ReadLimiter hedges,
            Supplier<CompletionStage<T>> hedge) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = firstAttempt.thenAccept(result::complete);
        var _ = lateness.thenCompose(late -> late ? hedges.submitRead(hedge) : firstAttempt)
                .exceptionallyCompose(_ -> firstAttempt)
                .thenApply(result::complete)
                .exceptionally(result::completeExceptionally);
        return result;
    }

    // SCAN visits keys in hash order, so the first keys are a uniform sample.
    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        Set<Long> ids = new LinkedHashSet<>();
        return scanIds(scope, maxIdCount, ScanCursor.INITIAL, ids)
                .thenApply(_ -> ids.stream()
                        .limit(maxIdCount)
                        .mapToLong(Long::longValue)
                        .toArray());
    }

    private CompletableFuture<Void> scanIds(Scope scope, int maxIdCount, ScanCursor cursor, Set<Long> ids) {
        if (cursor.isFinished() || ids.size() >= maxIdCount) {
            return CompletableFuture.completedFuture(null);
        }
        return scanRowKeys(scope, cursor).thenCompose(page -> {
            page.getKeys().forEach(key -> ids.add(ValkeyKeys.decodeRowKey(key).id()));
            return scanIds(scope, maxIdCount, page, ids);
        });
    }

    @Override
    public CompletableFuture<IdPage> listIds(Scope scope, int shard, String cursor) {
        return scanRowKeys(scope, cursor.equals(IdPage.FIRST_CURSOR) ? ScanCursor.INITIAL : ScanCursor.of(cursor))
                .thenApply(page -> new IdPage(
                        ValkeyKeys.parseIds(page.getKeys().stream(), ValkeyKeys.getRowPrefix(scope))
                                .toArray(),
                        page.isFinished() ? null : page.getCursor()));
    }

    private CompletableFuture<KeyScanCursor<byte[]>> scanRowKeys(Scope scope, ScanCursor cursor) {
        ScanArgs arguments =
                ScanArgs.Builder.matches(ValkeyKeys.getRowPrefix(scope) + "*").limit(KEYS_PER_SCAN);
        return firstAttempts.submitRead(() -> node.getProvenConnection(Purpose.READ)
                .thenCompose(connection -> connection.getCommands().scan(cursor, arguments)));
    }

    @Override
    public ChangeWriter createWriter(LayoutCache layouts) {
        ValkeyWriter writer = new ValkeyWriter(node, layouts, aofSyncer);
        PauseWatchdog pauseWatchdog = new PauseWatchdog(getMoveAccess());
        return new ExpirySweeper(
                new WriteQueue(changes -> writer.applyChanges(changes, () -> pauseWatchdog.reportPause(0))),
                this::findExpiries);
    }

    @Override
    public MoveAccess getMoveAccess() {
        return new ValkeyMoveAccess(node, new ValkeyWriter(node, new LayoutCache(this), aofSyncer));
    }

    @Override
    public String fetchStoreId() {
        byte[] storeId = StoreFutures.awaitResult(node.getControlConnection()
                .thenCompose(connection -> connection.getCommands().get(ValkeyKeys.STORE_ID)));
        return storeId == null ? defaultStoreId : new String(storeId, US_ASCII);
    }

    @Override
    public void saveStoreId() {
        var _ = StoreFutures.awaitResult(node.getControlConnection()
                .thenCompose(connection -> connection
                        .getCommands()
                        .set(ValkeyKeys.STORE_ID, ValkeyKeys.encodeText(defaultStoreId), SetArgs.Builder.nx())));
    }

    @Override
    public boolean setFenced(boolean fenced, long ownerId) {
        return new ValkeyWriter(node, new LayoutCache(this), aofSyncer).setFenced(fenced, ownerId);
    }

    /** Uses the server's clock, as commits do. */
    private CompletableFuture<List<EntityChange>> findExpiries(int maxCount) {
        return node.getControlConnection()
                .thenCompose(connection -> connection
                        .getCommands()
                        .info("server")
                        .thenCompose(reply -> connection
                                .getCommands()
                                .zrange(
                                        ValkeyKeys.EXPIRIES,
                                        ZRange.byScore(Range.create(0L, recordServerTime(reply)))
                                                .limit(0, maxCount))))
                .thenApply(keys -> keys.stream()
                        .filter(_ -> sweepsEnabled.get())
                        .map(ValkeyKeys::decodeRowKey)
                        .map(key -> EntityChange.ofExpiry(key.scope(), key.id()))
                        .toList());
    }

    private long recordServerTime(String info) {
        long timeMillis = ServerInfo.parse(info).getTimeMillis();
        serverClockOffsetMillis = timeMillis - System.currentTimeMillis();
        return timeMillis;
    }

    @Override
    public StoreScan openScan() {
        getMoveAccess().readMark(0).checkReads();
        return ValkeyScan.openServer(node);
    }

    @Override
    public @Nullable FeedThread startFeed(ChangeListener listener) {
        FeedSource source = new ValkeyFeedSource(node);
        return feedKind == FeedKind.OFF
                ? null
                : new FeedThread(executor -> new ServerFeed(source, listener, executor, System::nanoTime));
    }

    @Override
    public List<ShardState> getShardStates() {
        return List.of(node.getState());
    }

    @Override
    public @Nullable CommitTracker findCommitTracker() {
        return node.isRebuildable() ? null : new ValkeyCommitTracker(node, aofSyncer, sweepsEnabled);
    }

    @Override
    public void close() {
        if (aofSyncer != null) {
            aofSyncer.close();
        }
        node.close();
    }
}
