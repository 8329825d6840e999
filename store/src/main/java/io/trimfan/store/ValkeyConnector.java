package io.trimfan.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.SslOptions;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.Delay;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens and owns self-reconnecting connections to one server or cluster. */
final class ValkeyConnector implements AutoCloseable {
    static final Duration MIN_TOPOLOGY_REFRESH_INTERVAL = Duration.ofSeconds(1);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
    private static final Duration TOPOLOGY_REFRESH_PERIOD = Duration.ofSeconds(30);

    private static final int THREAD_COUNT = 2;

    /**
     * The timeouts of one connection.
     *
     * @param commandTimeout zero for none
     * @param unacknowledgedTimeout how long sent bytes may lack a TCP acknowledgement before the connection is
     *     replaced. Without it, TCP's exponential backoff can double the length of a network outage.
     */
    record Timeouts(Duration commandTimeout, Duration unacknowledgedTimeout) {}

    /** {@code shards} is null for a standalone server. */
    record Connection(
            StatefulConnection<byte[], byte[]> channel,
            RedisClusterAsyncCommands<byte[], byte[]> commands,
            @Nullable ValkeyShards shards) {}

    private final List<RedisURI> seedUris;
    private final SslOptions sslOptions;
    private final ClientResources resources;
    private final List<ClientResources> derivedResources = new ArrayList<>();
    private final List<AbstractRedisClient> clients = new ArrayList<>();
    private final List<StatefulConnection<?, ?>> clusterConnections = new ArrayList<>();
    private final boolean cluster;

    /** Throws unless one of the addresses of {@code uri} answers. */
    ValkeyConnector(StoreUri.Valkey uri) {
        seedUris = createSeedUris(uri);
        sslOptions = createSslOptions(uri.tls());
        resources = ClientResources.builder()
                .ioThreadPoolSize(THREAD_COUNT)
                .computationThreadPoolSize(THREAD_COUNT)
                .reconnectDelay(Delay.constant(RECONNECT_DELAY))
                .nettyCustomizer(new NettyCustomizer() {
                    // A cluster needs one command per key. This sends all that are queued in one system call.
                    @Override
                    public void afterChannelInitialized(Channel channel) {
                        channel.pipeline()
                                .addFirst(new FlushConsolidationHandler(
                                        FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
                    }
                })
                .build();
        try {
            cluster = queryClusterMode();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    boolean isCluster() {
        return cluster;
    }

    Connection openConnection(Timeouts timeouts) {
        return connectClient(resources, timeouts);
    }

    /** Opens a connection that also reconnects when pending commands get no response for {@code responseTimeout}. */
    Connection openConnection(Timeouts timeouts, Duration responseTimeout) {
        ClientResources clientResources = resources
                .mutate()
                .nettyCustomizer(new NettyCustomizer() {
                    @Override
                    public void afterChannelInitialized(Channel channel) {
                        resources.nettyCustomizer().afterChannelInitialized(channel);
                        channel.pipeline().addFirst(new ResponseTimeoutHandler(responseTimeout));
                    }
                })
                .build();
        derivedResources.add(clientResources);
        return connectClient(clientResources, timeouts);
    }

    private Connection connectClient(ClientResources clientResources, Timeouts timeouts) {
        if (!cluster) {
            RedisClient client = RedisClient.create(clientResources, seedUris.getFirst());
            clients.add(client);
            client.setOptions(createClientOptions(timeouts));

            var connection = client.connect(ByteArrayCodec.INSTANCE);
            return new Connection(connection, connection.async(), null);
        }
        RedisClusterClient client = new SamplingClusterClient(clientResources, seedUris);
        clients.add(client);
        ClusterClientOptions.Builder options = ClusterClientOptions.builder()
                .topologyRefreshOptions(ClusterTopologyRefreshOptions.builder()
                        .enablePeriodicRefresh(TOPOLOGY_REFRESH_PERIOD)
                        .adaptiveRefreshTriggersTimeout(MIN_TOPOLOGY_REFRESH_INTERVAL)
                        .build());
        configureClient(options, timeouts);
        client.setOptions(options.build());

        StatefulRedisClusterConnection<byte[], byte[]> connection = client.connect(ByteArrayCodec.INSTANCE);
        clusterConnections.add(connection);
        ValkeyShards shards = new ValkeyShards(client, connection);
        shards.connectAllNodes();
        return new Connection(connection, connection.async(), shards);
    }

    /** Runs {@code task} every {@code interval} until this connector closes. */
    void scheduleTask(Duration interval, Runnable task) {
        var _ = resources
                .eventExecutorGroup()
                .scheduleWithFixedDelay(task, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    private ClientOptions createClientOptions(Timeouts timeouts) {
        ClientOptions.Builder options = ClientOptions.builder();
        configureClient(options, timeouts);
        return options.build();
    }

    private void configureClient(ClientOptions.Builder options, Timeouts timeouts) {
        options.disconnectedBehavior(ClientOptions.DisconnectedBehavior.REJECT_COMMANDS)
                // A replayed write could merge with other groups than before, under the same revision.
                .replayFilter(_ -> true)
                .timeoutOptions(TimeoutOptions.enabled(timeouts.commandTimeout()))
                .socketOptions(SocketOptions.builder()
                        .connectTimeout(CONNECT_TIMEOUT)
                        .tcpUserTimeout(SocketOptions.TcpUserTimeoutOptions.builder()
                                .enable()
                                .tcpUserTimeout(timeouts.unacknowledgedTimeout())
                                .build())
                        .build())
                .sslOptions(sslOptions);
    }

    private boolean queryClusterMode() {
        List<String> failures = new ArrayList<>();
        for (RedisURI seedUri : seedUris) {
            try (RedisClient client = RedisClient.create(resources, seedUri)) {
                client.setOptions(createClientOptions(new Timeouts(HANDSHAKE_TIMEOUT, HANDSHAKE_TIMEOUT)));
                return client.connect().sync().info("cluster").contains("cluster_enabled:1");
            } catch (RedisException e) {
                failures.add(
                        "%s:%d (%s)".formatted(seedUri.getHost(), seedUri.getPort(), StoreFutures.describeCause(e)));
            }
        }
        throw new TrimfanException(
                Code.UNAVAILABLE, "cannot connect to the feature store at %s", String.join(", ", failures));
    }

    private static List<RedisURI> createSeedUris(StoreUri.Valkey uri) {
        String password = readPassword(uri.passwordFile());
        String username = uri.username();
        if (username != null && password.isEmpty()) {
            throw invalidArgument(
                    "the feature store URI names a user, which requires ?password_file=FILE or %s",
                    StoreUri.Valkey.PASSWORD_VARIABLE);
        }
        return uri.addresses().stream()
                .map(address -> {
                    RedisURI.Builder builder = RedisURI.Builder.redis(address.getHost(), address.getPort())
                            .withDatabase(uri.database())
                            .withSsl(uri.tls() != null)
                            .withTimeout(HANDSHAKE_TIMEOUT);
                    if (!password.isEmpty()) {
                        builder.withAuthentication(username == null ? "default" : username, password);
                    }
                    return builder.build();
                })
                .toList();
    }

    private static String readPassword(@Nullable Path passwordFile) {
        if (passwordFile == null) {
            return Strings.nullToEmpty(System.getenv(StoreUri.Valkey.PASSWORD_VARIABLE));
        }
        try {
            return CharMatcher.anyOf("\r\n").trimTrailingFrom(Files.readString(passwordFile));
        } catch (IOException e) {
            throw invalidArgument("cannot read password_file=%s: %s", passwordFile, e);
        }
    }

    private static SslOptions createSslOptions(StoreUri.@Nullable Tls tls) {
        SslOptions.Builder builder = SslOptions.builder();
        if (tls != null && tls.caFile() != null) {
            builder.trustManager(checkReadable(tls.caFile()));
        }
        if (tls != null && tls.certificateFile() != null && tls.keyFile() != null) {
            builder.keyManager(checkReadable(tls.certificateFile()), checkReadable(tls.keyFile()), null);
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
        // A client alone would close each node connection twice, and log a warning.
        clusterConnections.forEach(StatefulConnection::close);
        clients.forEach(AbstractRedisClient::close);
        resources
                .shutdown(0, CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .awaitUninterruptibly(HANDSHAKE_TIMEOUT.toMillis());
        // They share the threads that have just stopped, but Lettuce logs a warning unless each is shut down.
        for (ClientResources derived : derivedResources) {
            var _ = derived.shutdown();
        }
    }
}
