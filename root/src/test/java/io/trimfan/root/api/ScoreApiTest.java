package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.JSON_REQUEST;
import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static io.trimfan.root.api.ApiFixture.assertError;
import static io.trimfan.root.api.ApiFixture.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Strings;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScoreApiTest extends AbstractApiTest {
    private static final SignatureId SIGNATURE_ID =
            FakeScoringService.CATALOG.getUnionSignature().getId();

    private static final ScoreRequest LARGE_REQUEST = ScoreRequest.newBuilder()
            .setUserId(1)
            .addAllCandidateIds(Collections.nCopies(5_000, 1L))
            .build();

    @Test
    void jsonResponseListsScoresAndEverythingMissing() {
        String body = api.postJson("/v1/score", """
                {"features":{"hour":13,"affinity":[0.5,null]},"user_id":9007199254740993,"candidate_ids":["3",-1],
                 "partitions":["p0","p1"],"debug":true}
                """).body();

        assertThat(parseJson(body)).isEqualTo(parseJson("""
                {"request_id":"c41d","complete":false,
                 "results":[{"partition":"p0","model":"click","version":"7","signature_id":"%s","leaf_id":"p0-1",
                             "scores":[0.75,null],"unscored":[{"index":1,"reason":"ENTITY_NOT_FOUND","feature":"ctr"}]}],
                 "missing_partitions":[{"partition":"p1","reason":"DEADLINE_EXCEEDED"}],
                 "user_revision":null,"candidate_revisions":["9223372036854775807",null],
                 "user_cold_start":true,"cold_start_indexes":[0,1],
                 "debug_inputs":[
                   {"id":"3","age":30,"hour":13,"ctr":null,"is_video":true,"embedding":[0.0,1.0],"affinity":0.5,
                    "_absent":["recent_ids"]},
                   {"id":"-1","age":30,"hour":13,"embedding":[0.0,1.0],"affinity":null,
                    "_absent":["recent_ids","ctr","is_video"]}]}
                """.formatted(SIGNATURE_ID)));
        ScoreQuery query = api.service.queries.remove();
        assertThat(query.userId()).isEqualTo(9007199254740993L);
        assertThat(query.timeout()).hasMillis(120);
        assertThat(query.partitions()).containsExactly("p0", "p1");
    }

    @Test
    void grpcResponseListsScoresAndEverythingMissing() throws IOException {
        ScoreRequest request =
                REQUEST.toBuilder().addCandidateIds(-1).addModels("click").build();

        assertThat(api.callScore(request))
                .isEqualTo(TextFormat.parse("""
                request_id: "c41d"
                results { partition: "p0" model: "click" version: "7" signature_id: "%s" leaf_id: "p0-1"
                          scores: [0.5, nan] unscored { index: 1 reason: "ENTITY_NOT_FOUND" feature: "ctr" } }
                missing_partitions { partition: "p1" reason: "DEADLINE_EXCEEDED" }
                candidate_revisions: [9223372036854775807, 0]
                user_cold_start: true
                cold_start_indexes: [0, 1]
                """.formatted(SIGNATURE_ID), ScoreResponse.class));
        assertThat(api.service.queries.remove().models()).containsExactly("click");
        assertThat(api.callScore(request.toBuilder().setDebug(true).build()).getDebugInputsList())
                .extracting(row -> parseJson(row).get("id").asText())
                .containsExactly("2", "-1");
    }

    @Test
    void earlierOfGrpcDeadlineAndDeadlineFieldApplies() {
        api.callScore(REQUEST.toBuilder().setDeadlineMs(50).build());
        assertThat(api.service.queries.remove().timeout()).hasMillis(50);

        api.callScore(
                REQUEST.toBuilder().setDeadlineMs(ApiLimits.MAX_DEADLINE_MILLIS).build());
        assertThat(api.service.queries.remove().timeout()).isBetween(TIMEOUT.dividedBy(2), TIMEOUT);
    }

    @Test
    void unknownFeatureIsNeverIgnored() {
        String json = "{\"user_id\":1,\"features\":{\"größe\":[[1]],\"hour\":2},\"candidate_ids\":[2]}";
        ScoreRequest request = REQUEST.toBuilder()
                .putFeatures("größe", FeatureColumn.getDefaultInstance())
                .build();
        assertError(api.postJson("/v1/score", json), 400, "INVALID_ARGUMENT", "'größe' is not in the catalog");
        assertError(() -> api.callScore(request), Status.Code.INVALID_ARGUMENT, "'größe' is not in the catalog");

        api.service.catalogCurrent = false;
        assertError(api.postJson("/v1/score", json), 503, "UNAVAILABLE", "'größe'");
        assertError(() -> api.callScore(request), Status.Code.UNAVAILABLE, "'größe'");
        assertThat(api.service.queries).isEmpty();
    }

    @Test
    void oversizedRequestsAreRefusedAndConnectionsStayUsable() {
        ScoreRequest largest = ScoreRequest.newBuilder()
                .setUserId(1)
                .addAllCandidateIds(Collections.nCopies(ApiLimits.MAX_ENTITY_COUNT, 1L))
                .build();
        ScoreRequest tooLong = REQUEST.toBuilder()
                .addModels("x".repeat(ApiLimits.MAX_BODY_BYTES))
                .build();
        String tooMany = "{\"candidate_ids\":[" + "1,".repeat(ApiLimits.MAX_ENTITY_COUNT) + "1]}";

        assertError(api.postJson("/v1/score", tooMany), 413, "TOO_LARGE", "limit of 20000");
        assertError(
                () -> api.callScore(largest.toBuilder().addCandidateIds(1).build()),
                Status.Code.RESOURCE_EXHAUSTED,
                "limit of 20000");
        assertError(
                api.postJson("/v1/score", " ".repeat(ApiLimits.MAX_BODY_BYTES + 1)),
                413,
                "TOO_LARGE",
                "16777216 bytes");
        assertThatThrownBy(() -> api.callScore(tooLong))
                .isInstanceOfSatisfying(
                        StatusRuntimeException.class,
                        error -> assertThat(error.getTrailers().toString()).contains("grpc-retry-pushback-ms=-1"));
        // More bytes in total than the shared budget, which each failed call must therefore return.
        for (int index = 0; index <= RootMemory.MAX_BODY_BYTES / ApiLimits.MAX_BODY_BYTES; index++) {
            assertError(() -> api.callScore(tooLong), Status.Code.RESOURCE_EXHAUSTED, "16777216 bytes");
        }
        assertThat(api.callScore(largest).getResults(0).getScoresCount()).isEqualTo(ApiLimits.MAX_ENTITY_COUNT);
        assertThat(api.postJson("/v1/score", Strings.padEnd(JSON_REQUEST, ApiLimits.MAX_BODY_BYTES, ' '))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void overloadIsRefusedBeforeBodyArrives() throws IOException {
        api.service.overloaded = true;

        try (Socket socket = sendIncompleteRequest()) {
            assertThat(readStatusLine(socket)).startsWith("HTTP/1.1 429");
        }
        assertError(api.postJson("/v1/score", "not JSON"), 429, "RESOURCE_EXHAUSTED", "overloaded");
        assertThat(api.fetchPath("/metrics").body())
                .contains(
                        "trimfan_api_errors_total{code=\"RESOURCE_EXHAUSTED\",method=\"Score\",protocol=\"json\"} 2.0");
    }

    @Test
    void responseThatBecomesLateWhileItIsEncodedIsRefused() {
        AtomicInteger checkCount = new AtomicInteger();
        api.service.deadlineCheck = () -> {
            if (checkCount.incrementAndGet() == 2) {
                throw new TrimfanException(TrimfanException.Code.RESOURCE_EXHAUSTED, "missed the deadline");
            }
        };

        assertError(
                api.postJson("/v1/score", "{\"user_id\":1,\"candidate_ids\":[1]}"),
                429,
                "RESOURCE_EXHAUSTED",
                "missed the deadline");
        assertThat(api.fetchPath("/metrics").body()).contains("trimfan_api_late_responses_total 1.0");
    }

    @Test
    void refusalsDoNotDisturbAdmittedCallOnSameConnection() throws Exception {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        Future<ScoreResponse> admitted = startBlockedCall(gate);
        api.service.overloaded = true;

        // Several times the connection's flow-control window.
        List<Future<ScoreResponse>> refused =
                Stream.generate(() -> startCall(LARGE_REQUEST)).limit(1_000).toList();
        for (Future<ScoreResponse> call : refused) {
            assertThatThrownBy(call::get).hasMessageContaining("RESOURCE_EXHAUSTED: the root is overloaded");
        }
        gate.complete(null);
        assertThat(admitted.get().getResultsCount()).isOne();
        api.service.overloaded = false;
        assertThat(api.callScore(LARGE_REQUEST).getResultsCount()).isOne();
    }

    @Test
    void cancellingUnreadResponsesDoesNotCloseConnection() throws Exception {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        Future<ScoreResponse> admitted = startBlockedCall(gate);
        // Larger than the client's flow-control window, so part of each response is still queued when it is cancelled.
        ScoreResult result = FakeScoringService.createResult(
                new ScoreQuery(1, new long[10_000], InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));
        api.service.responder = _ -> CompletableFuture.completedFuture(result);

        for (int index = 0; index < 500; index++) {
            ClientCall<ScoreRequest, ScoreResponse> call =
                    api.channel.newCall(ScoringGrpc.getScoreMethod(), CallOptions.DEFAULT);
            CompletableFuture<Metadata> headers = new CompletableFuture<>();
            call.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onHeaders(Metadata metadata) {
                            headers.complete(metadata);
                        }

                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            headers.completeExceptionally(status.asException());
                        }
                    },
                    new Metadata());
            call.sendMessage(REQUEST);
            call.halfClose();
            headers.join();
            call.cancel("cancelled by the test", null);
        }
        gate.complete(null);
        assertThat(admitted.get().getResultsCount()).isOne();
    }

    @Test
    void abandonedOrStalledUploadReleasesItsPermit() throws IOException {
        try (Socket _ = sendIncompleteRequest()) {
            await().atMost(TIMEOUT).until(() -> api.service.heldPermitCount.get() == 1);
        }
        try (Socket socket = sendIncompleteRequest()) {
            assertThat(readStatusLine(socket)).startsWith("HTTP/1.1 408");
            assertThat(api.service.heldPermitCount).hasValue(0);
        }
    }

    @Test
    void unexpectedFailureIsNotExposedToClient() {
        api.service.responder = _ -> CompletableFuture.failedFuture(new IllegalStateException("injected by a test"));

        assertError(api.postJson("/v1/score", JSON_REQUEST), 500, "INTERNAL", "the root's log has the cause");
        assertError(() -> api.callScore(REQUEST), Status.Code.INTERNAL, "the root's log has the cause");
    }

    @Test
    void drainAnswersCallsInProgressAndRefusesNewConnections() throws Exception {
        int port = api.server.getPort();
        CompletableFuture<Void> gate = new CompletableFuture<>();
        Future<ScoreResponse> call = startBlockedCall(gate);

        Thread closer = Thread.ofPlatform().start(api.server::close);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(
                                () -> new Socket(InetAddress.getLoopbackAddress(), port).close())
                        .isInstanceOf(ConnectException.class));
        // Longer than Armeria takes to abort a call that it does not know of.
        assertThat(closer.join(Duration.ofSeconds(6))).isFalse();
        gate.complete(null);

        assertThat(call.get().getResultsCount()).isOne();
        assertThat(closer.join(TIMEOUT)).isTrue();
    }

    @Test
    void drainAnswersASlowCallOnAConnectionThatSendsMore() throws Exception {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        Future<ScoreResponse> slowCall = startBlockedCall(gate);
        int port = api.server.getPort();
        Thread closer = Thread.ofPlatform().start(api.server::close);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(
                                () -> new Socket(InetAddress.getLoopbackAddress(), port).close())
                        .isInstanceOf(ConnectException.class));

        var _ = startCall(REQUEST);
        // Longer than Armeria's default drain duration of 1 s.
        var _ = closer.join(Duration.ofSeconds(2));
        gate.complete(null);

        assertThat(slowCall.get().getResultsCount()).isOne();
        assertThat(closer.join(TIMEOUT)).isTrue();
    }

    @Test
    void clientRequestIdIsValidUnicodeOfLimitedLength() {
        String format = "{\"user_id\":1,\"candidate_ids\":[2],\"client_request_id\":\"%s\"}";
        assertThat(api.postJson("/v1/score", format.formatted("😀".repeat(256))).statusCode())
                .isEqualTo(200);
        assertError(
                api.postJson("/v1/score", format.formatted("😀".repeat(257))),
                400,
                "INVALID_ARGUMENT",
                "has 257 characters");
        assertError(
                api.postJson("/v1/score", format.formatted("feed-\\ud83d")),
                400,
                "INVALID_ARGUMENT",
                "unpaired surrogate");
    }

    @Test
    void debugLimitCountsBytes() {
        Feature caption = Feature.of("caption", Scope.CONTEXT, ValueType.STRING);
        api.service.catalog = api.service.catalog.merge(Catalog.of(List.of(caption.withGroup("text"))));
        // 24 million characters, and 72 million bytes.
        String request = "{\"user_id\":1,\"debug\":true,\"candidate_ids\":%s,\"features\":{\"caption\":\"%s\"}}"
                .formatted(Collections.nCopies(1_200, 2), "漢".repeat(20_000));

        assertThat(api.postJson("/v1/score", request).statusCode()).isEqualTo(413);
    }

    private Future<ScoreResponse> startCall(ScoreRequest request) {
        return ScoringGrpc.newFutureStub(api.channel).withDeadlineAfter(TIMEOUT).score(request);
    }

    private Future<ScoreResponse> startBlockedCall(CompletableFuture<Void> gate) {
        api.service.responder = query -> gate.thenApply(_ -> FakeScoringService.createResult(query));
        Future<ScoreResponse> call = startCall(REQUEST);
        await().atMost(TIMEOUT).until(() -> !api.service.queries.isEmpty());
        return call;
    }

    private Socket sendIncompleteRequest() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort());
        socket.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
        socket.getOutputStream()
                .write("POST /v1/score HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{".getBytes(UTF_8));
        return socket;
    }

    private static String readStatusLine(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }
}
