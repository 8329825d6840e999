package io.trimfan.systemtest.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Floats;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.api.v1.WriteFeaturesRequest;
import io.trimfan.core.Json;
import io.trimfan.launcher.NodeRole;
import io.trimfan.model.testing.ModelFixture;
import io.trimfan.node.Role;
import io.trimfan.systemtest.Cli;
import io.trimfan.systemtest.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Serves a stable version and a canary whose category codes differ, from the same strings, and compares every score
 * with the training library's. The fixture's rows arrive by each route: file, both write calls, and inline.
 */
class StringCategoryRolloutTest {
    private static final ModelFixture DATA = ModelFixture.of("strings/lgb-stable");
    private static final List<String> STRING_FEATURES = List.of("media_type", "topic", "maturity");
    private static final long FILE_ID = 0;
    private static final long JSON_ID = 1000;
    private static final long GRPC_ID = 2000;
    private static final long UNKNOWN_ID = 3000;
    private static final int DEADLINE_MILLIS = 30_000;

    private final List<ObjectNode> rows = new ArrayList<>();

    @AutoClose
    private TestCluster cluster;

    private ScoringGrpc.ScoringBlockingStub scoring;

    @ParameterizedTest
    @ValueSource(strings = {"on", "off", "auto"})
    void stableAndCanaryApplyTheirOwnCategoryLists(String rowReuse) throws IOException {
        cluster = TestCluster.start(
                2, spec -> spec.replicaCount(1).addArguments(NodeRole.ROOT, "--row-reuse=" + rowReuse));
        scoring = ScoringGrpc.newBlockingStub(cluster.openChannel("r0", Role.SCORE));
        storeRows();

        for (String library : List.of("lgb", "xgb")) {
            String stable = publishVersion(library + "-stable");
            String canary = publishVersion(library + "-shifted");
            cluster.runCommand("model", "deploy", "feed", "--version", stable, "--partitions=p0,p1");
            cluster.runCommand("rollout", "start", "feed", "--version", canary, "--percent=50");
            assertScores(stable, canary);
            assertLeafBytes(rowReuse.equals("on") ? 0.5 : 1.1);
            assertThat(cluster.readMetric("p0-0", "trimfan_leaf_reused_rows_total") > 0)
                    .as("a leaf on loopback reused rows with --row-reuse=%s", rowReuse)
                    .isEqualTo(rowReuse.equals("on"));
            assertThat(cluster.readMetric("p0-0", "trimfan_leaf_unseen_strings_total", "media_type", library))
                    .isPositive()
                    .isLessThan(
                            cluster.readMetric("p0-0", "trimfan_leaf_sampled_strings_total", "media_type", library));
            cluster.runCommand("rollout", "rollback", "feed");
            assertScores(stable, stable);
        }
    }

    private void storeRows() throws IOException {
        for (String line : Files.readAllLines(DATA.getRowsFile())) {
            // No model has seen this category, so a longer one has the same scores, and makes rows worth reusing.
            rows.add((ObjectNode) Json.MAPPER.readTree(line.replace("\"live\"", '"' + "live".repeat(500) + '"')));
            rows.getLast().remove("id");
        }
        Path file = cluster.writeFile("rows.jsonl", formatRows(FILE_ID).collect(joining("\n")));
        ObjectNode catalog = (ObjectNode)
                Cli.runCommand("catalog", "infer", file).assertSuccess().parseJson();
        catalog.putArray("cold_start").addObject().put("scope", "candidate").set("values", rows.getFirst());
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", catalog.toString()));
        cluster.runCommand("features", "load", file, "--scope=candidate");

        String body = formatRows(JSON_ID).collect(joining(",", "{\"scope\":\"candidate\",\"rows\":[", "]}"));
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.sendPost("r0", "/v1/features/write", Role.WRITE, body)
                                .statusCode()
                        == 200);
        WriteFeaturesRequest request = WriteFeaturesRequest.newBuilder()
                .setScope(EntityScope.ENTITY_SCOPE_CANDIDATE)
                .addAllIds(listIds(GRPC_ID))
                .putAllFeatures(createColumns())
                .build();
        assertThat(FeaturesGrpc.newBlockingStub(cluster.openChannel("r0", Role.WRITE))
                        .writeFeatures(request)
                        .getRevisionsCount())
                .isEqualTo(rows.size());

        JsonNode values = cluster.runCommand("features", "get", GRPC_ID, "--scope=candidate", "--json")
                .parseJson()
                .get("features");
        STRING_FEATURES.forEach(
                name -> assertThat(values.get(name)).isEqualTo(rows.getFirst().get(name)));
    }

    private String publishVersion(String version) {
        ModelFixture fixture = getFixture(version);
        cluster.runCommand(
                "model",
                "publish",
                "feed",
                fixture.getModelFile(),
                "--version",
                version,
                "--verify",
                fixture.getRowsFile(),
                fixture.getExpectedFile());
        return version;
    }

    private void assertScores(String... expectedVersions) throws IOException {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(
                                scoring.score(createRequest(FILE_ID).build()).getResultsList())
                        .map(PartitionResult::getVersion)
                        .containsExactlyInAnyOrder(expectedVersions));
        for (long firstId : List.of(FILE_ID, JSON_ID, GRPC_ID)) {
            assertResponse(scoring.score(createRequest(firstId).build()));
        }
        assertResponse(scoring.score(
                createRequest(UNKNOWN_ID).putAllFeatures(createColumns()).build()));

        ObjectNode request = Json.MAPPER.createObjectNode().put("user_id", 1).put("deadline_ms", DEADLINE_MILLIS);
        request.putPOJO("candidate_ids", listIds(UNKNOWN_ID));
        JsonNode coldStartResults =
                cluster.scoreJson(new String(Json.toBytes(request), UTF_8)).get("results");
        rows.forEach(row -> row.forEachEntry(
                (name, value) -> request.withArray("/features/" + name).add(value)));
        JsonNode inlineResults =
                cluster.scoreJson(new String(Json.toBytes(request), UTF_8)).get("results");
        assertThat(inlineResults).hasSize(2);
        for (int index = 0; index < inlineResults.size(); index++) {
            JsonNode scores = inlineResults.get(index).get("scores");
            getFixture(inlineResults.get(index).get("version").asText())
                    .assertRawScores(Floats.toArray(
                            scores.valueStream().map(JsonNode::floatValue).toList()));
            assertThat(coldStartResults.get(index).get("scores")).containsOnly(scores.get(0));
        }
    }

    /** Repeats a request until each leaf's totals are within {@code maxRatio}, which reuse needs some requests for. */
    private void assertLeafBytes(double maxRatio) {
        await().atMost(TestCluster.TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> {
            assertResponse(scoring.score(createRequest(FILE_ID).build()));
            return Stream.of("p0-0", "p1-0")
                    .allMatch(leafId -> cluster.readMetric(leafId, "trimfan_leaf_received_bytes_total")
                            < maxRatio * cluster.readMetric(leafId, "trimfan_leaf_required_bytes_total"));
        });
    }

    private static void assertResponse(ScoreResponse response) throws IOException {
        assertThat(response.getComplete()).as("%s is complete", response).isTrue();
        for (PartitionResult result : response.getResultsList()) {
            getFixture(result.getVersion()).assertRawScores(Floats.toArray(result.getScoresList()));
        }
    }

    private ScoreRequest.Builder createRequest(long firstId) {
        return ScoreRequest.newBuilder()
                .setUserId(0)
                .setDeadlineMs(DEADLINE_MILLIS)
                .addAllCandidateIds(listIds(firstId));
    }

    private Map<String, FeatureColumn> createColumns() {
        Map<String, FeatureColumn> columns = new HashMap<>();
        for (String name : STRING_FEATURES) {
            FeatureColumn.Builder column = FeatureColumn.newBuilder();
            for (int index = 0; index < rows.size(); index++) {
                JsonNode value = rows.get(index).get(name);
                if (value.isNull()) {
                    column.addNullIndexes(index);
                } else {
                    column.addStrings(value.textValue());
                }
            }
            columns.put(name, column.build());
        }
        List<Float> qualities = Lists.transform(rows, row -> row.get("quality").floatValue());
        columns.put(
                "quality", FeatureColumn.newBuilder().addAllFloats(qualities).build());
        return columns;
    }

    private Stream<String> formatRows(long firstId) {
        return listIds(firstId).stream()
                .map(id ->
                        rows.get((int) (id - firstId)).deepCopy().put("id", id).toString());
    }

    private List<Long> listIds(long firstId) {
        return LongStream.range(firstId, firstId + rows.size()).boxed().toList();
    }

    private static ModelFixture getFixture(String version) {
        return ModelFixture.of("strings/" + version);
    }
}
