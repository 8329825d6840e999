package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.ValkeyConnector.Connection;
import io.trimfan.store.ValkeyConnector.Timeouts;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis server or cluster. A row is one string, so a fetch is one pipeline of MGETs. Reads have their
 * own connection and never queue behind this process's writes.
 */
final class ValkeyBackend implements StoreBackend {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(1);

    /** Reads that the server has not answered, timed out or not. */
    private static final int MAX_PENDING_READS = 1024;

    /** Valkey prefetches the memory of 16 keys at a time, and of only the first 16 of one command. */
    private static final int KEYS_PER_MGET = 16;

    private static final int KEYS_PER_SCAN = 1000;

    private final ValkeyConnector connector;
    private final Connection readConnection;
    private final Semaphore readPermits = new Semaphore(MAX_PENDING_READS);
    private final ValkeyWriter writer;

    /** Copies the values of an MGET reply into consecutive elements of a shared array. */
    private static final class RowsOutput extends CommandOutput<byte[], byte[], byte[][]> {
        private int nextIndex;

        RowsOutput(byte[][] rows, int firstIndex) {
            super(ByteArrayCodec.INSTANCE, rows);
            nextIndex = firstIndex;
        }

        @Override
        public void set(@Nullable ByteBuffer value) {
            if (value != null) {
                output[nextIndex] = codec.decodeValue(value);
            }
            nextIndex++;
        }
    }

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
        readConnection = connector.openConnection(new Timeouts(Duration.ZERO, UNACKNOWLEDGED_TIMEOUT));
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
        return submitRead(() -> {
            byte[][] rows = new byte[ids.length][];
            // In a cluster, all keys of a command must be in one hash slot.
            int keysPerCommand = connector.isCluster() ? 1 : KEYS_PER_MGET;
            List<AsyncCommand<byte[], byte[], ?>> commands = new ArrayList<>();
            for (int firstIndex = 0; firstIndex < ids.length; firstIndex += keysPerCommand) {
                CommandArgs<byte[], byte[]> keys = new CommandArgs<>(ByteArrayCodec.INSTANCE);
                for (int index = firstIndex; index < Math.min(firstIndex + keysPerCommand, ids.length); index++) {
                    keys.addKey(ValkeyKeys.encodeRowKey(scope, ids[index]));
                }
                commands.add(
                        new AsyncCommand<>(new Command<>(CommandType.MGET, new RowsOutput(rows, firstIndex), keys)));
            }
            if (connector.isCluster()) {
                // Dispatching a collection would block while a shard connects.
                commands.forEach(readConnection.channel()::dispatch);
            } else {
                readConnection.channel().dispatch(commands);
            }
            return CompletableFuture.allOf(commands.toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> rows);
        });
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

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        return submitRead(() -> readConnection
                        .commands()
                        .hget(ValkeyKeys.encodeLayoutsKey(), ValkeyKeys.encodeLayoutField(layoutId)))
                .thenApply(Optional::ofNullable);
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
