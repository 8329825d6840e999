package io.trimfan.client;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** A gRPC server on loopback whose behavior a test sets. Its responses carry its name as their request ID. */
final class FakeRoot implements AutoCloseable {
    static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private static final Metadata.Key<String> DELAY =
            Metadata.Key.of("trimfan-delay-us", Metadata.ASCII_STRING_MARSHALLER);

    final AtomicInteger requestCount = new AtomicInteger();
    final AtomicInteger cancelledCount = new AtomicInteger();
    /** Connections on which no call is answered, not even a health check. */
    final Set<SocketAddress> stalledConnections = ConcurrentHashMap.newKeySet();

    volatile boolean paused;
    volatile boolean stallsNextRequest;
    volatile Duration responseDelay = Duration.ZERO;
    volatile boolean degraded;
    /** The value of every response's delay header, or null for a root that does not report. */
    volatile String delayReport;

    volatile int scoreCount;
    volatile int unrankedCount;
    volatile Status status = Status.OK;
    final Metadata trailers = new Metadata();
    volatile Metadata lastHeaders = new Metadata();

    private final String name;
    private final Queue<Runnable> heldProbes = new ConcurrentLinkedQueue<>();
    private final Context.Key<SocketAddress> connectionKey = Context.key("connection");
    private final InetSocketAddress address;
    private Server server;

    FakeRoot(String name) {
        this.name = name;
        server = startServer(0);
        address = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort());
    }

    InetSocketAddress getAddress() {
        return address;
    }

    void resume() {
        paused = false;
        heldProbes.forEach(Runnable::run);
    }

    void restart() {
        server = startServer(address.getPort());
    }

    private boolean isSilent() {
        return paused || stalledConnections.contains(connectionKey.get());
    }

    private Server startServer(int port) {
        try {
            return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                    .intercept(new ServerInterceptor() {
                        @Override
                        public <Q, R> ServerCall.Listener<Q> interceptCall(
                                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                            if (call.getMethodDescriptor().getServiceName().equals(ScoringGrpc.SERVICE_NAME)) {
                                lastHeaders = headers;
                            }
                            SocketAddress peer = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
                            return Contexts.interceptCall(
                                    Context.current().withValue(connectionKey, peer),
                                    addDelayReport(call),
                                    headers,
                                    next);
                        }
                    })
                    .addService(new HealthService())
                    .addService(new ScoringService())
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <Q, R> ServerCall<Q, R> addDelayReport(ServerCall<Q, R> call) {
        return new SimpleForwardingServerCall<>(call) {
            @Override
            public void sendHeaders(Metadata headers) {
                Optional.ofNullable(delayReport).ifPresent(value -> headers.put(DELAY, value));
                super.sendHeaders(headers);
            }
        };
    }

    private final class HealthService extends HealthGrpc.HealthImplBase {
        @Override
        public void check(HealthCheckRequest request, StreamObserver<HealthCheckResponse> observer) {
            ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(() -> {});
            Runnable reply = () -> {
                observer.onNext(HealthCheckResponse.newBuilder()
                        .setStatus(HealthCheckResponse.ServingStatus.SERVING)
                        .build());
                observer.onCompleted();
            };
            if (isSilent()) {
                heldProbes.add(reply);
            } else {
                reply.run();
            }
        }
    }

    private final class ScoringService extends ScoringGrpc.ScoringImplBase {
        @Override
        public void score(ScoreRequest request, StreamObserver<ScoreResponse> observer) {
            if (stallsNextRequest) {
                stallsNextRequest = false;
                stalledConnections.add(connectionKey.get());
            }
            boolean isSilent = isSilent();
            requestCount.incrementAndGet();
            if (isSilent) {
                ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(cancelledCount::incrementAndGet);
            } else if (status.isOk()) {
                Uninterruptibles.sleepUninterruptibly(responseDelay);
                ScoreResponse.Builder response =
                        ScoreResponse.newBuilder().setRequestId(name).setComplete(!degraded);
                response.addResultsBuilder().addAllScores(Collections.nCopies(scoreCount, 1f));
                response.addAllUnrankedIndexes(Collections.nCopies(unrankedCount, 0));
                if (degraded) {
                    response.addMissingPartitionsBuilder().setPartition("p0");
                }
                observer.onNext(response.build());
                observer.onCompleted();
            } else {
                Metadata copy = new Metadata();
                copy.merge(trailers);
                observer.onError(status.asException(copy));
            }
        }
    }

    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
