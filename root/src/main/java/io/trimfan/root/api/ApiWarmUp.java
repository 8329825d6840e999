package io.trimfan.root.api;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.WarmUpRunner;
import io.trimfan.root.admission.RequestPermit;
import io.trimfan.root.api.call.Admission;
import io.trimfan.root.api.call.ApiMethod;
import io.trimfan.root.api.call.ScoreHandler;
import io.trimfan.root.api.grpc.GrpcCodec;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.api.http.ClientPort;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.status.ClusterReport;
import io.trimfan.root.status.TrafficWindow;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and JIT-compiles the client API's request path, so that a root's first real calls meet their deadlines. */
public final class ApiWarmUp {
    /** Concurrent calls also take the contended branches, which C2 would omit otherwise. */
    private static final int CALLER_COUNT = 3;

    private static final Logger logger = LoggerFactory.getLogger(ApiWarmUp.class);
    private static final HostAndPort LOOPBACK_ADDRESS = HostAndPort.fromParts("127.0.0.1", 0);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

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
                        () -> ClusterReport.EMPTY,
                        null,
                        null)
                .close();
    }

    /**
     * Sends {@code queries} to {@code service} repeatedly, as real gRPC and JSON calls through a private loopback port
     * with a token of its own. The service need not be ready. Blocks until {@code callCount} calls are scored or
     * {@code runner} reaches a limit. A failed call, as after a pause, only ends the warm-up.
     */
    public static void warmUp(ScoringService service, List<ScoreQuery> queries, int callCount, WarmUpRunner runner) {
        Credentials credentials = Credentials.generate(null);
        MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        AtomicBoolean accepting = new AtomicBoolean();
        TrafficWindow traffic = new TrafficWindow(System::nanoTime);
        ApiMethod method = addLateRefusals(
                ApiServer.createScoreMethod(new ScoreHandler(service, accepting::get, registry, traffic, null, null)),
                accepting::get);
        try (ClientPort port = new ClientPort(
                        LOOPBACK_ADDRESS,
                        null,
                        // A WarmUpConnection does not reconnect.
                        /* maxConnectionAge= */ Duration.ofDays(1),
                        (builder, _) -> ApiServer.addMethodRoutes(
                                builder,
                                List.of(method),
                                new Authorizer(credentials),
                                registry,
                                traffic,
                                /* shardCount= */ 1));
                Closer closer = Closer.create()) {
            List<WarmUpConnection> connections = new ArrayList<>();
            while (connections.size() < CALLER_COUNT) {
                connections.add(closer.register(
                        new WarmUpConnection(LOOPBACK_ADDRESS.getHost(), port.getPort(), CALL_TIMEOUT)));
            }
            String authority = LOOPBACK_ADDRESS.getHost() + ":" + port.getPort();
            String authorization = Authorizer.BEARER_PREFIX + credentials.getToken(Role.SCORE);
            Http2Headers grpcHeaders = createGrpcHeaders(method, authority, authorization);
            URI jsonUri = URI.create("http://" + authority + method.jsonPath());
            List<Call> calls = new ArrayList<>();
            for (ScoreQuery query : queries) {
                // Each JSON call has a new connection, so the code that accepts the first clients is compiled too.
                byte[] jsonBody = ScoreRequests.toJson(query);
                calls.add(() -> postJson(jsonUri, authorization, jsonBody));
                WarmUpConnection connection = connections.get(calls.size() % CALLER_COUNT);
                byte[] grpcBody =
                        GrpcCodec.frameMessage(ScoreRequests.toProtobuf(query)).array();
                calls.add(() -> checkScored(connection.sendRequest(grpcHeaders, grpcBody)));
            }
            // Interpreted refusals would stall the admitted calls when overload begins.
            byte[] refusedBody = new byte[REFUSED_BODY_LENGTH];
            runner.repeatCall(callCount / 2, CALLER_COUNT, index -> {
                connections.get(index % CALLER_COUNT).sendRequest(grpcHeaders, refusedBody);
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
        } catch (IOException | RuntimeException e) {
            logger.warn("The warm-up of the client API ended early", e);
        }
    }

    /** Until it is {@code accepting}, {@code method} refuses calls from their headers. The result refuses half of them after their bodies, as a worker does. */
    private static ApiMethod addLateRefusals(ApiMethod method, BooleanSupplier accepting) {
        Admission lateRefusal = new Admission.Admitted(
                _ -> CompletableFuture.supplyAsync(() -> {
                    throw RequestPermit.createOverloadError();
                }),
                () -> {});
        AtomicInteger refusalCount = new AtomicInteger();
        return new ApiMethod(
                method.grpcMethod(),
                method.jsonPath(),
                method.role(),
                (call, codec) -> accepting.getAsBoolean() || refusalCount.incrementAndGet() % 2 == 0
                        ? method.handler().admitCall(call, codec)
                        : lateRefusal);
    }

    private static Http2Headers createGrpcHeaders(ApiMethod method, String authority, String authorization) {
        return new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority(authority)
                .path(GrpcCodec.INSTANCE.getPath(method))
                .add(HttpHeaderNames.AUTHORIZATION, authorization)
                .add(HttpHeaderNames.CONTENT_TYPE, GrpcCodec.CONTENT_TYPE.toString())
                .add(HttpHeaderNames.TE, "trailers")
                .add(GrpcHeaderNames.GRPC_TIMEOUT, TimeUnit.MICROSECONDS.convert(CALL_TIMEOUT) + "u");
    }

    /** Returns false for a refused call, which is normal while a root is cold. Throws if the call failed. */
    private static boolean checkScored(Http2Headers response) {
        int status = response.getInt(GrpcHeaderNames.GRPC_STATUS, Status.Code.UNKNOWN.value());
        if (status != Status.Code.OK.value() && status != Status.Code.RESOURCE_EXHAUSTED.value()) {
            throw new IllegalStateException("a warm-up call failed: " + response);
        }
        return status == Status.Code.OK.value();
    }

    /** Calls over HTTP/1.1, and returns or throws like {@link #checkScored}. */
    private static boolean postJson(URI uri, String authorization, byte[] body) {
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setReadTimeout((int) CALL_TIMEOUT.toMillis());
            connection.setRequestProperty("Authorization", authorization);
            // An idle connection would delay the closing of the port.
            connection.setRequestProperty("Connection", "close");
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            connection.getOutputStream().write(body);
            boolean refused = connection.getResponseCode() == HttpStatus.TOO_MANY_REQUESTS.code();
            try (InputStream content = refused ? connection.getErrorStream() : connection.getInputStream()) {
                ByteStreams.exhaust(content);
            }
            return !refused;
        } catch (IOException e) {
            throw new IllegalStateException("a warm-up call to " + uri.getPath() + " failed", e);
        }
    }
}
