package io.trimfan.root.api.call;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.AsciiString;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.root.featurelog.FeatureLog;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.RecentInlineFeatures;
import io.trimfan.root.scoring.RecentRowSize;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.ScoringService;
import io.trimfan.root.status.TrafficWindow;
import io.trimfan.root.trace.RequestTiming;
import io.trimfan.root.trace.TraceExporter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The Score method. */
public final class ScoreHandler {
    private static final ApiError OVERLOADED =
            ApiError.of(Code.RESOURCE_EXHAUSTED, "the root is overloaded; retry later");

    private static final AsciiString SERVER_TIMING = HttpHeaderNames.of("server-timing");
    private static final AttributeKey<RecentRowSize> ROW_SIZE = AttributeKey.valueOf(ScoreHandler.class, "rowSize");

    private final ScoringService service;
    private final BooleanSupplier readiness;
    private final TrafficWindow traffic;
    private final @Nullable TraceExporter traces;
    private final @Nullable FeatureLog featureLog;
    private final FeatureResolver resolver;
    private final RecentInlineFeatures inlineFeatures = new RecentInlineFeatures();
    private final Semaphore debugPermits = new Semaphore(ApiLimits.MAX_CONCURRENT_DEBUG_CALLS);
    private final Counter partialResponses;
    private final Counter lateResponses;

    public ScoreHandler(
            ScoringService service,
            BooleanSupplier readiness,
            MeterRegistry registry,
            TrafficWindow traffic,
            @Nullable TraceExporter traces,
            @Nullable FeatureLog featureLog) {
        this.featureLog = featureLog;
        this.traffic = traffic;
        this.traces = traces;
        this.service = service;
        this.readiness = readiness;
        resolver = new FeatureResolver(service);
        partialResponses = Counter.builder("trimfan.api.partial.responses")
                .description("Responses that list a missing partition")
                .register(registry);
        lateResponses = Counter.builder("trimfan.api.late.responses")
                .description("Responses that were encoded after their deadline, or refused for being late")
                .register(registry);
    }

    public Admission admitCall(ClientCall call, ApiCodec codec) {
        if (!readiness.getAsBoolean()) {
            return ApiError.NOT_READY;
        }
        long sendDelayNanos = SendDelay.getDelayNanos(call.getChannel());
        Permit permit = service.tryAdmit(SocketWait.getWaitNanos(call.getChannel()));
        if (permit == null) {
            DelayReporter.of(call.getChannel()).recordRefusal();
            return OVERLOADED;
        }
        return new Admission.Admitted(body -> scoreRequest(call, codec, body, permit, sendDelayNanos), permit::release);
    }

    private CompletableFuture<Admission.Response> scoreRequest(
            ClientCall call, ApiCodec codec, byte[] body, Permit permit, long sendDelayNanos) {
        long bodyNanos = System.nanoTime();
        permit.acceptBody();
        permit.useRowSize(getConnectionRowSize(call));
        ScoreArguments arguments = codec.decodeScoreRequest(body, resolver);
        // A debug request explains a score, and no user sees it.
        FeatureLog log = featureLog != null && !arguments.debug() && featureLog.selectRequest() ? featureLog : null;
        ScoreQuery query = arguments.toQuery(codec.findTimeout(call.getHeaders()), log != null);
        // The response would be late, and would delay the later ones.
        if (sendDelayNanos > query.timeout().toNanos() / 2) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "this connection's earlier responses have been unsent for %d ms; retry on another connection",
                    NANOSECONDS.toMillis(sendDelayNanos));
        }
        inlineFeatures.recordFeatures(arguments.features(), bodyNanos);
        if (arguments.debug()) {
            return scoreWithInputs(call, codec, arguments, query, permit).thenApply(Admission.Response::of);
        }

        // Encoding on the connection's event loop frees the worker, and leaves the bytes in the cache of the core that
        // sends them.
        return service.score(query, permit)
                .thenApplyAsync(
                        result -> {
                            DelayReporter.of(call.getChannel())
                                    .recordResponse(
                                            permit.getAdmissionNanos(),
                                            query.timeout().toNanos());
                            checkDeadline(permit, HttpData.empty());
                            ScoreReply reply = ScoreReply.of(arguments, result, service.getTopology(), List.of());
                            HttpData response = codec.encodeScoreResponse(
                                    reply, call.getChannel().alloc());
                            checkDeadline(permit, response);
                            RequestTiming timing = new RequestTiming(
                                    permit.getAdmissionNanos(),
                                    bodyNanos,
                                    result.timeline(),
                                    System.nanoTime(),
                                    Instant.now());
                            return new Admission.Response(response, () -> {
                                recordOutcome(call, query, result, timing);
                                if (log != null) {
                                    log.submitRequest(
                                            arguments.clientRequestId(), result, reply.ranking(), service.getCatalog());
                                }
                            });
                        },
                        call.getChannel().eventLoop());
    }

    /** Closes {@code response} if a refusal replaces it. */
    private void checkDeadline(Permit permit, HttpData response) {
        try {
            permit.checkDeadline();
        } catch (TrimfanException e) {
            response.close();
            lateResponses.increment();
            throw e;
        }
    }

    private static RecentRowSize getConnectionRowSize(ClientCall call) {
        Attribute<RecentRowSize> attribute = call.getChannel().attr(ROW_SIZE);
        RecentRowSize created = new RecentRowSize();
        return requireNonNullElse(attribute.setIfAbsent(created), created);
    }

    private void recordOutcome(ClientCall call, ScoreQuery query, ScoreResult result, RequestTiming timing) {
        boolean late = timing.endNanos() - timing.startNanos() > query.timeout().toNanos();
        if (!result.missingPartitions().isEmpty()) {
            partialResponses.increment();
        }
        if (late) {
            lateResponses.increment();
        }
        traffic.recordResponse(result, timing.endNanos() - timing.startNanos(), late);
        traffic.recordStages(timing);
        call.addResponseHeader(SERVER_TIMING, timing.formatHeader(result));
        if (traces != null) {
            traces.recordRequest(call.getHeaders(), result, timing, late);
        }
    }

    // The inputs can be hundreds of times larger than the scores, so they are formatted off the event loop.
    private CompletableFuture<HttpData> scoreWithInputs(
            ClientCall call, ApiCodec codec, ScoreArguments arguments, ScoreQuery query, Permit permit) {
        if (!debugPermits.tryAcquire()) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the limit of %d concurrent debug requests is reached; retry later",
                    ApiLimits.MAX_CONCURRENT_DEBUG_CALLS);
        }
        return service.score(query, permit)
                .thenApplyAsync(
                        result -> {
                            // A debug response may miss its deadline, so that does not count.
                            traffic.recordResponse(result, System.nanoTime() - permit.getAdmissionNanos(), false);
                            return codec.encodeScoreResponse(
                                    ScoreReply.of(
                                            arguments,
                                            result,
                                            service.getTopology(),
                                            DebugInputs.formatRows(result, service.getCatalog())),
                                    call.getChannel().alloc());
                        },
                        call.getBlockingExecutor())
                .whenComplete((_, _) -> debugPermits.release());
    }

    public RecentInlineFeatures getInlineFeatures() {
        return inlineFeatures;
    }
}
