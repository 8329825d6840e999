package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceOptions;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Role;
import io.trimfan.root.admission.MemoryBudget;
import io.trimfan.root.api.call.Admission;
import io.trimfan.root.api.call.ApiCodec;
import io.trimfan.root.api.call.ApiError;
import io.trimfan.root.api.call.ApiMethod;
import io.trimfan.root.api.call.EncodedResponse;
import io.trimfan.root.api.grpc.GrpcCodec;
import io.trimfan.root.status.TrafficWindow;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one method over one protocol: authorizes, admits, buffers the body, executes, and records metrics.
 *
 * <p>gRPC calls take this path too, instead of generated service stubs, which buffer and parse a message before the
 * service can refuse it. See journal/client-api.md.
 */
public final class UnaryEndpoint implements HttpService {
    // Decoding a larger body would delay the event loop's other connections by milliseconds.
    private static final int MAX_EVENT_LOOP_BODY_BYTES = 256 << 10;

    private static final ServiceOptions OPTIONS = ServiceOptions.builder()
            // BodyReader, the scoring deadline and the feature store enforce these two limits.
            .maxRequestLength(0)
            .requestTimeoutMillis(0)
            // Some clients lose a refusal if Armeria resets its stream during the upload, so only BodyReader aborts.
            .requestAutoAbortDelayMillis(Long.MAX_VALUE)
            .build();

    private static final Duration[] LATENCY_BUCKETS = LongStream.of(1, 2, 5, 10, 25, 50, 80, 120, 250, 1_000, 5_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final ApiMethod method;
    private final ApiCodec codec;
    private final Authorizer authorizer;
    private final MemoryBudget byteBudget;
    private final Executor decoders;
    private final TrafficWindow traffic;
    private final String methodName;
    private final Timer latencyTimer;
    private final Function<String, Counter> errorCounterFactory;
    private final Map<String, Counter> errorCounters = new ConcurrentHashMap<>();

    public UnaryEndpoint(
            ApiMethod method,
            ApiCodec codec,
            Authorizer authorizer,
            MemoryBudget byteBudget,
            Executor decoders,
            MeterRegistry registry,
            TrafficWindow traffic) {
        this.method = method;
        this.codec = codec;
        this.authorizer = authorizer;
        this.byteBudget = byteBudget;
        this.decoders = decoders;
        this.traffic = traffic;
        methodName = requireNonNull(method.grpcMethod().getBareMethodName());
        Tags tags = Tags.of("method", methodName, "protocol", codec.getProtocolName());
        latencyTimer = Timer.builder("trimfan.api.call")
                .description("Successful calls, from their headers until the response is encoded")
                .tags(tags)
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(registry);
        errorCounterFactory = code -> Counter.builder("trimfan.api.errors")
                .description("Calls that were refused or failed")
                .tags(tags.and("code", code))
                .register(registry);
    }

    @Override
    public ServiceOptions options() {
        return OPTIONS;
    }

    @Override
    public ExchangeType exchangeType(RoutingContext routingContext) {
        return ExchangeType.REQUEST_STREAMING;
    }

    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
        return HttpResponse.of(serveCall(new ArmeriaExchange(context)).thenApply(EncodedResponse::toHttpResponse));
    }

    /** Returns the path on which a {@link StreamDispatcher} may serve this endpoint, or null. Other calls are too rare to gain. */
    @Nullable
    String findStreamPath() {
        return method.role() == Role.SCORE && codec.equals(GrpcCodec.INSTANCE) ? codec.getPath(method) : null;
    }

    /** Returns the response, which reports any failure. */
    CompletableFuture<EncodedResponse> serveCall(Exchange exchange) {
        BodyReader reader = new BodyReader(exchange, byteBudget);
        return switch (admitCall(exchange)) {
            case ApiError error -> {
                reader.discardBody();
                yield CompletableFuture.completedFuture(reportError(error));
            }
            case Admission.Admitted call -> executeCall(exchange, reader, call);
        };
    }

    private Admission admitCall(Exchange exchange) {
        try {
            ApiError refusal = authorizer.findRefusal(exchange.getHeaders(), method.role());
            return refusal != null ? refusal : method.handler().admitCall(exchange, codec);
        } catch (RuntimeException e) {
            return ApiError.of(e);
        }
    }

    private CompletableFuture<EncodedResponse> executeCall(
            Exchange exchange, BodyReader reader, Admission.Admitted call) {
        long startNanos = System.nanoTime();

        CompletableFuture<Boolean> submitted = new CompletableFuture<>();
        CompletableFuture<byte[]> received = reader.readBody();
        if (method.role() == Role.WRITE) {
            // A separate task, so that a close or a reset that follows the request in the socket has been read.
            received = received.thenCombineAsync(
                    PipelineOrder.appendCall(exchange, submitted),
                    (body, _) -> {
                        checkClientWaiting(exchange);
                        return body;
                    },
                    exchange.getChannel().eventLoop());
        }
        return received.thenCompose(body -> handleBody(exchange, reader, body, plainBody -> {
                    CompletableFuture<Admission.Response> response =
                            call.bodyHandler().apply(plainBody);
                    submitted.complete(true);
                    return response;
                }))
                .thenApply(response -> {
                    EncodedResponse encoded =
                            codec.toResponse(UnsentResponses.reserveContent(exchange, response.content()));
                    response.successRecorder().run();
                    return encoded;
                })
                .handle((response, failure) -> {
                    submitted.complete(true);
                    reader.releaseBudget();
                    call.permitReleaser().run();
                    if (failure != null) {
                        return reportError(ApiError.of(failure));
                    }
                    latencyTimer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
                    return response;
                });
    }

    /** After a pause of this root, the client may have repeated its change elsewhere and made later ones, which this would undo. */
    private static void checkClientWaiting(Exchange exchange) {
        if (!exchange.getChannel().isActive() || exchange.isCancelled()) {
            throw new TrimfanException(
                    Code.DEADLINE_EXCEEDED, "the client has abandoned the call, so nothing was written");
        }
    }

    private CompletableFuture<Admission.Response> handleBody(
            Exchange exchange,
            BodyReader reader,
            byte[] body,
            Function<byte[], CompletableFuture<Admission.Response>> bodyHandler) {
        RequestHeaders headers = exchange.getHeaders();
        boolean compressed = codec.isCompressed(headers, body);
        if (!compressed && body.length <= MAX_EVENT_LOOP_BODY_BYTES) {
            return bodyHandler.apply(body);
        }
        return CompletableFuture.completedFuture(body)
                .thenComposeAsync(
                        _ -> bodyHandler.apply(
                                compressed ? codec.decompressBody(headers, body, reader::reserveBytes) : body),
                        decoders);
    }

    private EncodedResponse reportError(ApiError error) {
        errorCounters.computeIfAbsent(error.code(), errorCounterFactory).increment();
        traffic.recordFailure(methodName, error.code());
        return codec.encodeError(error);
    }
}
