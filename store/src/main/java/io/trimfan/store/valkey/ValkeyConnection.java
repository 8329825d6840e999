package io.trimfan.store.valkey;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.lettuce.core.RedisChannelHandler;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.RedisException;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One TCP connection. It never reconnects and follows no redirection, so all its replies come from one run of one
 * server, and a {@code WAIT} covers every command before it. Thread-safe.
 */
final class ValkeyConnection implements AutoCloseable {
    private final HostAndPort address;
    private final StatefulRedisConnection<byte[], byte[]> channel;
    private final ServerInfo initialInfo;
    private final AtomicBoolean closed = new AtomicBoolean();

    ValkeyConnection(HostAndPort address, StatefulRedisConnection<byte[], byte[]> channel, ServerInfo initialInfo) {
        this.address = address;
        this.channel = channel;
        this.initialInfo = initialInfo;
    }

    HostAndPort getAddress() {
        return address;
    }

    StatefulRedisConnection<byte[], byte[]> getChannel() {
        return channel;
    }

    RedisAsyncCommands<byte[], byte[]> getCommands() {
        return channel.async();
    }

    ServerInfo getInitialInfo() {
        return initialInfo;
    }

    String getRunId() {
        return initialInfo.getRunId();
    }

    CompletableFuture<ServerInfo> fetchInfo() {
        return getCommands()
                .dispatch(
                        CommandType.INFO,
                        new StatusOutput<>(ByteArrayCodec.INSTANCE),
                        new CommandArgs<>(ByteArrayCodec.INSTANCE)
                                .add("default")
                                .add("commandstats"))
                .thenApply(ServerInfo::parse)
                .toCompletableFuture();
    }

    CompletableFuture<ServerInfo> fetchReplicationInfo() {
        return getCommands()
                .info(ServerInfo.REPLICATION_SECTION)
                .thenApply(ServerInfo::parse)
                .toCompletableFuture();
    }

    /** Whether an operation failed because its connection had closed, which {@link #isOpen} may not show yet. */
    static boolean isConnectionLoss(Throwable failure) {
        return switch (Throwables.getRootCause(failure)) {
            case ConnectException _,
                    UnknownHostException _,
                    RedisCommandExecutionException _,
                    RedisCommandTimeoutException _ -> false;
            case IOException _, RedisException _ -> true;
            default -> false;
        };
    }

    /** Closes this connection before the result fails, if {@code reply} shows that it is lost. */
    <T> CompletableFuture<T> closeOnLoss(CompletableFuture<T> reply) {
        return reply.whenComplete((_, failure) -> {
            if (failure != null && isConnectionLoss(failure)) {
                close();
            }
        });
    }

    boolean isOpen() {
        return !closed.get() && channel.isOpen();
    }

    /** Fails the pending commands. Does not block. */
    @Override
    public void close() {
        // Lettuce logs a warning for a second call.
        if (!closed.getAndSet(true) && !((RedisChannelHandler<?, ?>) channel).isClosed()) {
            var _ = channel.closeAsync();
        }
    }
}
