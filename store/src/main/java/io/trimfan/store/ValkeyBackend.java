package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis server or cluster. A row is one string, so a fetch is one pipeline of MGETs. Reads have their
 * own connection and never queue behind this process's writes. One lost packet can stall that connection for 200 ms,
 * so a late fetch is repeated on a second one.
 */
final class ValkeyBackend implements StoreBackend {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    /** Longer than READ_TIMEOUT, so that a reconnection does not fail a read that is merely slow. */
    private static final Duration RESPONSE_TIMEOUT = READ_TIMEOUT.plusSeconds(1);

    private static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(1);

    /** Reads that the server has not answered, timed out or not. */
    private static final int MAX_PENDING_READS = 1024;

    private static final Duration HEDGE_DELAY = Duration.ofMillis(30);
    /** Bounds the extra load on a store that is slow for every connection. */
    private static final int MAX_PENDING_HEDGES = 8;

    private static final int KEYS_PER_SCAN = 1000;

    private final ValkeyConnector connector;
    private final Connection readConnection;
    private final Connection hedgeConnection;
    private final Semaphore rowHedgePermits = new Semaphore(MAX_PENDING_HEDGES);
    /** Separate from rowHedgePermits, because every fetch that needs a layout waits for the same read. */
    private final Semaphore layoutHedgePermits = new Semaphore(MAX_PENDING_HEDGES);

    private final Semaphore readPermits = new Semaphore(MAX_PENDING_READS);
    private final ValkeyWriter writer;

    /** The first attempt of a read, on readConnection, and the function that repeats it on another connection. */
    private record Attempt<T>(CompletableFuture<T> response, Function<Connection, CompletableFuture<T>> repetition) {}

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
        readConnection = connector.openConnection(timeouts, RESPONSE_TIMEOUT);
        hedgeConnection = connector.openConnection(timeouts, RESPONSE_TIMEOUT);
        writer = new ValkeyWriter(connector, uri.aofDirectory());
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
    public CompletableFuture<byte[] @Nullable []> fetchRows(Scope scope, long[] ids) {
        return submitHedgedRead(rowHedgePermits, () -> {
            ValkeyRead read = ValkeyRead.startRead(readConnection, connector.isCluster(), scope, ids);
            return new Attempt<byte[] @Nullable []>(
                    read.getRows(),
                    connection -> read.repeatUnanswered(connection).getRows());
        });
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        Function<Connection, CompletableFuture<Optional<byte[]>>> read = connection -> connection
                .commands()
                .hget(ValkeyKeys.encodeLayoutsKey(), ValkeyKeys.encodeLayoutField(layoutId))
                .toCompletableFuture()
                .thenApply(Optional::ofNullable);
        return submitHedgedRead(layoutHedgePermits, () -> new Attempt<>(read.apply(readConnection), read));
    }

    /** The first attempt holds its read permit even after a hedge has succeeded, because its commands are still queued. */
    private <T> CompletableFuture<T> submitHedgedRead(Semaphore hedgePermits, Supplier<Attempt<T>> read) {
        CompletableFuture<T> hedgeResponse = new CompletableFuture<>();
        CompletableFuture<T> firstResponse = submitRead(() -> {
            Attempt<T> attempt = read.get();
            var _ = attempt.response()
                    .copy()
                    .orTimeout(HEDGE_DELAY.toMillis(), TimeUnit.MILLISECONDS)
                    .whenComplete((_, _) -> hedgeRead(attempt, hedgePermits, hedgeResponse));
            return attempt.response();
        });
        return firstResponse.applyToEither(hedgeResponse, Function.identity());
    }

    private <T> void hedgeRead(Attempt<T> attempt, Semaphore hedgePermits, CompletableFuture<T> hedgeResponse) {
        if (!attempt.response().isDone() && hedgePermits.tryAcquire()) {
            var _ = StoreFutures.startOperation(() -> attempt.repetition().apply(hedgeConnection))
                    .whenComplete((_, _) -> hedgePermits.release())
                    .thenAccept(hedgeResponse::complete);
        }
    }

    // Lettuce's own queue limit logs a stack trace for each command that it refuses.
    private <T> CompletableFuture<T> submitRead(Supplier<CompletionStage<T>> read) {
        if (!readPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(new TrimfanException(
                    Code.UNAVAILABLE, "the feature store has not answered %d reads", MAX_PENDING_READS));
        }
        return StoreFutures.startOperation(() -> read.get().toCompletableFuture())
                .whenComplete((_, _) -> readPermits.release())
                .copy() // A stage that has timed out skips its own action.
                .orTimeout(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    // SCAN visits keys in hash order, so its first keys are a uniform sample.
    @Override
    public CompletableFuture<long[]> sampleIds(Scope scope, int maxIdCount) {
        return scanIds(scope, maxIdCount, ScanCursor.INITIAL, new LinkedHashSet<>());
    }

    private CompletableFuture<long[]> scanIds(Scope scope, int maxIdCount, ScanCursor cursor, Set<Long> ids) {
        ScanArgs arguments =
                ScanArgs.Builder.matches(ValkeyKeys.getRowPrefix(scope) + "*").limit(KEYS_PER_SCAN);
        return submitRead(() -> readConnection.commands().scan(cursor, arguments))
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
        return writer.applyChanges(changes, layouts);
    }

    @Override
    public void close() {
        writer.close();
        connector.close();
    }
}
