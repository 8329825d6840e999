package io.trimfan.store.valkey;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.net.HostAndPort;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.MaintNotificationsConfig;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.SslOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.SecretFiles;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StorePassword;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.transport.netty.JdkResolverGroup;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections with the credentials of one store, and owns their threads. Thread-safe. */
final class ValkeyConnector implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(15);
    private static final int THREAD_COUNT = 2;
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** When a connection closes by itself. */
    enum Timeouts {
        READ(Duration.ofSeconds(1)),
        /** The caller times its own commands, which may block. */
        WRITE(Duration.ofSeconds(30));

        /** The limit on a missing TCP acknowledgement. TCP's own backoff can double the length of a network outage. */
        private final Duration unacknowledgedTimeout;

        Timeouts(Duration unacknowledgedTimeout) {
            this.unacknowledgedTimeout = unacknowledgedTimeout;
        }
    }

    private final StoreUri.Valkey uri;
    private final String password;
    private final SslOptions sslOptions;
    private final ClientResources resources;
    private final Map<Timeouts, RedisClient> clients = new EnumMap<>(Timeouts.class);

    ValkeyConnector(StoreUri.Valkey uri) {
        this.uri = uri;
        password = StorePassword.readPassword(uri.passwordFile());
        if (uri.username() != null && password.isEmpty()) {
            throw invalidArgument(
                    "the feature store URI names a user, which requires ?password_file=FILE or %s",
                    StorePassword.VARIABLE);
        }
        sslOptions = createSslOptions(uri.tls());
        resources = ClientResources.builder()
                .addressResolverGroup(new JdkResolverGroup())
                .ioThreadPoolSize(THREAD_COUNT)
                .computationThreadPoolSize(THREAD_COUNT)
                .build();
    }

    private RedisURI createServerUri(HostAndPort address) {
        RedisURI.Builder builder = RedisURI.Builder.redis(address.getHost(), address.getPort())
                .withDatabase(uri.database())
                .withSsl(uri.tls() != null)
                .withTimeout(HANDSHAKE_TIMEOUT);
        if (!password.isEmpty()) {
            builder.withAuthentication(uri.username() == null ? "default" : uri.username(), password);
        }
        return builder.build();
    }

    CompletableFuture<ValkeyConnection> openConnection(HostAndPort address, Timeouts timeouts) {
        return connectServer(getClient(timeouts), address, createServerUri(address), 1)
                .exceptionally(failure -> {
                    String cause = StoreFutures.describeCause(failure);
                    throw new TrimfanException(
                            Code.UNAVAILABLE,
                            failure,
                            "cannot connect to the feature store at %s (%s)%s",
                            address,
                            cause,
                            cause.startsWith("NOPERM")
                                    ? "; its user needs '~trimfan:* +@all -@dangerous +info +config|get'"
                                    : "");
                });
    }

    /** Blocks, and returns a connection to the first address of the URI that answers. */
    ValkeyConnection connectSeed() {
        CompletableFuture<ValkeyConnection> seed = failedFuture(new IllegalStateException("no address"));
        for (HostAndPort address : uri.addresses()) {
            seed = seed.exceptionallyCompose(_ -> openConnection(address, Timeouts.READ));
        }
        return awaitResult(seed);
    }

    /** The caller closes the client before this connector. */
    RedisClusterClient createClusterClient() {
        RedisClusterClient client = RedisClusterClient.create(
                resources, uri.addresses().stream().map(this::createServerUri).toList());
        client.setOptions(ClusterClientOptions.builder().sslOptions(sslOptions).build());
        return client;
    }

    /** A server or a proxy that closes its connections also closes those that are in their handshake. */
    private static CompletableFuture<ValkeyConnection> connectServer(
            RedisClient client, HostAndPort address, RedisURI serverUri, int attemptCount) {
        return client.connectAsync(ByteArrayCodec.INSTANCE, serverUri)
                .toCompletableFuture()
                .thenCompose(channel -> identifyServer(address, channel))
                .exceptionallyCompose(
                        failure -> attemptCount < MAX_ATTEMPT_COUNT && ValkeyConnection.isConnectionLoss(failure)
                                ? connectServer(client, address, serverUri, attemptCount + 1)
                                : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<ValkeyConnection> identifyServer(
            HostAndPort address, StatefulRedisConnection<byte[], byte[]> channel) {
        return channel.async()
                .info()
                .thenApply(reply -> new ValkeyConnection(address, channel, ServerInfo.parse(reply)))
                .toCompletableFuture()
                .orTimeout(HANDSHAKE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        var _ = channel.closeAsync();
                    }
                });
    }

    private synchronized RedisClient getClient(Timeouts timeouts) {
        return clients.computeIfAbsent(timeouts, this::createClient);
    }

    private RedisClient createClient(Timeouts timeouts) {
        RedisClient client = RedisClient.create(resources
                .mutate()
                .nettyCustomizer(new NettyCustomizer() {
                    @Override
                    public void afterChannelInitialized(Channel channel) {
                        // Sends all commands that are queued in one system call.
                        channel.pipeline()
                                .addFirst(new FlushConsolidationHandler(
                                        FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
                        if (timeouts == Timeouts.READ) {
                            channel.pipeline().addFirst(new ResponseTimeoutHandler());
                        }
                    }
                })
                .build());
        client.setOptions(ClientOptions.builder()
                .autoReconnect(false)
                .maintNotificationsConfig(MaintNotificationsConfig.disabled())
                .timeoutOptions(TimeoutOptions.builder().timeoutCommands(false).build())
                .socketOptions(SocketOptions.builder()
                        .connectTimeout(CONNECT_TIMEOUT)
                        .tcpUserTimeout(SocketOptions.TcpUserTimeoutOptions.builder()
                                .enable()
                                .tcpUserTimeout(timeouts.unacknowledgedTimeout)
                                .build())
                        .build())
                .sslOptions(sslOptions)
                .build());
        return client;
    }

    private static SslOptions createSslOptions(StoreUri.@Nullable Tls tls) {
        SslOptions.Builder builder = SslOptions.builder();
        if (tls != null && tls.caFile() != null) {
            builder.trustManager(checkReadable(tls.caFile()));
        }
        if (tls != null && tls.certificateFile() != null && tls.keyFile() != null) {
            builder.keyManager(checkReadable(tls.certificateFile()), checkReadable(tls.keyFile()), null);
            SecretFiles.checkPermissions(tls.keyFile());
        }
        return builder.build();
    }

    private static File checkReadable(Path file) {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw invalidArgument("cannot read the feature store's TLS file %s", file);
        }
        return file.toFile();
    }

    @Override
    public void close() {
        List<RedisClient> createdClients;
        synchronized (this) {
            createdClients = List.copyOf(clients.values());
        }
        createdClients.forEach(RedisClient::close);
        resources
                .shutdown(0, CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .awaitUninterruptibly(HANDSHAKE_TIMEOUT.toMillis());
        // They share the threads that have just stopped, but Lettuce logs a warning unless each is shut down.
        for (RedisClient client : createdClients) {
            var _ = client.getResources().shutdown();
        }
    }
}
