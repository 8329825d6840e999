package io.trimfan.root.api.http;

import com.google.common.net.HostAndPort;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.GracefulShutdown;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceConfig;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.TlsFiles;
import io.trimfan.root.admission.MemoryBudget;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.api.call.DelayReporter;
import io.trimfan.root.api.call.SendDelay;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The listening socket of the client API: its threads, HTTP settings, TLS, and the drain of its connections. */
public final class ClientPort implements AutoCloseable {
    private static final int MAX_EVENT_LOOPS = 8;
    private static final int BLOCKING_THREADS = 4;
    // Applies to health and reflection, which need no token. UnaryEndpoint has its own limit.
    private static final int MAX_UNAUTHENTICATED_BODY_BYTES = 64 << 10;
    // gRPC clients reset each call that expires. Armeria's default, 400 a minute, would disconnect them under overload.
    private static final int MAX_RESETS_PER_SECOND = 20_000;
    // Flow control delays bodies but not headers, which start the deadline. With Armeria's default, 1 MiB, the bodies
    // of a burst queue in the client, where admission cannot see them. BodyReader limits the memory.
    // See journal/admission.md.
    private static final int CONNECTION_WINDOW_BYTES = 16 << 20;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration DRAIN_QUIET_PERIOD = Duration.ofMillis(200);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LAST_RESPONSE_TIMEOUT = Duration.ofSeconds(1);
    // Armeria must not abort a call whose write can still apply, so drainCalls ends the connections long before this.
    private static final Duration ABORT_TIMEOUT = Duration.ofMinutes(10);

    private final ChannelGroup listeners = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final MemoryBudget responseBudget = RootMemory.createResponseBudget();
    private final EventLoopGroup eventLoops;
    private final Server server;
    private final StreamCalls streamCalls = new StreamCalls();
    private final DelayReporter delayReporter = new DelayReporter();
    private volatile boolean draining;

    /** The calls that bypass Armeria, which would abort them when it stops. So the last of them stops it. */
    private final class StreamCalls implements StreamDispatcher.Port {
        private final Map<AsciiString, UnaryEndpoint> endpointByPath = new ConcurrentHashMap<>();
        private final AtomicInteger callCount = new AtomicInteger();

        void addEndpoint(ServiceConfig config) {
            UnaryEndpoint endpoint = config.service().as(UnaryEndpoint.class);
            String path = endpoint == null ? null : endpoint.findStreamPath();
            if (endpoint != null && path != null) {
                endpointByPath.put(AsciiString.of(path), endpoint);
            }
        }

        @Override
        public @Nullable UnaryEndpoint findEndpoint(CharSequence path) {
            return endpointByPath.get(AsciiString.of(path));
        }

        @Override
        public boolean tryStartCall(Channel channel) {
            // Counted first, so that a drain which begins meanwhile waits for the call.
            callCount.incrementAndGet();
            if (mustEndConnection(channel)) {
                finishCall();
                return false;
            }
            return true;
        }

        @Override
        public void finishCall() {
            callCount.decrementAndGet();
            stopServerIfDrained();
        }

        void stopServerIfDrained() {
            if (draining && callCount.get() == 0) {
                var _ = server.stop();
            }
        }

        @Override
        public Executor getBlockingExecutor() {
            return server.config().blockingTaskExecutor();
        }
    }

    /** Starts listening on {@code address}. {@code routeBinder} adds the routes, and may schedule on the event loops. */
    public ClientPort(
            HostAndPort address, @Nullable TlsFiles tls, BiConsumer<ServerBuilder, EventLoopGroup> routeBinder) {
        this(address, tls, ConnectionAge.DEFAULT_MAX, routeBinder);
    }

    public ClientPort(
            HostAndPort address,
            @Nullable TlsFiles tls,
            Duration maxConnectionAge,
            BiConsumer<ServerBuilder, EventLoopGroup> routeBinder) {
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_EVENT_LOOPS);
        eventLoops = EventLoopGroups.newEventLoopGroup(threadCount, "api", /* useDaemonThreads= */ true);
        ServerBuilder builder = createBuilder(maxConnectionAge);
        InetSocketAddress socketAddress = new InetSocketAddress(address.getHost(), address.getPort());
        try {
            if (tls == null) {
                builder.http(socketAddress)
                        .childChannelPipelineCustomizer(pipeline -> pipeline.addFirst(new UpgradeFilter()));
            } else {
                tls.checkPrivateKeyPermissions();
                builder.https(socketAddress)
                        .tls(TlsKeyPair.of(
                                tls.privateKey().toFile(), tls.certificate().toFile()));
            }
            routeBinder.accept(builder, eventLoops);
            server = builder.build();
            server.serviceConfigs().forEach(streamCalls::addEndpoint);
            server.start().join();
            delayReporter.startSampling(eventLoops);
        } catch (RuntimeException e) {
            var _ = eventLoops.shutdownGracefully();
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    e,
                    "cannot listen on %s: %s",
                    address,
                    Exceptions.peel(e).getMessage());
        }
    }

    private ServerBuilder createBuilder(Duration maxConnectionAge) {
        return Server.builder()
                .workerGroup(eventLoops, /* shutdownOnStop= */ true)
                .blockingTaskExecutor(BLOCKING_THREADS)
                .meterRegistry(new CompositeMeterRegistry()) // Without children, it discards Armeria's own meters.
                // It would warn of each call that a client cancels. ApiError logs real failures.
                .unloggedExceptionsReportInterval(Duration.ZERO)
                .disableServerHeader()
                .disableDateHeader()
                .maxNumConnections(ApiLimits.MAX_CONNECTIONS)
                .maxRequestLength(MAX_UNAUTHENTICATED_BODY_BYTES)
                .idleTimeout(IDLE_TIMEOUT, /* keepAliveOnPing= */ true)
                .http2InitialConnectionWindowSize(CONNECTION_WINDOW_BYTES)
                .http2MaxStreamsPerConnection(ApiLimits.MAX_STREAMS_PER_CONNECTION)
                .http2MaxResetFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
                .gracefulShutdown(GracefulShutdown.builder()
                        .quietPeriod(DRAIN_QUIET_PERIOD)
                        .timeout(ABORT_TIMEOUT)
                        .build())
                .errorHandler(new HttpErrorRenderer())
                .childChannelPipelineCustomizer(pipeline -> {
                    connections.add(pipeline.channel());
                    ConnectionAge.registerConnection(pipeline.channel(), maxConnectionAge);
                    listeners.add(pipeline.channel().parent());
                    SendDelay.registerConnection(pipeline);
                    delayReporter.registerConnection(pipeline.channel());
                    StreamDispatcher.registerConnection(pipeline, streamCalls);
                    UnsentResponses.registerConnection(pipeline.channel(), responseBudget);
                })
                .decorator((delegate, context, request) -> {
                    Exchange exchange = new ArmeriaExchange(context);
                    UnsentResponses.reserveCall(exchange);
                    exchange.addResponseHeader(DelayReporter.DELAY_HEADER, delayReporter.formatDelayHeader());
                    if (mustEndConnection(exchange.getChannel())) {
                        // Once the server is stopping, the end of this duration aborts the calls in progress.
                        var _ = context.initiateConnectionShutdown(ABORT_TIMEOUT);
                    }
                    return delegate.serve(context, request);
                });
    }

    private boolean mustEndConnection(Channel channel) {
        return draining || ConnectionAge.isExpired(channel);
    }

    public int getPort() {
        return server.activeLocalPort();
    }

    /**
     * Refuses new connections, tells each active client to move (GOAWAY or {@code Connection: close}) while still
     * serving its requests, and returns when the connections are closed. The threads end shortly afterwards.
     *
     * @param workStopper ends the work of the calls that outlast the drain, before they are aborted
     */
    public void drainCalls(Runnable workStopper) {
        // Armeria alone accepts connections until traffic stops, and aborts the calls in progress if it never does.
        listeners.close().awaitUninterruptibly();
        draining = true;
        streamCalls.stopServerIfDrained();
        boolean isDrained = connections.newCloseFuture().awaitUninterruptibly(DRAIN_TIMEOUT.toMillis());
        var _ = server.stop();
        if (!isDrained) {
            workStopper.run();
            connections.newCloseFuture().awaitUninterruptibly(LAST_RESPONSE_TIMEOUT.toMillis());
            var _ = connections.close();
        }
    }

    @Override
    public void close() {
        drainCalls(() -> {});
    }
}
