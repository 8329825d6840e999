package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.lettuce.core.KeyValue;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.trimfan.core.catalog.Scope;
import io.trimfan.store.ValkeyConnector.Limits;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis server or cluster. A row is one string, so a fetch from a standalone server is one MGET. Reads
 * have their own connection and never queue behind this process's writes.
 */
final class ValkeyBackend implements StoreBackend {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_PENDING_FETCHES = 1024;

    /** A cluster is sent one command per key. */
    private static final int MAX_PENDING_KEYS_PER_SHARD = 65_536;

    private static final int KEYS_PER_SCAN = 1000;

    private final ValkeyConnector connector;
    private final RedisClusterAsyncCommands<byte[], byte[]> readConnection;
    private final ValkeyWriter writer;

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
        int maxPendingCommands = connector.isCluster() ? MAX_PENDING_KEYS_PER_SHARD : MAX_PENDING_FETCHES;
        readConnection = connector.openConnection(new Limits(maxPendingCommands, READ_TIMEOUT, UNACKNOWLEDGED_TIMEOUT));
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
        byte[][] keys = new byte[ids.length][];
        for (int index = 0; index < ids.length; index++) {
            keys[index] = ValkeyKeys.encodeRowKey(scope, ids[index]);
        }
        return readConnection.mget(keys).toCompletableFuture().thenApply(ValkeyBackend::extractValues);
    }

    private static byte[] @Nullable [] extractValues(List<KeyValue<byte[], byte[]>> entries) {
        byte[] @Nullable [] values = new byte[entries.size()][];
        for (int index = 0; index < values.length; index++) {
            values[index] = entries.get(index).getValueOrElse(null);
        }
        return values;
    }

    @Override
    public CompletableFuture<Optional<byte[]>> fetchLayout(long layoutId) {
        return readConnection
                .hget(ValkeyKeys.encodeLayoutsKey(), ValkeyKeys.encodeLayoutField(layoutId))
                .toCompletableFuture()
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
        return readConnection.scan(cursor, arguments).toCompletableFuture().thenCompose(page -> {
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
