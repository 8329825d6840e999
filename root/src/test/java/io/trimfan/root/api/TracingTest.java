package io.trimfan.root.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.ImmutableLongArray;
import com.linecorp.armeria.common.HttpResponse;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import io.trimfan.node.Credentials;
import io.trimfan.root.api.http.ClientPort;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import io.trimfan.root.trace.TraceExporter;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TracingTest {
    private static final String TRACE_ID = "0af7651916cd43dd8448eb211c80319c";
    private static final String PARENT_ID = "b7ad6b7169203331";
    // Long enough that no response is late.
    private static final String REQUEST = "{\"user_id\":1,\"candidate_ids\":[2],\"deadline_ms\":600000}";

    private final List<SpanData> spans = new CopyOnWriteArrayList<>();
    private final TraceExporter traces = new TraceExporter(new CollectingExporter(), "r0");

    @TempDir
    private Path directory;

    @Test
    void spansContinueTheCallersTrace() {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE, traces)) {
            api.postJson("/v1/score", REQUEST, "traceparent", createTraceparent(TRACE_ID, "01"));
        }
        traces.close();
        SpanData request = spans.getLast();
        assertThat(request.getName()).isEqualTo("trimfan.v1.Scoring/Score");
        assertThat(request.getParentSpanId()).isEqualTo(PARENT_ID);
        assertThat(spans).allMatch(span -> span.getTraceId().equals(TRACE_ID));
        assertThat(spans.subList(0, spans.size() - 1))
                .allMatch(span -> span.getParentSpanId().equals(request.getSpanId()))
                .allMatch(span -> span.getStartEpochNanos() >= request.getStartEpochNanos()
                        && span.getEndEpochNanos() <= request.getEndEpochNanos())
                .extracting(SpanData::getName)
                .containsExactly("upload", "queue", "fetch", "send", "leaf", "respond", "partition", "partition");
        assertThat(spans.get(6).getAttributes().toString()).contains("p0-1", "click");
        assertThat(spans.get(7).getAttributes().toString()).contains("p1", "DEADLINE_EXCEEDED");
    }

    @ParameterizedTest
    @CsvSource({"01, false, true", "00, false, false", "invalid, false, false", "00, true, true", "invalid, true, true"
    })
    void sampledAndIncompleteRequestsAreExported(String flags, boolean missing, boolean exported) {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE, traces)) {
            if (!missing) {
                api.service.responder = query -> CompletableFuture.completedFuture(createResultOfTwoLeaves(query));
            }
            assertThat(api.postJson("/v1/score", REQUEST, "traceparent", createTraceparent(TRACE_ID, flags))
                            .statusCode())
                    .isEqualTo(200);
        }
        traces.close();
        assertThat(spans).hasSize(exported ? 9 : 0);
    }

    @Test
    void headerNamesTheStagesAndTheSlowestLeaf() {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE)) {
            assertThat(fetchHeader(api)).contains("leaf;dur=0.0;desc=\"p1\"");
            api.service.responder = query -> CompletableFuture.completedFuture(createResultOfTwoLeaves(query));
            assertThat(fetchHeader(api))
                    .matches(
                            "upload;dur=[\\d.]+, queue;dur=[\\d.]+, fetch;dur=1.5, send;dur=0.5, leaf;dur=7.0;desc=\"p1-0\", "
                                    + "respond;dur=[\\d.]+, total;dur=[\\d.]+, start;desc=\"\\d{16}\"");
        }
    }

    @Test
    void spansReachAnOtlpEndpoint() {
        Queue<String> bodies = new ConcurrentLinkedQueue<>();
        try (ClientPort collector = new ClientPort(
                        HostAndPort.fromParts("127.0.0.1", 0),
                        null,
                        (builder, _) -> builder.service(
                                "/v1/traces",
                                (_, request) ->
                                        HttpResponse.of(request.aggregate().thenApply(body -> {
                                            bodies.add(HexFormat.of()
                                                    .formatHex(body.content().array()));
                                            return HttpResponse.of(200);
                                        }))));
                TraceExporter otlp = TraceExporter.createOtlp(
                        URI.create("http://127.0.0.1:%d/v1/traces".formatted(collector.getPort())), "r0");
                ApiFixture api = new ApiFixture(directory, Credentials.NONE, otlp)) {
            api.postJson("/v1/score", REQUEST, "traceparent", createTraceparent(TRACE_ID, "01"));
            await().atMost(ApiFixture.TIMEOUT).until(() -> bodies.stream().anyMatch(body -> body.contains(TRACE_ID)));
        }
        assertThatThrownBy(() -> TraceExporter.createOtlp(URI.create("collector:4318"), "r0"))
                .hasMessageContaining("otlp-endpoint='collector:4318'");
    }

    private static String fetchHeader(ApiFixture api) {
        return api.postJson("/v1/score", REQUEST)
                .headers()
                .firstValue("server-timing")
                .orElseThrow();
    }

    private static String createTraceparent(String traceId, String flags) {
        return String.join("-", "00", traceId, PARENT_ID, flags);
    }

    private static ScoreResult createResultOfTwoLeaves(ScoreQuery query) {
        ScoreResult result = FakeScoringService.createResult(query);
        PartitionResult first = result.results().getFirst();
        PartitionResult second =
                new PartitionResult("p1", "click", "7", first.signature(), "p1-0", first.scores(), List.of());
        long start = System.nanoTime();
        Timeline timeline = new Timeline(
                start,
                start + 1_500_000,
                start + 2_000_000,
                start + 9_000_000,
                ImmutableLongArray.of(start + 3_000_000, start + 9_000_000));
        return new ScoreResult(result.requestId(), List.of(first, second), List.of(), result.snapshot(), timeline);
    }

    private final class CollectingExporter implements SpanExporter {
        @Override
        public CompletableResultCode export(Collection<SpanData> batch) {
            spans.addAll(batch);
            return CompletableResultCode.ofSuccess();
        }

        @Override
        public CompletableResultCode flush() {
            return CompletableResultCode.ofSuccess();
        }

        @Override
        public CompletableResultCode shutdown() {
            return CompletableResultCode.ofSuccess();
        }
    }
}
