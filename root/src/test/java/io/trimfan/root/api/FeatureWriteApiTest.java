package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.assertError;
import static io.trimfan.root.api.ApiFixture.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.TextFormat;
import io.grpc.Status;
import io.trimfan.api.v1.DeleteEntitiesRequest;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.WriteFeaturesRequest;
import io.trimfan.api.v1.WriteFeaturesResponse;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.ColdStartRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.root.scoring.ScoreResult;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FeatureWriteApiTest extends AbstractApiTest {
    @Test
    void bothProtocolsWriteSameValues() throws IOException {
        JsonNode jsonRevisions =
                parseJson(api.postJson("/v1/features/write", """
                {"rows":[{"is_video":true,"embedding":[1,2],"id":"1"},{"id":2,"ctr":0.5,"is_video":false,"embedding":[3,4]}],
                 "scope":"candidate","groups":["default","vision"]}
                """).body()).get("revisions");
        WriteFeaturesResponse grpcResponse = FeaturesGrpc.newBlockingStub(api.channel)
                .writeFeatures(TextFormat.parse("""
                scope: ENTITY_SCOPE_CANDIDATE groups: ["default", "vision"] ids: [3, 4]
                features { key: "ctr" value { floats: 0.5 null_indexes: 0 } }
                features { key: "is_video" value { bools: [true, false] } }
                features { key: "embedding" value { doubles: [1, 2, 3, 4] } }
                """, WriteFeaturesRequest.class));

        Row[] rows = fetchRows(Scope.CANDIDATE, 1, 2, 3, 4);
        assertThat(rows[0].toValues()).isEqualTo(rows[2].toValues()).containsEntry("ctr", FeatureValue.NULL);
        assertThat(rows[1].toValues()).isEqualTo(rows[3].toValues());
        assertThat(rows[1].toValues().get("embedding")).hasToString("float32[3.0, 4.0]");
        assertThat(jsonRevisions.get(1).textValue()).isEqualTo(Long.toString(rows[1].getRevision()));
        assertThat(grpcResponse.getRevisionsList()).containsExactly(rows[2].getRevision(), rows[3].getRevision());
        assertThat(api.service.invalidatedIds).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void skippedNamesEachGroupOfAnUpdateThatDidNotApply() {
        long nowMillis = System.currentTimeMillis();
        var _ = api.postJson("/v1/features/write", """
                {"scope":"candidate","groups":["default"],"event_time_ms":%d,"rows":[{"id":1,"is_video":true}]}""".formatted(nowMillis - 1));

        JsonNode response = parseJson(api.postJson("/v1/features/update", """
                {"scope":"candidate","rows":[{"id":1,"ctr":0.5,"embedding":[1,2],"event_time_ms":%d},
                                             {"id":1,"ctr":0.1,"embedding":[1,2],"event_time_ms":%d},
                                             {"id":1,"ctr":0.1,"embedding":[1,2]}]}""".formatted(nowMillis, nowMillis - 2))
                .body());

        assertThat(response.get("skipped")).isEqualTo(parseJson("""
                [{"index":0,"id":"1","reason":"NOTHING_TO_UPDATE","group":"vision"},
                 {"index":1,"id":"1","reason":"STALE_EVENT","group":"default"},
                 {"index":1,"id":"1","reason":"NOTHING_TO_UPDATE","group":"vision"},
                 {"index":2,"id":"1","reason":"NOTHING_TO_UPDATE"}]"""));
        assertThat(response.get("revisions")).extracting(JsonNode::isNull).containsExactly(false, true, true);
        assertThat(fetchRows(Scope.CANDIDATE, 1)[0].toValues().get("ctr")).hasToString("float32[0.5]");
    }

    @Test
    void bothProtocolsCreateAMissingGroupAndCountTtlsFromTheEventTime() throws IOException {
        long eventMillis = System.currentTimeMillis() - 7_200_000;
        String update =
                "{\"scope\":\"user\",\"event_time_ms\":%d,\"create_missing\":true,\"ttl_s\":%d,\"rows\":[{\"id\":%d,\"age\":20}]}";
        String write =
                "{\"scope\":\"user\",\"event_time_ms\":%d,\"ttl_from_event_time\":%b,\"ttl_s\":3600,\"rows\":[{\"id\":%d,\"age\":20}]}";
        String message = "scope: ENTITY_SCOPE_USER event_time_ms: %d features { key: \"age\" value { ints: 20 } } %s";
        var stub = FeaturesGrpc.newBlockingStub(api.channel);

        var _ = api.postJson("/v1/features/update", update.formatted(eventMillis, 36_000, 1));
        var _ = api.postJson("/v1/features/write", write.formatted(eventMillis, false, 2));
        var _ = stub.updateFeatures(TextFormat.parse(
                message.formatted(eventMillis, "ids: 3 create_missing: true"), WriteFeaturesRequest.class));
        var _ = stub.writeFeatures(
                TextFormat.parse(message.formatted(eventMillis, "ids: 4 ttl_s: 3600"), WriteFeaturesRequest.class));
        assertThat(api.postJson("/v1/features/update", update.formatted(eventMillis, 3600, 5))
                        .body())
                .contains("NOTHING_TO_UPDATE");
        assertThat(api.postJson("/v1/features/write", write.formatted(eventMillis, true, 6))
                        .statusCode())
                .isEqualTo(200);
        var _ = stub.writeFeatures(TextFormat.parse(
                message.formatted(eventMillis, "ids: 7 ttl_s: 3600 ttl_from_event_time: true"),
                WriteFeaturesRequest.class));

        assertThat(fetchRows(Scope.USER, 1, 2, 3, 4))
                .allSatisfy(
                        row -> assertThat(row.toValues().get("age").toString()).contains("20"));
        assertThat(fetchRows(Scope.USER, 5, 6, 7)).containsOnlyNulls();
    }

    @Test
    void optionsWithoutAnEffectAreRefused() {
        String format =
                "{\"scope\":\"candidate\",\"groups\":[\"default\"],\"%s\":true,\"rows\":[{\"id\":1,\"is_video\":true}]}";

        assertError(
                api.postJson("/v1/features/write", format.formatted("create_missing")),
                400,
                "INVALID_ARGUMENT",
                "only to an update");
        assertError(
                api.postJson("/v1/features/update", format.formatted("ttl_from_event_time")),
                400,
                "INVALID_ARGUMENT",
                "has no effect");
        assertError(
                api.postJson("/v1/features/update", format.formatted("create_missing")),
                400,
                "INVALID_ARGUMENT",
                "needs a cold-start row");
    }

    @Test
    void badRowFailsWholeBatch() {
        assertError(
                api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"age":20},{"id":2,"age":200}]}
                """),
                400,
                "INVALID_ARGUMENT",
                "row 1: value 200 does not fit feature 'age'");
        assertError(
                api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"age":20},{"age":20}]}
                """), 400, "INVALID_ARGUMENT", "row 1: the key 'id' is required");
        assertError(
                api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"age":20,"ctr":1}]}
                """),
                400,
                "INVALID_ARGUMENT",
                "feature 'ctr' is not in the user groups [default]");
        assertError(api.postJson("/v1/features/write", """
                {"scope":"candidate","rows":[]}
                """), 400, "INVALID_ARGUMENT", "[default, vision]");
        WriteFeaturesRequest withoutAge = WriteFeaturesRequest.newBuilder()
                .setScope(EntityScope.ENTITY_SCOPE_USER)
                .addIds(1)
                .build();
        assertError(
                () -> FeaturesGrpc.newBlockingStub(api.channel).writeFeatures(withoutAge),
                Status.Code.INVALID_ARGUMENT,
                "'age' is missing");

        assertThat(fetchRows(Scope.USER, 1, 2)).containsOnlyNulls();
    }

    @Test
    void rowsKeepTheirEventTimesAfterAnotherGroupGetsAFeatureOfThatName() throws IOException {
        Feature time = Feature.of("event_time_ms", Scope.USER, ValueType.INT64).withGroup("activity");
        api.service.catalog = api.service.catalog.merge(Catalog.of(List.of(time)));

        JsonNode response = parseJson(api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"age":20,"event_time_ms":1}]}
                """).body());
        api.postJson("/v1/features/write", """
                {"scope":"user","groups":["activity"],"rows":[{"id":2,"event_time_ms":1}]}
                """);

        assertThat(response.findValuesAsText("reason")).containsExactly("EVENT_TOO_OLD");
        assertThat(fetchRows(Scope.USER, 2)[0].toValues())
                .containsEntry("event_time_ms", FeatureValue.ofLongs(time, 1));
    }

    @Test
    void writersThatOmitGroupsKeepWorkingAfterAGroupIsAdded() throws IOException {
        Feature country = Feature.of("country", Scope.USER, ValueType.INT32).withGroup("geo");
        api.service.catalog = api.service.catalog.merge(Catalog.of(List.of(country)));

        api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"age":20}]}
                """);
        FeaturesGrpc.newBlockingStub(api.channel).writeFeatures(TextFormat.parse("""
                scope: ENTITY_SCOPE_USER ids: 2 features { key: "age" value { ints: 20 } }
                """, WriteFeaturesRequest.class));

        assertThat(fetchRows(Scope.USER, 1, 2))
                .allSatisfy(
                        row -> assertThat(row.toValues().get("age").getLong(0)).isEqualTo(20));
        assertError(
                api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"country":3}]}
                """),
                400,
                "INVALID_ARGUMENT",
                "'country' is not in the user groups [default]");
    }

    @Test
    void bothProtocolsDeleteEntities() {
        api.postJson("/v1/features/write", """
                {"scope":"user","rows":[{"id":1,"age":1},{"id":2,"age":2},{"id":3,"age":3}]}
                """);
        api.service.invalidatedIds.clear();

        assertThat(api.postJson("/v1/entities/delete", "{\"scope\":\"user\",\"ids\":[\"1\",9]}")
                        .body())
                .isEqualTo("{\"deleted_count\":1,\"skipped\":[]}");
        DeleteEntitiesRequest request = DeleteEntitiesRequest.newBuilder()
                .setScope(EntityScope.ENTITY_SCOPE_USER)
                .addIds(2)
                .build();
        assertThat(FeaturesGrpc.newBlockingStub(api.channel)
                        .deleteEntities(request)
                        .getDeletedCount())
                .isOne();
        assertThat(fetchRows(Scope.USER, 1, 2, 3)).extracting(Objects::nonNull).containsExactly(false, false, true);
        assertThat(api.service.invalidatedIds).containsExactly(1L, 9L, 2L);
    }

    @Test
    void pipelinedChangesApplyInTheirOrder() throws IOException {
        int pairCount = 10;
        StringBuilder calls = new StringBuilder();
        for (int id = 0; id < pairCount; id++) {
            // The padding moves the first call of each pair off the event loop.
            String write = "{\"scope\":\"user\",%s\"rows\":[{\"id\":%d,\"age\":1}]}".formatted(" ".repeat(1 << 20), id);
            calls.append(formatCall("/v1/features/write", write, "keep-alive"));
            calls.append(formatCall("/v1/features/write", "{}", "keep-alive"));
            calls.append(formatCall(
                    "/v1/entities/delete",
                    "{\"scope\":\"user\",\"ids\":[%d]}".formatted(id),
                    id == pairCount - 1 ? "close" : "keep-alive"));
        }
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            socket.setSoTimeout((int) ApiFixture.TIMEOUT.toMillis());
            socket.getOutputStream().write(calls.toString().getBytes(UTF_8));
            String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertThat(Pattern.compile("\"deleted_count\":1").matcher(responses).results())
                    .hasSize(pairCount);
        }

        assertThat(fetchRows(Scope.USER, LongStream.range(0, pairCount).toArray()))
                .containsOnlyNulls();
    }

    @Test
    void writeWhoseRowsAreTooLargeIsRefused() {
        List<Feature> features = IntStream.range(0, 64_000)
                .mapToObj(index -> new Feature("f" + index, Scope.USER, ValueType.BOOL, 0, false, true, "wide"))
                .toList();
        api.service.catalog = Catalog.of(features);

        assertError(
                api.postJson(
                        "/v1/features/write",
                        "{\"scope\":\"user\",\"rows\":%s}".formatted(Collections.nCopies(20_000, "{\"id\":1}"))),
                413,
                "TOO_LARGE",
                "limit of 134217728 bytes");
    }

    @Test
    void failedWriteKeepsCachedRows() {
        api.store.close();

        assertThat(api.postJson("/v1/entities/delete", "{\"scope\":\"user\",\"ids\":[1]}")
                        .statusCode())
                .isEqualTo(503);
        assertThat(api.service.invalidatedIds).isEmpty();
    }

    @Test
    void outdatedCatalogGivesNoWriteItsDefaultTtl() {
        api.service.catalog = api.service.catalog.merge(api.service.catalog.parseAdditions(
                "{\"expiry\":[{\"scope\":\"user\",\"group\":\"default\",\"ttl_s\":3600}]}".getBytes(UTF_8)));
        api.service.catalogCurrent = false;
        String format = "{\"scope\":\"user\",%s\"rows\":[{\"id\":1,\"age\":20}]}";

        assertError(api.postJson("/v1/features/write", format.formatted("")), 503, "UNAVAILABLE", "set ttl_s");
        assertThat(fetchRows(Scope.USER, 1)).containsOnlyNulls();
        assertThat(api.postJson("/v1/features/write", format.formatted("\"ttl_s\":3600,"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(api.postJson("/v1/features/update", format.formatted("")).statusCode())
                .isEqualTo(200);
    }

    @Test
    void writeThatIsRedeliveredAfterItsDefaultTtlHasChangedRestoresNothing() {
        String format = "{\"scope\":\"user\",\"event_time_ms\":%d,\"rows\":[{\"id\":1,\"age\":%d}]}";
        long eventMillis = System.currentTimeMillis();
        setDefaultUserTtl(1);
        assertThat(api.postJson("/v1/features/write", format.formatted(eventMillis, 20))
                        .body())
                .doesNotContain("STALE_EVENT");
        await().atMost(Duration.ofMinutes(1)).until(() -> fetchRows(Scope.USER, 1)[0] == null);

        for (int ttlSeconds : new int[] {3600, 0}) {
            setDefaultUserTtl(ttlSeconds);
            assertThat(api.postJson("/v1/features/write", format.formatted(eventMillis, 20))
                            .body())
                    .contains("STALE_EVENT");
        }
        assertThat(fetchRows(Scope.USER, 1)).containsOnlyNulls();
        var _ = api.postJson("/v1/features/write", format.formatted(eventMillis, 21));
        assertThat(fetchRows(Scope.USER, 1)).doesNotContainNull();
    }

    private void setDefaultUserTtl(int ttlSeconds) {
        api.service.catalog = api.service.catalog.merge(api.service.catalog.parseAdditions(
                "{\"expiry\":[{\"scope\":\"user\",\"group\":\"default\",\"ttl_s\":%d}]}"
                        .formatted(ttlSeconds)
                        .getBytes(UTF_8)));
    }

    @Test
    void omittedRetiredFeatureIsAbsentFromDebugInputs() {
        api.service.catalog = api.service.catalog.withRetiredNames(List.of("age"));
        assertThat(api.postJson("/v1/features/write", "{\"scope\":\"user\",\"rows\":[{\"id\":1}]}")
                        .statusCode())
                .isEqualTo(200);
        FetchedRows user = FetchedRows.of(1, fetchRows(Scope.USER, 1)[0]);
        api.service.responder = query -> {
            ScoreResult result = FakeScoringService.createResult(query);
            FeatureSnapshot snapshot =
                    new FeatureSnapshot(user, result.snapshot().candidates(), query.features(), ColdStartRows.NONE);
            return CompletableFuture.completedFuture(
                    new ScoreResult(result.requestId(), result.results(), List.of(), snapshot, result.timeline()));
        };

        JsonNode inputs = parseJson(api.postJson("/v1/score", "{\"user_id\":1,\"candidate_ids\":[2],\"debug\":true}")
                        .body())
                .get("debug_inputs")
                .get(0);

        assertThat(inputs.has("age")).isFalse();
        assertThat(inputs.get("_absent")).map(JsonNode::asText).contains("age");
    }

    @Test
    void requestThatExpectsContinueIsNotUpgraded() throws IOException {
        String body = "{\"scope\":\"user\",\"ids\":[1]}";
        String call = formatCall(
                "/v1/entities/delete",
                body,
                "Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: \r\nExpect: 100-continue");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.server.getPort())) {
            socket.setSoTimeout((int) ApiFixture.TIMEOUT.toMillis());
            BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            socket.getOutputStream().write(call.replace(body, "").getBytes(UTF_8));
            assertThat(reader.readLine()).isEqualTo("HTTP/1.1 100 Continue");

            socket.getOutputStream().write(body.getBytes(UTF_8));
            assertThat(reader.lines().filter(line -> line.startsWith("HTTP/")).findFirst())
                    .contains("HTTP/1.1 200 OK");
        }
    }

    @Test
    void updateWithoutGroupsRefusesAnEventTimeThatMayBeAFeature() {
        Feature time = Feature.of("event_time_ms", Scope.USER, ValueType.INT64).withGroup("activity");
        api.service.catalog = api.service.catalog.merge(Catalog.of(List.of(time)));
        String body = "{\"scope\":\"user\",%s\"rows\":[{\"id\":1,\"age\":20,\"event_time_ms\":1}]}";

        assertError(api.postJson("/v1/features/update", body.formatted("")), 400, "INVALID_ARGUMENT", "set groups");
        assertThat(api.postJson("/v1/features/update", body.formatted("\"groups\":[\"default\"],"))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    @ExpectedToFail("K370: the key can be the event time or the feature, so the update is refused")
    void updateWithoutGroupsKeepsWorkingBesideAFeatureNamedLikeItsEventTime() {
        Feature time = Feature.of("event_time_ms", Scope.USER, ValueType.INT64).withGroup("activity");
        api.service.catalog = api.service.catalog.merge(Catalog.of(List.of(time)));
        String body = "{\"scope\":\"user\",\"rows\":[{\"id\":1,\"age\":20,\"event_time_ms\":1}]}";

        assertThat(api.postJson("/v1/features/update", body).statusCode()).isEqualTo(200);
    }

    private static String formatCall(String path, String body, String connection) {
        return "POST %s HTTP/1.1\r\nHost: localhost\r\nConnection: %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, connection, body.length(), body);
    }

    private Row[] fetchRows(Scope scope, long... ids) {
        return api.store.fetchRows(scope, ids).join();
    }
}
