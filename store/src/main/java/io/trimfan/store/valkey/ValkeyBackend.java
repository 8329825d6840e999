package io.trimfan.store.valkey;

import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.backend.ChangeWriter;
import io.trimfan.store.backend.LayoutCache;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.ShardState.Status;
import io.trimfan.store.backend.StoreBackend;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.backend.StoreUri.FeedKind;
import io.trimfan.store.backend.WriteQueue;
import io.trimfan.store.feed.ChangeListener;
import io.trimfan.store.feed.FeedSource;
import io.trimfan.store.feed.FeedThread;
import io.trimfan.store.feed.ShardedFeed;
import io.trimfan.store.valkey.ValkeyNode.Purpose;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis server or cluster. A row is one string, so a fetch is one pipeline of MGETs. Reads have their
 * own connection and never queue behind this process's writes. One lost packet can stall that connection for 200 ms,
 * so a late fetch is repeated on a second one. A cluster's shard can stall too, so its replicas are asked as well.
 */
public final class ValkeyBackend implements StoreBackend {
    private static final int MAX_PENDING_READS = 1024;

    private static final Duration HEDGE_DELAY = Duration.ofMillis(30);
    /** Bounds the extra load on a store that is slow for every connection. */
    private static final int MAX_PENDING_HEDGES = 8;

    private static final int KEYS_PER_SCAN = 1000;

    private static final Duration ANCHOR_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final ValkeyTopology topology;
    private final ValkeyLayouts storedLayouts;
    private final ValkeyReplicas replicas;
    private final @Nullable AofSyncer aofSyncer;
    private final FeedKind feedKind;
    private final ReadLimiter firstAttempts = new ReadLimiter(MAX_PENDING_READS);
    private final ReadLimiter rowHedges = new ReadLimiter(MAX_PENDING_HEDGES);

    /** Separate from rowHedges, because every fetch that needs a layout waits for the same read. */
    private final ReadLimiter layoutHedges = new ReadLimiter(MAX_PENDING_HEDGES);

    ValkeyBackend(ValkeyTopology topology, StoreUri.Valkey uri) {
        this.topology = topology;
        feedKind = uri.feedKind();
        storedLayouts = new ValkeyLayouts(topology);
        replicas = new ValkeyReplicas(topology);
        aofSyncer = uri.aofDirectory() == null ? null : new AofSyncer(uri.aofDirectory());
    }

    public static ValkeyBackend open(StoreUri.Valkey uri) {
        return new ValkeyBackend(ValkeyTopology.open(uri), uri);
    }

    @Override
    public EncodedFetch startFetch(Scope scope, long[] ids) {
        ValkeyRead read = new ValkeyRead(topology, scope, ids);
        CompletableFuture<byte[] @Nullable []> firstAttempt = firstAttempts.submitRead(read::readAll);
        CompletableFuture<Boolean> lateness = detectLateness(firstAttempt);
        // A second attempt would double the load of a server that is busy, and so keep it late.
        CompletableFuture<Boolean> stall =
                lateness.thenApply(late -> late && !read.isOnlyQueued(HEDGE_DELAY.dividedBy(2)));
        return new EncodedFetch(
                hedgeRead(firstAttempt, stall, rowHedges, read::repeatUnanswered),
                lateness.thenCompose(late -> late && topology.isCluster()
                        ? replicas.fetchFallbackRows(read)
                        : CompletableFuture.completedFuture(List.of())));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        CompletableFuture<Optional<byte[]>> firstAttempt =
                firstAttempts.submitRead(() -> storedLayouts.fetchLayout(layoutId, Purpose.READ));
        return hedgeRead(
                firstAttempt,
                detectLateness(firstAttempt),
                layoutHedges,
                () -> storedLayouts.fetchLayout(layoutId, Purpose.HEDGE));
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

    // SCAN visits keys in hash order, and slots are hashes too, so the first keys are a uniform sample.
    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        Set<Long> ids = new LinkedHashSet<>();
        CompletableFuture<Void> scans = CompletableFuture.completedFuture(null);
        for (Shard shard : topology.getShards()) {
            scans = scans.thenCompose(_ -> scanIds(shard, scope, maxIdCount, ScanCursor.INITIAL, ids));
        }
        return scans.thenApply(
                _ -> ids.stream().limit(maxIdCount).mapToLong(Long::longValue).toArray());
    }

    private CompletableFuture<Void> scanIds(
            Shard shard, Scope scope, int maxIdCount, ScanCursor cursor, Set<Long> ids) {
        if (cursor.isFinished() || ids.size() >= maxIdCount) {
            return CompletableFuture.completedFuture(null);
        }
        ScanArgs arguments =
                ScanArgs.Builder.matches(ValkeyKeys.getRowPrefix(scope) + "*").limit(KEYS_PER_SCAN);
        return firstAttempts
                .submitRead(() -> shard.primary()
                        .getProvenConnection(Purpose.READ)
                        .thenCompose(connection -> connection.getCommands().scan(cursor, arguments)))
                .thenCompose(page -> {
                    page.getKeys().forEach(key -> ids.add(ValkeyKeys.decodeRowKey(scope, key)));
                    return scanIds(shard, scope, maxIdCount, page, ids);
                });
    }

    @Override
    public ChangeWriter createWriter(LayoutCache layouts) {
        ShardCommit.Context context = createCommitContext(layouts);
        Supplier<WriteQueue> laneFactory = () -> new WriteQueue(new ValkeyWriter(context)::applyChanges);
        if (!topology.isCluster()) {
            return laneFactory.get();
        }
        topology.repeatTask(ANCHOR_CHECK_INTERVAL, () -> commitNewAnchors(context));
        return new WriteLanes(topology, laneFactory);
    }

    ShardCommit.Context createCommitContext(LayoutCache layouts) {
        return new ShardCommit.Context(topology, storedLayouts, layouts, aofSyncer, feedKind == FeedKind.LOG);
    }

    /** A shard's history leaves with its slot. Until the next commit, nothing would reveal a loss on that shard. */
    private void commitNewAnchors(ShardCommit.Context context) {
        Witnesses witnesses = topology.getWitnesses();
        if (witnesses.getRequiredCommits(ValkeyTopology.createAllSlots()).isEmpty()) {
            return;
        }
        for (Shard shard : topology.getShards()) {
            BitSet anchor = new BitSet();
            anchor.set(shard.anchorSlot());
            if (witnesses.getRequiredCommits(anchor).isEmpty()
                    && shard.primary().getMonitor().getLatestProof().status() == Status.PROVEN) {
                var _ = ShardCommit.prepare(context, shard.primary(), List.of()).run(false, false);
            }
        }
    }

    @Override
    public @Nullable FeedThread startFeed(ChangeListener listener) {
        FeedSource source = new ValkeyFeedSource(topology, feedKind);
        return feedKind == FeedKind.OFF
                ? null
                : new FeedThread(executor -> new ShardedFeed(source, listener, executor, System::nanoTime));
    }

    @Override
    public List<ShardState> getShardStates() {
        return topology.getShardStates();
    }

    @Override
    public void close() {
        if (aofSyncer != null) {
            aofSyncer.close();
        }
        topology.close();
    }
}
