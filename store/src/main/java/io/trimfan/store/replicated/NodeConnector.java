package io.trimfan.store.replicated;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreFrameDecoder;
import io.trimfan.store.wire.StoreMessage;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.netty.EventLoopScheduler;
import io.trimfan.transport.netty.EventLoops;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens authenticated connections to store nodes, all on one event loop, which it owns. Thread-safe. */
final class NodeConnector implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    /** A page of a scan has up to 1 MiB of other entities before its largest. */
    private static final int MAX_REPLY_BYTES = StoredEntity.MAX_TRANSFER_BYTES + (2 << 20);

    private static final WriteBufferWaterMark SEND_QUEUE_LIMITS = new WriteBufferWaterMark(16 << 20, 32 << 20);

    private final Request.Hello hello;
    private final @Nullable SslContext sslContext;
    private final EventLoops eventLoops;
    private final EventLoopScheduler scheduler;
    private final Set<Runnable> cancellations = ConcurrentHashMap.newKeySet();

    NodeConnector(Credentials credentials) {
        hello = new Request.Hello(
                StoreMessage.PROTOCOL_VERSION,
                credentials.getToken(Role.NODE),
                Strings.nullToEmpty(credentials.findToken(Role.WRITE)));
        TlsFiles tls = credentials.getTls();
        sslContext = tls == null ? null : tls.createClientContext();
        eventLoops = new EventLoops("store-client", 1);
        scheduler = eventLoops.getSchedulers().getFirst();
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    /** Starts {@code operation} on the event loop. The result fails if this connector closes first. */
    <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<T> result = start.thenCompose(_ -> operation.get());
        Runnable cancellation = () ->
                result.completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "the feature store is closed"));
        cancellations.add(cancellation);
        try {
            scheduler.execute(() -> start.complete(true));
        } catch (RejectedExecutionException _) {
            cancellation.run();
        }
        return result.whenComplete((_, _) -> cancellations.remove(cancellation));
    }

    /** Completes on any thread, after the handshake. */
    CompletableFuture<NodeConnection> connect(HostAndPort address) {
        return negotiateVersion(address, StoreMessage.PROTOCOL_VERSION);
    }

    /** Like {@link #connect}, but never completes with a failure that the closing of this connector has caused. */
    CompletableFuture<NodeConnection> connectUnlessClosing(HostAndPort address) {
        return connect(address)
                .exceptionallyCompose(failure -> scheduler.eventLoop().isShuttingDown()
                        ? new CompletableFuture<>()
                        : CompletableFuture.failedFuture(failure));
    }

    /** A node refuses a later protocol version than its own with {@code FAILED_PRECONDITION}, and closes the connection. */
    private CompletableFuture<NodeConnection> negotiateVersion(HostAndPort address, int version) {
        return connect(address, new Request.Hello(version, hello.nodeToken(), hello.writeToken()))
                .exceptionallyCompose(failure -> version > StoreMessage.PREVIOUS_PROTOCOL_VERSION
                                && StoreFutures.translateFailure(failure).getCode() == Code.FAILED_PRECONDITION
                        ? negotiateVersion(address, version - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<NodeConnection> connect(HostAndPort address, Request.Hello greeting) {
        // Name resolution blocks, so it stays off the event loop.
        return CompletableFuture.supplyAsync(() -> openChannel(address), Thread::startVirtualThread)
                .thenCompose(connection -> submitOperation(() -> connection.startSession(greeting)));
    }

    private NodeConnection openChannel(HostAndPort address) {
        InetSocketAddress peer = new InetSocketAddress(address.getHost(), address.getPort());
        if (peer.isUnresolved()) {
            throw new TrimfanException(Code.UNAVAILABLE, "feature store node %s: the host does not resolve", address);
        }
        Channel channel = EventLoops.createSocketChannel();
        channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS).setWriteBufferWaterMark(SEND_QUEUE_LIMITS);
        // Otherwise the kernel retransmits a batch after this process has died, when its clients have continued
        // elsewhere.
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), address.getHost(), address.getPort()));
        }
        NodeConnection connection = new NodeConnection(address, channel, scheduler::getNanoTime);
        StoreFrameDecoder.install(channel, () -> MAX_REPLY_BYTES, connection);
        var _ = scheduler.eventLoop().register(channel).syncUninterruptibly();
        Throwable failure = channel.connect(peer).awaitUninterruptibly().cause();
        if (failure != null) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    failure,
                    "feature store node %s: %s",
                    address,
                    StoreFutures.describeCause(failure));
        }
        return connection;
    }

    @Override
    public void close() {
        eventLoops.close();
        cancellations.forEach(Runnable::run);
    }
}
