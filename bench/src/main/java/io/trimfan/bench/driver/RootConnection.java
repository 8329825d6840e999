package io.trimfan.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;

/** One HTTP/2 connection to a root. A call is built, sent and digested on its event loop, with no hand-off. */
final class RootConnection implements AutoCloseable {
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    private static final int FLOW_CONTROL_WINDOW = 16 << 20;
    private static final int RECONNECT_INTERVAL_MILLIS = 100;

    private final EventLoop eventLoop;
    private final Credentials credentials;
    private final ManagedChannel channel;
    private final Future<?> reconnectTimer;
    private final MethodDescriptor<byte[], ResponseDigest> method = ScoringGrpc.getScoreMethod().toBuilder(
                    new BytesMarshaller(), new DigestMarshaller())
            .build();

    RootConnection(HostAndPort root, Credentials credentials, EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        this.credentials = credentials;
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(root.getHost(), root.getPort())
                .eventLoopGroup(eventLoop)
                .channelType(EpollSocketChannel.class)
                .directExecutor()
                .disableRetry()
                .proxyDetector(_ -> null)
                .flowControlWindow(FLOW_CONTROL_WINDOW)
                .maxInboundMessageSize(Integer.MAX_VALUE);
        TlsFiles tls = credentials.getTls();
        channel = (tls == null ? builder.usePlaintext() : builder.sslContext(createSslContext(tls))).build();
        reconnectTimer = eventLoop.scheduleWithFixedDelay(this::reconnect, 0, RECONNECT_INTERVAL_MILLIS, MILLISECONDS);
    }

    private static SslContext createSslContext(TlsFiles tls) {
        try {
            return GrpcSslContexts.forClient()
                    .trustManager(tls.caCertificate().toFile())
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    // gRPC's own backoff starts at 1 s and grows, which would count against a restarted root.
    private void reconnect() {
        if (channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
            channel.resetConnectBackoff();
        }
    }

    boolean isConnected() {
        return channel.getState(true) == ConnectivityState.READY;
    }

    Executor getEventLoop() {
        return eventLoop;
    }

    /** Calls {@code listener} exactly once. */
    void sendRequest(byte[] request, Duration timeout, BiConsumer<Status.Code, ResponseDigest> listener) {
        Metadata headers = new Metadata();
        if (credentials.isEnabled()) {
            headers.put(AUTHORIZATION, "Bearer " + credentials.getToken(Role.SCORE));
        }
        ClientCall<byte[], ResponseDigest> call =
                channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeout));
        call.start(
                new ClientCall.Listener<>() {
                    private ResponseDigest digest = ResponseDigest.EMPTY;

                    @Override
                    public void onMessage(ResponseDigest message) {
                        digest = message;
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        listener.accept(status.getCode(), digest);
                    }
                },
                headers);
        call.request(1);
        call.sendMessage(request);
        call.halfClose();
    }

    @Override
    public void close() {
        reconnectTimer.cancel(false);
        channel.shutdownNow();
    }
}
