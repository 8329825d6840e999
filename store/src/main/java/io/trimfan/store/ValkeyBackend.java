package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.ValkeyConnector.Connection;
import io.trimfan.store.ValkeyConnector.Timeouts;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis server or cluster. A row is one string, so a fetch is one pipeline of MGETs. Reads have their
 * own connection and never queue behind this process's writes. One lost packet can stall that connection for 200 ms,
 * so a late fetch is repeated on a second one. A cluster's shard can stall too, so its replicas are asked as well.
 */
final class ValkeyBackend implements StoreBackend {

    /** Otherwise the reads that wait for one silent shard would reach MAX_PENDING_READS, and stop those of all shards. */
    private static final Duration SHARD_RESPONSE_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(1);

    private static final int MAX_PENDING_READS = 1024;

    private static final Duration HEDGE_DELAY = Duration.ofMillis(30);
    /** Bounds the extra load on a store that is slow for every connection. */
    private static final int MAX_PENDING_HEDGES = 8;

    private static final int KEYS_PER_SCAN = 1000;

    private final ValkeyConnector connector;
    private final Connection readConnection;
    private final Connection hedgeConnection;
    private final ReadLimiter firstAttempts = new ReadLimiter(MAX_PENDING_READS);
    private final ReadLimiter rowHedges = new ReadLimiter(MAX_PENDING_HEDGES);

    /** Separate from rowHedges, because every fetch that needs a layout waits for the same read. */
    private final ReadLimiter layoutHedges = new ReadLimiter(MAX_PENDING_HEDGES);

    private final ValkeyWriter writer;

    /** Null for a standalone server. */
    private final @Nullable ValkeyReplicas replicas;

    private ValkeyBackend(ValkeyConnector connector, StoreUri.Valkey uri) {
        if (connector.isCluster() && (uri.aofDirectory() != null || uri.database() != 0)) {
            throw invalidArgument(
                    "the feature store at %s is a cluster, which supports neither aof_directory nor a database number",
                    uri.addresses());
        }
        if (!connector.isCluster() && uri.addresses().size() > 1) {
            throw invalidArgument("the feature store at %s is not a cluster, expected one address", uri.addresses());
        }
        this.connector = connector;
        Timeouts timeouts = new Timeouts(Duration.ZERO, UNACKNOWLEDGED_TIMEOUT);
        readConnection = connector.openConnection(
                timeouts, connector.isCluster() ? SHARD_RESPONSE_TIMEOUT : ResponseTimeoutHandler.DEFAULT_TIMEOUT);
        hedgeConnection = connector.openConnection(timeouts, ResponseTimeoutHandler.DEFAULT_TIMEOUT);
        writer = new ValkeyWriter(connector, uri.aofDirectory());
        ValkeyShards shards = hedgeConnection.shards();
        replicas = shards == null ? null : ValkeyReplicas.start(connector, shards);
    }

    static ValkeyBackend open(StoreUri.Valkey uri) {
        ValkeyConnector connector = new ValkeyConnector(uri);
        try {
            return new ValkeyBackend(connector, uri);
        } catch (RuntimeException e) {
            connector.close();
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public EncodedFetch startFetch(Scope scope, long[] ids) {
        ValkeyRead read = new ValkeyRead(connector.isCluster(), scope, ids);
        CompletableFuture<byte[] @Nullable []> firstAttempt =
                firstAttempts.submitRead(() -> read.dispatchCommands(readConnection));
        CompletableFuture<Boolean> lateness = detectLateness(firstAttempt);
        return new EncodedFetch(
                hedgeRead(
                        firstAttempt,
                        lateness,
                        rowHedges,
                        () -> read.repeatUnanswered().dispatchCommands(hedgeConnection)),
                lateness.thenCompose(late -> late && replicas != null
                        ? replicas.fetchFallbackRows(read, scope, ids)
                        : CompletableFuture.completedFuture(List.of())));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        Function<Connection, CompletableFuture<Optional<byte[]>>> read = connection -> connection
                .commands()
                .hget(ValkeyKeys.encodeLayoutsKey(), ValkeyKeys.encodeLayoutField(layoutId))
                .toCompletableFuture()
                .thenApply(Optional::ofNullable);
        CompletableFuture<Optional<byte[]>> firstAttempt = firstAttempts.submitRead(() -> read.apply(readConnection));
        return hedgeRead(firstAttempt, detectLateness(firstAttempt), layoutHedges, () -> read.apply(hedgeConnection));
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

    // SCAN visits keys in hash order, so its first keys are a uniform sample.
    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        return scanIds(scope, maxIdCount, ScanCursor.INITIAL, new LinkedHashSet<>());
    }

    private CompletableFuture<long[]> scanIds(Scope scope, int maxIdCount, ScanCursor cursor, Set<Long> ids) {
        ScanArgs arguments =
                ScanArgs.Builder.matches(ValkeyKeys.getRowPrefix(scope) + "*").limit(KEYS_PER_SCAN);
        return firstAttempts
                .submitRead(() -> readConnection.commands().scan(cursor, arguments))
                .thenCompose(page -> {
                    page.getKeys().forEach(key -> ids.add(ValkeyKeys.decodeRowKey(scope, key)));
                    return page.isFinished() || ids.size() >= maxIdCount
                            ? CompletableFuture.completedFuture(ids.stream()
                                    .limit(maxIdCount)
                                    .mapToLong(Long::longValue)
                                    .toArray())
                            : scanIds(scope, maxIdCount, page, ids);
                });
    }

    @Override
    public Commit applyChanges(List<RowChange> changes, LayoutCache layouts) {
        Commit commit = writer.applyChanges(changes, layouts);
        if (replicas != null) {
            replicas.recordChanges(changes);
        }
        return commit;
    }

    @Override
    public void close() {
        writer.close();
        connector.close();
    }
}
