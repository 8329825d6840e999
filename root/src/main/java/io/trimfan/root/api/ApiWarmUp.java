package io.trimfan.root.api;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.linecorp.armeria.client.BlockingWebClient;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.Endpoint;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.node.Credentials;
import io.trimfan.node.JitCompiler;
import io.trimfan.node.Role;
import io.trimfan.node.WarmUpBudget;
import io.trimfan.root.api.call.ApiMethod;
import io.trimfan.root.api.call.ScoreHandler;
import io.trimfan.root.api.grpc.GrpcCodec;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.api.http.ClientPort;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.status.TrafficWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Loads and JIT-compiles the client API's request path, so that a root's first real calls meet their deadlines. */
public final class ApiWarmUp {
    private static final int MAX_CALL_COUNT = 12_000;
    private static final int CALLER_COUNT = 3;
    /** Enough for all calls with 4 cores or more. With fewer, that would delay the start too long. */
    private static final Duration MAX_CPU_TIME =
            Duration.ofSeconds(15).multipliedBy(Math.min(4, Runtime.getRuntime().availableProcessors()));

    private static final Duration MAX_REFUSAL_CPU_TIME = MAX_CPU_TIME.dividedBy(10);
    /** The launcher waits 3 minutes for a node, and the Kubernetes startup probe 5. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final Duration REFUSAL_TIMEOUT = TIMEOUT.dividedBy(4);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final int GRPC_CALLS_PER_JSON_CALL = 15;

    /** Several HTTP/2 frames, like a large request. */
    private static final int REFUSED_BODY_LENGTH = 40_000;

    private interface Call {
        /** Returns whether the call counts toward the warm-up. */
        @CanIgnoreReturnValue
        boolean sendRequest();
    }

    private ApiWarmUp() {}

    /**
     * Sends {@code queries} to {@code service} repeatedly, as real gRPC and JSON calls through a private loopback port
     * with a token of its own. The service need not be ready. Blocks for a bounded time, and throws if an admitted call
     * fails.
     */
    public static void warmUp(ScoringService service, List<ScoreQuery> queries) {
        WarmUpBudget budget = WarmUpBudget.start(MAX_CPU_TIME, TIMEOUT);
        warmUp(service, queries, MAX_CALL_COUNT, budget);
        budget.logUsage("the client API");
    }

    /** Sends calls until {@code callCount} are scored or {@code budget} is exhausted. */
    static void warmUp(ScoringService service, List<ScoreQuery> queries, int callCount, WarmUpBudget budget) {
        Credentials credentials = Credentials.generate(null);
        MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        AtomicBoolean accepting = new AtomicBoolean();
        TrafficWindow traffic = new TrafficWindow(System::nanoTime);
        ApiMethod method =
                ApiServer.createScoreMethod(new ScoreHandler(service, accepting::get, registry, traffic, null, null));
        try (ClientPort port = new ClientPort(
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                (builder, _) -> ApiServer.addMethodRoutes(
                        builder, List.of(method), new Authorizer(credentials), registry, traffic))) {
            ClientFactory factory = ClientFactory.builder()
                    .workerGroup(1)
                    .connectTimeout(CALL_TIMEOUT)
                    .build();
            try {
                BlockingWebClient grpcClient = createClient(factory, SessionProtocol.H2C, port, credentials);
                BlockingWebClient jsonClient = createClient(factory, SessionProtocol.H1C, port, credentials);
                RequestHeaders grpcHeaders = RequestHeaders.builder(HttpMethod.POST, GrpcCodec.INSTANCE.getPath(method))
                        .contentType(GrpcCodec.CONTENT_TYPE)
                        .add(GrpcHeaderNames.GRPC_TIMEOUT, TimeUnit.MICROSECONDS.convert(CALL_TIMEOUT) + "u")
                        .build();
                HttpData refusedBody = HttpData.wrap(new byte[REFUSED_BODY_LENGTH]);
                List<Call> calls = new ArrayList<>();
                for (ScoreQuery query : queries) {
                    HttpData grpcBody = GrpcCodec.frameMessage(ScoreRequests.toProtobuf(query));
                    byte[] jsonBody = ScoreRequests.toJson(query);
                    calls.add(() -> checkScored(jsonClient.post(method.jsonPath(), jsonBody)));
                    calls.addAll(Collections.nCopies(
                            GRPC_CALLS_PER_JSON_CALL, () -> checkScored(grpcClient.execute(grpcHeaders, grpcBody))));
                }
                warmUpRefusals(callCount, () -> grpcClient.execute(grpcHeaders, refusedBody));
                accepting.set(true);
                // Loads the classes of both protocols, even if the budget is exhausted.
                calls.subList(0, 2).forEach(Call::sendRequest);
                repeatCalls(calls, callCount, budget);
                JitCompiler.waitUntilIdle(calls.get(1)::sendRequest, budget);
            } finally {
                // Waiting would add the two-second quiet period of the client's event loop to the root's start.
                var _ = factory.closeAsync();
            }
        }
    }

    // Overload arrives suddenly, and interpreted refusals would stall the admitted calls on the same threads.
    private static void warmUpRefusals(int callCount, Runnable call) {
        Call countedCall = () -> {
            call.run();
            return true;
        };
        // The first call loads classes, which must not exhaust the refusals' budget.
        call.run();
        repeatCalls(List.of(countedCall), callCount, WarmUpBudget.start(MAX_REFUSAL_CPU_TIME, REFUSAL_TIMEOUT));
    }

    /** Cycles through {@code calls} until {@code callCount} have returned true or {@code budget} is exhausted. */
    private static void repeatCalls(List<Call> calls, int callCount, WarmUpBudget budget) {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicInteger successCount = new AtomicInteger();
        Runnable caller = () -> {
            while (successCount.get() < callCount && !budget.isExhausted()) {
                if (calls.get(nextIndex.getAndIncrement() % calls.size()).sendRequest()) {
                    successCount.incrementAndGet();
                }
            }
        };
        // Concurrent calls also take the contended branches, which C2 would omit otherwise.
        try (ExecutorService executor = Executors.newFixedThreadPool(CALLER_COUNT)) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(caller, executor))
                            .limit(CALLER_COUNT)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private static BlockingWebClient createClient(
            ClientFactory factory, SessionProtocol protocol, ClientPort port, Credentials credentials) {
        return WebClient.builder(protocol, Endpoint.of("127.0.0.1", port.getPort()))
                .factory(factory)
                .setHeader(HttpHeaderNames.AUTHORIZATION, Authorizer.BEARER_PREFIX + credentials.getToken(Role.SCORE))
                .writeTimeout(CALL_TIMEOUT)
                .responseTimeout(CALL_TIMEOUT)
                .build()
                .blocking();
    }

    /** Returns false for a refused call, which is normal while a root is cold. Throws if the call failed. */
    private static boolean checkScored(AggregatedHttpResponse response) {
        boolean refused = response.status().equals(HttpStatus.TOO_MANY_REQUESTS)
                || response.headers().containsInt(GrpcHeaderNames.GRPC_STATUS, Status.Code.RESOURCE_EXHAUSTED.value());
        // A gRPC error has status 200 and no content.
        if (!refused && (!response.status().isSuccess() || response.content().isEmpty())) {
            throw new IllegalStateException(
                    "a warm-up call failed: " + response.headers() + " " + response.contentUtf8());
        }
        return !refused;
    }
}
