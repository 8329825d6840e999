package io.trimfan.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.IntegerListOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for the background fsync of a standalone server's append-only file. Thread-safe.
 *
 * <p>WAITAOF blocks its connection, so it has its own and writes continue meanwhile. It covers the file up to that
 * connection's last write, so a marker is written first.
 */
final class AofSyncer {
    private static final ProtocolKeyword WAITAOF = () -> "WAITAOF".getBytes(US_ASCII);

    private final RedisClusterAsyncCommands<byte[], byte[]> connection;
    private final Duration timeout;

    @GuardedBy("this")
    private CompletableFuture<?> latestSync = completedFuture(null);

    @GuardedBy("this")
    private boolean latestSyncSent = true;

    AofSyncer(RedisClusterAsyncCommands<byte[], byte[]> connection, Duration timeout) {
        this.connection = connection;
        this.timeout = timeout;
    }

    /** Completes when everything that the running server had applied before this call is on disk. */
    synchronized CompletableFuture<?> requestSync() {
        if (latestSyncSent) {
            latestSyncSent = false;
            latestSync = latestSync.handle((_, _) -> true).thenCompose(_ -> sendSync());
        }
        return latestSync;
    }

    private synchronized CompletableFuture<Boolean> sendSync() {
        latestSyncSent = true;
        ByteArrayCodec codec = ByteArrayCodec.INSTANCE;
        var marker = connection.set(ValkeyKeys.encodeSyncMarkerKey(), new byte[0]);
        var arguments = new CommandArgs<>(codec).add(1).add(0).add(timeout.toMillis());
        return connection
                .dispatch(WAITAOF, new IntegerListOutput<>(codec), arguments)
                .thenCombine(marker, (syncedCounts, _) -> {
                    if (syncedCounts.getFirst() != 1) {
                        throw new TrimfanException(
                                Code.UNAVAILABLE, "the feature store did not fsync within %d s", timeout.toSeconds());
                    }
                    return true;
                })
                .toCompletableFuture();
    }
}
