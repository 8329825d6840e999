package io.trimfan.root.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.root.scoring.Permit;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.ScoringService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** The Score method. */
final class ScoreHandler {
    private static final ApiError OVERLOADED =
            ApiError.of(Code.RESOURCE_EXHAUSTED, "the root is overloaded; retry later");

    private final ScoringService service;
    private final BooleanSupplier readiness;
    private final FeatureResolver resolver;
    private final Semaphore debugPermits = new Semaphore(ApiLimits.MAX_CONCURRENT_DEBUG_CALLS);
    private final Counter partialResponses;
    private final Counter lateResponses;

    ScoreHandler(ScoringService service, BooleanSupplier readiness, MeterRegistry registry) {
        this.service = service;
        this.readiness = readiness;
        resolver = new FeatureResolver(service);
        partialResponses = Counter.builder("trimfan.api.partial.responses")
                .description("Responses that list a missing partition")
                .register(registry);
        lateResponses = Counter.builder("trimfan.api.late.responses")
                .description("Responses that were encoded after their deadline")
                .register(registry);
    }

    Admission admitCall(ServiceRequestContext context, ApiCodec codec) {
        if (!readiness.getAsBoolean()) {
            return ApiError.NOT_READY;
        }
        Permit permit = service.tryAdmit();
        return permit == null
                ? OVERLOADED
                : new Admission.Admitted(body -> scoreRequest(context, codec, body, permit), permit::release);
    }

    private CompletableFuture<HttpData> scoreRequest(
            ServiceRequestContext context, ApiCodec codec, byte[] body, Permit permit) {
        ScoreArguments arguments = codec.decodeScoreRequest(body, resolver);
        ScoreQuery query = arguments.toQuery(codec.findTimeout(context.request().headers()));
        if (arguments.debug()) {
            return scoreWithInputs(context, codec, query, permit);
        }
        long deadlineNanos = permit.getAdmissionNanos() + query.timeout().toNanos();
        // Encoding on the connection's event loop frees the lane, and leaves the bytes in the cache of the core that
        // sends them.
        return service.score(query, permit)
                .thenApplyAsync(
                        result -> {
                            HttpData response = codec.encodeScoreResponse(result, List.of(), context.alloc());
                            recordOutcome(result, deadlineNanos);
                            return response;
                        },
                        context.eventLoop().withoutContext());
    }

    private void recordOutcome(ScoreResult result, long deadlineNanos) {
        if (!result.missingPartitions().isEmpty()) {
            partialResponses.increment();
        }
        if (System.nanoTime() - deadlineNanos > 0) {
            lateResponses.increment();
        }
    }

    // The inputs can be hundreds of times larger than the scores, so they are formatted off the event loop.
    private CompletableFuture<HttpData> scoreWithInputs(
            ServiceRequestContext context, ApiCodec codec, ScoreQuery query, Permit permit) {
        if (!debugPermits.tryAcquire()) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "the limit of %d concurrent debug requests is reached; retry later",
                    ApiLimits.MAX_CONCURRENT_DEBUG_CALLS);
        }
        return service.score(query, permit)
                .thenApplyAsync(
                        result -> codec.encodeScoreResponse(
                                result, DebugInputs.formatRows(result, service.getCatalog()), context.alloc()),
                        context.blockingTaskExecutor())
                .whenComplete((_, _) -> debugPermits.release());
    }
}
