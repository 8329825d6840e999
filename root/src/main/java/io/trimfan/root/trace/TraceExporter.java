package io.trimfan.root.trace;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.RateLimiter;
import com.linecorp.armeria.common.RequestHeaders;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporterBuilder;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Exports the spans of the requests that their caller samples, and of those that were late, lack a partition or had a failed fetch. The
 * spans are built afterwards from recorded times, on a thread of their own. Thread-safe.
 */
public final class TraceExporter implements AutoCloseable {
    // A trace has a span per partition, and under overload every request would qualify.
    private static final int MAX_TRACES_PER_SECOND = 100;
    private static final int MAX_QUEUED_SPANS = 16_384;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final TextMapGetter<RequestHeaders> HEADER_GETTER =
            (headers, key) -> headers == null ? null : headers.get(key);

    /** One partition's part of a request, without the scores, which must not wait in a queue. */
    private record PartitionSpan(Attributes attributes, long endNanos, boolean missing) {}

    private final SdkTracerProvider provider;
    private final Tracer tracer;
    private final RateLimiter rateLimiter = RateLimiter.create(MAX_TRACES_PER_SECOND);
    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            SECONDS,
            new ArrayBlockingQueue<>(MAX_TRACES_PER_SECOND),
            Thread.ofPlatform().name("trace").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    public TraceExporter(SpanExporter exporter, String rootId) {
        provider = SdkTracerProvider.builder()
                .addResource(Resource.builder()
                        .put("service.name", "trimfan-root")
                        .put("service.instance.id", rootId)
                        .build())
                .setSampler(Sampler.alwaysOn())
                .addSpanProcessor(BatchSpanProcessor.builder(exporter)
                        .setMaxQueueSize(MAX_QUEUED_SPANS)
                        .build())
                .build();
        tracer = provider.get("io.trimfan.root");
    }

    /** Sends spans by OTLP over HTTP to {@code endpoint}, such as {@code http://collector:4318/v1/traces}. {@code headers} has the format of {@code OTEL_EXPORTER_OTLP_HEADERS}. */
    public static TraceExporter createOtlp(URI endpoint, String headers, String rootId) {
        if (endpoint.getHost() == null || !List.of("http", "https").contains(endpoint.getScheme())) {
            throw invalidArgument("otlp-endpoint='%s', expected a URL such as http://HOST:4318/v1/traces", endpoint);
        }
        OtlpHttpSpanExporterBuilder builder = OtlpHttpSpanExporter.builder().setEndpoint(endpoint.toString());
        try {
            Splitter.on(',')
                    .trimResults()
                    .omitEmptyStrings()
                    .withKeyValueSeparator(Splitter.on('=').limit(2).trimResults())
                    .split(headers)
                    .forEach((name, value) ->
                            builder.addHeader(name, URLDecoder.decode(value.replace("+", "%2B"), UTF_8)));
        } catch (IllegalArgumentException _) {
            // The cause would quote a secret.
            throw invalidArgument(
                    "OTEL_EXPORTER_OTLP_HEADERS is invalid, expected NAME=VALUE,... with percent-encoded values");
        }
        return new TraceExporter(builder.build(), rootId);
    }

    /** Never blocks. */
    public void recordRequest(RequestHeaders headers, ScoreResult result, RequestTiming timing, boolean late) {
        Context parent = W3CTraceContextPropagator.getInstance().extract(Context.root(), headers, HEADER_GETTER);
        String fetchError = result.timeline().fetchError();
        boolean failed =
                late || fetchError != null || !result.missingPartitions().isEmpty();
        if ((failed || Span.fromContext(parent).getSpanContext().isSampled()) && rateLimiter.tryAcquire()) {
            Attributes attributes = Attributes.builder()
                    .put("trimfan.request_id", result.requestId())
                    .put("trimfan.candidate_count", result.snapshot().getCandidateCount())
                    .put("trimfan.complete", result.isComplete())
                    .put("trimfan.late", late)
                    .build();
            List<PartitionSpan> partitions = listPartitions(result, timing.engine());
            executor.execute(() -> emitSpans(parent, attributes, failed, timing, partitions));
        }
    }

    private static List<PartitionSpan> listPartitions(ScoreResult result, Timeline timeline) {
        List<PartitionSpan> spans = new ArrayList<>();
        for (PartitionResult partition : result.results()) {
            Attributes attributes = Attributes.builder()
                    .put("trimfan.partition", partition.partition())
                    .put("trimfan.leaf_id", partition.leafId())
                    .put("trimfan.model", partition.model())
                    .put("trimfan.version", partition.version())
                    .build();
            spans.add(new PartitionSpan(attributes, timeline.answerNanos().get(spans.size()), false));
        }
        for (MissingPartition missing : result.missingPartitions()) {
            Attributes attributes = Attributes.builder()
                    .put("trimfan.partition", missing.partition())
                    .put("error.type", missing.reason().name())
                    .build();
            spans.add(new PartitionSpan(attributes, timeline.endNanos(), true));
        }
        return spans;
    }

    private void emitSpans(
            Context parent,
            Attributes attributes,
            boolean failed,
            RequestTiming timing,
            List<PartitionSpan> partitions) {
        Span request = tracer.spanBuilder(ScoringGrpc.getScoreMethod().getFullMethodName())
                .setParent(parent)
                .setSpanKind(SpanKind.SERVER)
                .setAllAttributes(attributes)
                .setStartTimestamp(timing.toTime(timing.startNanos()))
                .startSpan()
                .setStatus(failed ? StatusCode.ERROR : StatusCode.UNSET);
        Context context = parent.with(request);
        for (RequestTiming.Stage stage : timing.listStages()) {
            Span span = tracer.spanBuilder(stage.name())
                    .setParent(context)
                    .setStartTimestamp(timing.toTime(stage.startNanos()))
                    .startSpan();
            String fetchError = timing.engine().fetchError();
            if (fetchError != null && stage.name().equals("fetch")) {
                span.setStatus(StatusCode.ERROR, fetchError);
            }
            span.end(timing.toTime(stage.endNanos()));
        }
        for (PartitionSpan partition : partitions) {
            tracer.spanBuilder("partition")
                    .setParent(context)
                    .setSpanKind(SpanKind.CLIENT)
                    .setAllAttributes(partition.attributes())
                    .setStartTimestamp(timing.toTime(timing.engine().fanOutNanos()))
                    .startSpan()
                    .setStatus(partition.missing() ? StatusCode.ERROR : StatusCode.UNSET)
                    .end(timing.toTime(partition.endNanos()));
        }
        request.end(timing.endTime());
    }

    /** Sends the remaining spans, but does not wait long for a collector that is down. */
    @Override
    public void close() {
        executor.close();
        var _ = provider.shutdown().join(CLOSE_TIMEOUT.toMillis(), MILLISECONDS);
    }
}
