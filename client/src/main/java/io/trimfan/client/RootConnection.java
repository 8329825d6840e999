package io.trimfan.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.ChannelOption;
import io.trimfan.balance.ExcessDelay;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/2 connection to a root. It is ejected when it closes, fails a call or falls silent, and returns when it
 * answers a health check. That check waits in line behind whatever stalled, so it ends with the stall. Thread-safe.
 */
final class RootConnection {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final int FLOW_CONTROL_WINDOW = 16 << 20;
    /** Tells a request that is too large from an overloaded root, which have the same status code. */
    private static final Metadata.Key<String> RETRY_PUSHBACK =
            Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> DELAY =
            Metadata.Key.of(ExcessDelay.HEADER_NAME, Metadata.ASCII_STRING_MARSHALLER);

    private final Root root;
    private final ScheduledExecutorService scheduler;
    private final ManagedChannel channel;
    private final AtomicInteger openCallCount = new AtomicInteger();
    // While this is true, exactly one health check is in progress or scheduled.
    private final AtomicBoolean ejected = new AtomicBoolean(true);
    private final AtomicLong minRoundTripNanos = new AtomicLong(Long.MAX_VALUE);
    private volatile long ejectionNanos = System.nanoTime();
    private volatile boolean unreachable;
    private volatile long lastResponseNanos = System.nanoTime();

    RootConnection(
            Root root,
            ChannelCredentials credentials,
            Consumer<NettyChannelBuilder> customizer,
            ScheduledExecutorService scheduler) {
        this.root = root;
        this.scheduler = scheduler;
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(root.getAddress(), credentials)
                .directExecutor()
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) PROBE_TIMEOUT.toMillis())
                .flowControlWindow(FLOW_CONTROL_WINDOW)
                .maxInboundMessageSize(Integer.MAX_VALUE);
        customizer.accept(builder);
        channel = builder.build();
    }

    /** Call once. */
    void connect() {
        watchState();
        sendProbe();
    }

    Root getRoot() {
        return root;
    }

    boolean isAvailable() {
        return !ejected.get();
    }

    /** Returns whether this connection has been ejected for longer than a health check's round trip explains. */
    boolean isProbeOverdue() {
        long roundTripNanos = minRoundTripNanos.get();
        return ejected.get()
                && (roundTripNanos == Long.MAX_VALUE || System.nanoTime() - ejectionNanos > 2 * roundTripNanos);
    }

    /** Returns whether the last health check failed, as opposed to being unanswered so far. */
    boolean isUnreachable() {
        return unreachable;
    }

    int getOpenCallCount() {
        return openCallCount.get();
    }

    /** The end of a call. {@code response} is null if the root sent none. */
    record Outcome<R>(
            Status status, Metadata headers, @Nullable R response, boolean retryForbidden) {}

    /** Starts a call, and calls {@code listener} once.  */
    <Q, R> ClientCall<Q, R> startCall(
            Call<Q, R> call, Metadata headers, Deadline deadline, Consumer<Outcome<R>> listener) {
        ClientCall<Q, R> attempt = channel.newCall(call.method(), CallOptions.DEFAULT.withDeadline(deadline));
        // gRPC takes ownership of the headers.
        Metadata copy = new Metadata();
        copy.merge(headers);
        addOpenCalls(1);
        long startNanos = System.nanoTime();
        attempt.start(
                new ClientCall.Listener<>() {
                    private Metadata responseHeaders = new Metadata();
                    private @Nullable R response;

                    @Override
                    public void onHeaders(Metadata received) {
                        responseHeaders = received;
                        recordReport(received);
                    }

                    @Override
                    public void onMessage(R message) {
                        response = message;
                    }

                    @Override
                    public void onClose(Status received, Metadata trailers) {
                        // gRPC reports a write that races with the end of its connection as UNKNOWN.
                        Status status =
                                received.getCode() == Status.Code.UNKNOWN && received.getCause() instanceof IOException
                                        ? Status.UNAVAILABLE
                                                .withDescription(received.getDescription())
                                                .withCause(received.getCause())
                                        : received;
                        addOpenCalls(-1);
                        // A refusal has only trailers.
                        if (trailers.containsKey(DELAY)) {
                            recordReport(trailers);
                        }
                        boolean retryForbidden = "-1".equals(trailers.get(RETRY_PUSHBACK));
                        if (status.isOk() || status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
                            lastResponseNanos = System.nanoTime();
                            recordRoundTrip(startNanos);
                            root.recordAdmission(status.isOk() || retryForbidden);
                        } else if (status.getCode() == Status.Code.UNAVAILABLE) {
                            ejectUntilProbed();
                        }
                        listener.accept(new Outcome<>(status, responseHeaders, response, retryForbidden));
                    }
                },
                copy);
        attempt.request(1);
        attempt.sendMessage(call.request());
        attempt.halfClose();
        return attempt;
    }

    /** Ejects this connection unless it has delivered a response or a health check since {@code nanos}. */
    void ejectIfSilentSince(long nanos) {
        if (lastResponseNanos - nanos < 0) {
            ejectUntilProbed();
        }
    }

    /** Sends a health check for the sake of its report. The connection stays available. */
    void requestReport() {
        var _ = checkHealth();
    }

    /** Closes the connection once its calls have ended. */
    void drain() {
        channel.shutdown();
    }

    void close() {
        channel.shutdownNow();
    }

    private void addOpenCalls(int count) {
        openCallCount.addAndGet(count);
        root.addOpenCalls(count);
    }

    /** A root of release 0.2, or a proxy, reports nothing, which counts as no delay. */
    private void recordReport(Metadata headers) {
        Long micros = Longs.tryParse(Strings.nullToEmpty(headers.get(DELAY)));
        root.recordReport(micros == null ? 0 : MICROSECONDS.toNanos(Math.max(0, micros)), System.nanoTime());
    }

    private ListenableFuture<HealthCheckResponse> checkHealth() {
        AtomicReference<Metadata> headers = new AtomicReference<>();
        // The caller's context may be cancelled long before the check ends.
        Context previous = Context.ROOT.attach();
        try {
            return Futures.transform(
                    HealthGrpc.newFutureStub(channel)
                            .withInterceptors(
                                    MetadataUtils.newCaptureMetadataInterceptor(headers, new AtomicReference<>()))
                            .withDeadlineAfter(PROBE_TIMEOUT)
                            .check(HealthCheckRequest.getDefaultInstance()),
                    response -> {
                        recordReport(requireNonNull(headers.get()));
                        return response;
                    },
                    MoreExecutors.directExecutor());
        } finally {
            Context.ROOT.detach(previous);
        }
    }

    private void recordRoundTrip(long startNanos) {
        minRoundTripNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::min);
    }

    private void ejectUntilProbed() {
        if (ejected.compareAndSet(false, true)) {
            ejectionNanos = System.nanoTime();
            sendProbe();
        }
    }

    // A root asks its clients to reconnect now and then. The health check pays for that, and not a request.
    private void watchState() {
        ConnectivityState state = channel.getState(false);
        if (state != ConnectivityState.READY) {
            ejectUntilProbed();
        }
        if (state != ConnectivityState.SHUTDOWN) {
            channel.notifyWhenStateChanged(state, this::watchState);
        }
    }

    private void sendProbe() {
        if (channel.isShutdown()) {
            return;
        }
        long startNanos = System.nanoTime();
        boolean isConnected = channel.getState(false) == ConnectivityState.READY;
        Futures.addCallback(
                checkHealth(),
                new FutureCallback<>() {
                    @Override
                    public void onSuccess(HealthCheckResponse response) {
                        // A probe that had to connect took more than a round trip.
                        if (isConnected) {
                            recordRoundTrip(startNanos);
                        }
                        boolean isServing = response.getStatus() == HealthCheckResponse.ServingStatus.SERVING;
                        finishProbe(isServing ? Status.Code.OK : Status.Code.UNAVAILABLE);
                    }

                    @Override
                    public void onFailure(Throwable failure) {
                        finishProbe(Status.fromThrowable(failure).getCode());
                    }
                },
                MoreExecutors.directExecutor());
    }

    private void finishProbe(Status.Code code) {
        boolean wasRootReachable = root.hasConnection(connection -> !connection.isUnreachable());
        // A proxy in front of the root may not pass health checks on.
        unreachable = code != Status.Code.OK && code != Status.Code.UNIMPLEMENTED;
        if (!unreachable) {
            if (!wasRootReachable) {
                root.recordRestart(System.nanoTime());
            }
            lastResponseNanos = System.nanoTime();
            ejected.set(false);
        } else if (!channel.isShutdown()) {
            var _ = scheduler.schedule(() -> repeatProbe(code), PROBE_INTERVAL.toNanos(), NANOSECONDS);
        }
    }

    private void repeatProbe(Status.Code lastCode) {
        if (lastCode == Status.Code.DEADLINE_EXCEEDED) {
            // After a partition or a power loss, a new connection works long before TCP retransmits on the old one.
            channel.enterIdle();
        } else {
            // gRPC's own backoff grows to 2 minutes, for which a restarted root would stay unused.
            channel.resetConnectBackoff();
        }
        sendProbe();
    }
}
