package io.trimfan.microbench.api;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import com.sun.management.ThreadMXBean;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Metrics;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.root.api.ApiServer;
import io.trimfan.root.api.ScoreRequests;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Sends the main benchmark's request at a fixed rate, and prints the CPU time (kernel included) and the allocation per call
 * of the server's threads. It is not a JMH benchmark, because a closed loop would hide the cost of wake-ups.
 *
 * <p>Arguments: {@code grpc|json|stub}, {@code answer|rank|refuse}, calls per second, and optionally a credentials file,
 * whose TLS settings apply to {@code grpc}.
 */
public final class ClientApiBenchmark {
    private static final String HOST = "127.0.0.1";
    private static final int WARM_UP_SECONDS = 30;
    private static final int ROUND_SECONDS = 4;
    private static final int ROUND_COUNT = 3;
    private static final int MAX_PENDING_CALLS = 16;

    private ClientApiBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        checkArgument(arguments.length >= 3, "expected: grpc|json|stub answer|rank|refuse RATE [CREDENTIALS_FILE]");
        boolean overloaded = arguments[1].equals("refuse");
        int rate = Integer.parseInt(arguments[2]);
        Credentials credentials = Credentials.load(arguments.length > 3 ? Path.of(arguments[3]) : null);
        ConstantScoringService service = new ConstantScoringService(overloaded, arguments[1].equals("rank"));
        int port = arguments[0].equals("stub")
                ? GeneratedStubService.startServer(service)
                : startApiServer(service, credentials);
        Supplier<CompletableFuture<Boolean>> client = arguments[0].equals("json")
                ? createJsonClient(port, service.query)
                : createGrpcClient(port, service.query, credentials);

        // As many calls as WARM_UP_SECONDS at the given rate, without the pauses.
        sendCalls(client, rate * WARM_UP_SECONDS, Integer.MAX_VALUE, overloaded);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long[] threadIds = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("api"))
                .mapToLong(Thread::threadId)
                .toArray();
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = LongStream.of(threads.getThreadCpuTime(threadIds)).sum();
            long startBytes =
                    LongStream.of(threads.getThreadAllocatedBytes(threadIds)).sum();
            int callCount = rate * ROUND_SECONDS;
            sendCalls(client, callCount, rate, overloaded);
            System.out.printf(
                    "%s: %d us CPU, %d kB allocated per call%n",
                    String.join(" ", arguments),
                    (LongStream.of(threads.getThreadCpuTime(threadIds)).sum() - startNanos) / callCount / 1_000,
                    (LongStream.of(threads.getThreadAllocatedBytes(threadIds)).sum() - startBytes) / callCount / 1_000);
        }
        System.exit(0);
    }

    private static int startApiServer(ConstantScoringService service, Credentials credentials) {
        // No call reads or writes rows.
        FeatureStore store = Reflection.newProxy(FeatureStore.class, (_, method, _) -> switch (method.getName()) {
            case "getShardCount" -> 1;
            case "getAccess" -> StoreAccess.READ_ONLY;
            default -> throw new UnsupportedOperationException(method.getName());
        });
        return ApiServer.start(
                        HostAndPort.fromParts(HOST, 0),
                        CongestionControl.SYSTEM,
                        credentials,
                        service,
                        store,
                        Metrics.createRegistry(),
                        () -> ClusterReport.EMPTY,
                        null,
                        null)
                .getPort();
    }

    /** {@code client} returns whether a call was refused for overload, and fails on any other error. */
    private static void sendCalls(
            Supplier<CompletableFuture<Boolean>> client, int callCount, int rate, boolean expectRefusal) {
        Semaphore pending = new Semaphore(MAX_PENDING_CALLS);
        AtomicInteger unexpectedCount = new AtomicInteger();
        long startNanos = System.nanoTime();
        for (int index = 0; index < callCount; index++) {
            LockSupport.parkNanos(startNanos + 1_000_000_000L * index / rate - System.nanoTime());
            pending.acquireUninterruptibly();
            var _ = client.get().whenComplete((refused, failure) -> {
                if (failure != null || refused != expectRefusal) {
                    unexpectedCount.incrementAndGet();
                }
                pending.release();
            });
        }
        pending.acquireUninterruptibly(MAX_PENDING_CALLS);
        checkState(unexpectedCount.get() == 0, "%s of %s calls had an unexpected status", unexpectedCount, callCount);
    }

    private static Supplier<CompletableFuture<Boolean>> createGrpcClient(
            int port, ScoreQuery query, Credentials credentials) throws IOException {
        TlsFiles tls = credentials.getTls();
        ChannelCredentials trust = tls == null
                ? InsecureChannelCredentials.create()
                : TlsChannelCredentials.newBuilder()
                        .trustManager(tls.caCertificate().toFile())
                        .build();
        Metadata headers = new Metadata();
        headers.put(
                Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                "Bearer " + credentials.getToken(Role.SCORE));
        var stub = ScoringGrpc.newFutureStub(Grpc.newChannelBuilderForAddress(HOST, port, trust)
                .directExecutor()
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build());
        ScoreRequest request = ScoreRequests.toProtobuf(query);
        return () -> {
            CompletableFuture<Boolean> refused = new CompletableFuture<>();
            var call = stub.score(request);
            call.addListener(
                    () -> {
                        if (call.state() == Future.State.SUCCESS) {
                            refused.complete(false);
                        } else if (Status.fromThrowable(call.exceptionNow()).getCode()
                                == Status.Code.RESOURCE_EXHAUSTED) {
                            refused.complete(true);
                        } else {
                            refused.completeExceptionally(call.exceptionNow());
                        }
                    },
                    Runnable::run);
            return refused;
        };
    }

    private static Supplier<CompletableFuture<Boolean>> createJsonClient(int port, ScoreQuery query) {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://%s:%d/v1/score".formatted(HOST, port)))
                .POST(HttpRequest.BodyPublishers.ofByteArray(ScoreRequests.toJson(query)))
                .build();
        return () -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenApply(response -> {
                    checkState(response.statusCode() == 200 || response.statusCode() == 429, "%s", response);
                    return response.statusCode() == 429;
                });
    }
}
