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
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.WarmUpRunner;
import io.trimfan.root.api.call.ApiMethod;
import io.trimfan.root.api.call.ScoreHandler;
import io.trimfan.root.api.grpc.GrpcCodec;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.api.http.ClientPort;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.status.TrafficWindow;
import io.trimfan.store.FeatureStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Loads and JIT-compiles the client API's request path, so that a root's first real calls meet their deadlines. */
public final class ApiWarmUp {
    /** Concurrent calls also take the contended branches, which C2 would omit otherwise. */
    private static final int CALLER_COUNT = 3;

    private static final HostAndPort LOOPBACK_ADDRESS = HostAndPort.fromParts("127.0.0.1", 0);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    private static final int CALLS_PER_JSON_CALL = 16;

    /** Several HTTP/2 frames, like a large request. */
    private static final int REFUSED_BODY_LENGTH = 40_000;

    private interface Call {
        /** Returns whether the call counts toward the warm-up. */
        @CanIgnoreReturnValue
        boolean sendRequest();
    }

    private ApiWarmUp() {}

    /** Starts and stops a private server, so that its classes are loaded before the warm-up compiles their callers. */
    public static void loadServerClasses(ScoringService service, FeatureStore store) {
        ApiServer.start(
                        LOOPBACK_ADDRESS,
                        CongestionControl.SYSTEM,
                        Credentials.generate(null),
                        service,
                        store,
                        new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                        null,
                        null)
                .close();
    }

    /**
     * Sends {@code queries} to {@code service} repeatedly, as real gRPC and JSON calls through a private loopback port
     * with a token of its own. The service need not be ready. Blocks until {@code callCount} calls are scored or
     * {@code runner} reaches a limit, and throws if an admitted call fails.
     */
    public static void warmUp(ScoringService service, List<ScoreQuery> queries, int callCount, WarmUpRunner runner) {
        Credentials credentials = Credentials.generate(null);
        MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        AtomicBoolean accepting = new AtomicBoolean();
        TrafficWindow traffic = new TrafficWindow(System::nanoTime);
        ApiMethod method =
                ApiServer.createScoreMethod(new ScoreHandler(service, accepting::get, registry, traffic, null, null));
        try (ClientPort port = new ClientPort(
                LOOPBACK_ADDRESS,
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
                // The JSON codec has no vector code, so one query suffices to take it out of the interpreter.
                byte[] jsonBody = ScoreRequests.toJson(queries.getFirst());
                for (ScoreQuery query : queries) {
                    if (calls.size() % CALLS_PER_JSON_CALL == 0) {
                        calls.add(() -> checkScored(jsonClient.post(method.jsonPath(), jsonBody)));
                    }
                    HttpData grpcBody = GrpcCodec.frameMessage(ScoreRequests.toProtobuf(query));
                    calls.add(() -> checkScored(grpcClient.execute(grpcHeaders, grpcBody)));
                }
                // Interpreted refusals would stall the admitted calls when overload begins.
                runner.repeatCall(callCount / 2, CALLER_COUNT, _ -> {
                    grpcClient.execute(grpcHeaders, refusedBody);
                    return true;
                });
                accepting.set(true);
                // Loads the classes of both protocols, even if the runner has reached a limit.
                calls.subList(0, 2).forEach(Call::sendRequest);
                runner.repeatCall(
                        callCount,
                        CALLER_COUNT,
                        index -> calls.get(index % calls.size()).sendRequest());
                runner.waitForCompiler(calls.get(1)::sendRequest);
            } finally {
                // Waiting would add the two-second quiet period of the client's event loop to the root's start.
                var _ = factory.closeAsync();
            }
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
