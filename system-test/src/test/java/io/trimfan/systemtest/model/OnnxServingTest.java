package io.trimfan.systemtest.model;

import static io.trimfan.model.testing.OnnxFixture.CATALOG_FILE;
import static io.trimfan.model.testing.OnnxFixture.ROWS_FILE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Floats;
import io.trimfan.core.Json;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.model.testing.ModelFixture;
import io.trimfan.model.testing.OnnxFixture;
import io.trimfan.model.testing.ScoreAssertions;
import io.trimfan.systemtest.Cli;
import io.trimfan.systemtest.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Publishes networks to a real cluster, and checks its scores against the offline commands. */
class OnnxServingTest {
    private static final int ROW_COUNT = 12;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(1, spec -> spec.replicaCount(1));
        cluster.runCommand("catalog", "apply", CATALOG_FILE);
        List<String> lines = Files.readAllLines(ROWS_FILE);
        loadRows(Scope.USER, lines.subList(0, 1));
        loadRows(Scope.CANDIDATE, lines);
    }

    @Test
    void clusterEqualsModelScoreAfterVerification() {
        for (String name : List.of("deep_interest.dynamo", "freshness.legacy")) {
            OnnxFixture fixture = new OnnxFixture(name);
            cluster.runCommand(
                    "model",
                    "publish",
                    "ranker",
                    fixture.getModelFile(),
                    "--version",
                    name,
                    "--verify",
                    ROWS_FILE,
                    fixture.getExpectedFile());
            JsonNode scores = deployAndScore(name).at("/results/0/scores");
            assertThat(scores).hasSize(ROW_COUNT).allMatch(JsonNode::isNumber);
            assertThat(scores)
                    .isEqualTo(scoreOffline(fixture.getModelFile(), CATALOG_FILE, ROWS_FILE)
                            .get("scores"));
        }
    }

    @Test
    void mappingIsStoredWithTheVersionAndAnIndexOutOfRangeIsUnscored(@TempDir Path directory) throws IOException {
        String tags = """
                {"name":"tags","scope":"candidate","type":"int64","list":true,"nullable":true,"group":"tags"}""";
        cluster.runCommand("catalog", "apply", cluster.writeFile("tags.json", "{\"features\":[%s]}".formatted(tags)));
        // The embedding table has 50 rows.
        String rows = """
                {"id":1,"tags":[7]}
                {"id":2,"tags":[7,50]}
                {"id":3,"tags":null}
                {"id":4,"tags":[50,1,2,3]}""";
        cluster.runCommand(
                "features", "load", cluster.writeFile("tags.jsonl", rows), "--scope=candidate", "--group=tags");
        String mapping = """
                {"inputs":{"tag_ids":{"feature":"tags","null_value":0,"pad_value":0,"pad_side":"end","truncate_side":"%s"}}}""";
        Path modelFile = new OnnxFixture("embedding_bag.legacy").getModelFile();
        publishMapped(modelFile, mapping.formatted("start")).assertSuccess();
        publishMapped(modelFile, mapping.formatted("end")).assertFailure("already exists with other content");

        JsonNode response = deployAndScore("mapped");

        JsonNode scores = response.at("/results/0/scores");
        assertThat(scores).map(JsonNode::isNull).startsWith(false, true, false, false);
        assertThat(response.at("/results/0/unscored/0/reason").asText()).isEqualTo("NON_FINITE_SCORE");
        Path downloadedFile = directory.resolve("model.onnx");
        cluster.runCommand("model", "download", "ranker", "--version=mapped", "--output", downloadedFile);
        Path catalogFile = Files.writeString(
                directory.resolve("catalog.json"),
                Files.readString(CATALOG_FILE).replace("[", "[" + tags + ","));
        Path debugFile = Files.writeString(
                directory.resolve("rows.jsonl"),
                response.get("debug_inputs")
                        .valueStream()
                        .map(JsonNode::toString)
                        .collect(joining("\n")));
        assertThat(scoreOffline(downloadedFile, catalogFile, debugFile).get("scores"))
                .isEqualTo(scores);
    }

    @Test
    void verificationRefusesAnotherModelsPredictions() {
        cluster.tryCommand(
                        "model",
                        "publish",
                        "ranker",
                        new OnnxFixture("two_tower.dynamo").getModelFile(),
                        "--version=wrong",
                        "--verify",
                        ROWS_FILE,
                        new OnnxFixture("transformer.dynamo").getExpectedFile())
                .assertFailure("verification failed", "input mapping");
    }

    @Test
    void networkWithSeveralOutputsIsScoredOfflineButNotPublished() throws IOException {
        OnnxFixture fixture = new OnnxFixture("mlp.dynamo");
        JsonNode result = scoreOffline(fixture.getModelFile(), CATALOG_FILE, ROWS_FILE);
        assertThat(result.fieldNames()).toIterable().containsExactly("outputs");
        assertThat(result.get("outputs").fieldNames()).toIterable().containsExactly("click", "save", "hide");
        ScoreAssertions.assertClose(readOutputs(result), fixture.readExpectedScores(), 1e-6);
        cluster.tryCommand("model", "publish", "ranker", fixture.getModelFile(), "--version=heads")
                .assertFailure("3 outputs per row, [click, save, hide]");
    }

    @Test
    void multiClassModelIsScoredOffline() throws IOException {
        ModelFixture fixture = ModelFixture.of("synthetic/lgb-multiclass");
        JsonNode result = scoreOffline(fixture.getModelFile(), fixture.getCatalogFile(), fixture.getRowsFile());
        assertThat(result.get("outputs").fieldNames()).toIterable().containsExactly("class.0", "class.1", "class.2");
        fixture.assertPredictions(readOutputs(result));
    }

    private static void loadRows(Scope scope, List<String> lines) throws IOException {
        List<String> otherNames = OnnxFixture.readCatalog().getUnionSignature().getFeaturesExcept(scope).stream()
                .map(Feature::name)
                .toList();
        StringBuilder rows = new StringBuilder();
        for (String line : lines) {
            ObjectNode row = (ObjectNode) Json.MAPPER.readTree(line);
            rows.append(row.remove(otherNames)).append('\n');
        }
        cluster.runCommand("features", "load", cluster.writeFile("rows.jsonl", rows.toString()), "--scope=" + scope);
    }

    private static Cli.Result publishMapped(Path modelFile, String mapping) {
        return cluster.tryCommand(
                "model",
                "publish",
                "ranker",
                modelFile,
                "--version=mapped",
                "--input-mapping",
                cluster.writeFile("mapping.json", mapping));
    }

    private static JsonNode deployAndScore(String version) {
        cluster.runCommand("model", "deploy", "ranker", "--version", version, "--partitions=p0", "--force");
        String request = "{\"user_id\":1,\"candidate_ids\":%s,\"deadline_ms\":10000,\"debug\":true}"
                .formatted(IntStream.rangeClosed(1, ROW_COUNT).boxed().toList());
        return await().atMost(TestCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(
                        () -> cluster.scoreJson(request),
                        response -> response.at("/results/0/version").asText().equals(version));
    }

    private static JsonNode scoreOffline(Path modelFile, Path catalogFile, Path rowsFile) {
        return Cli.runCommand("model", "score", modelFile, "--catalog", catalogFile, "--input", rowsFile, "--json")
                .assertSuccess()
                .parseJson();
    }

    /** Returns each row's outputs, row by row. */
    private static float[] readOutputs(JsonNode result) {
        List<JsonNode> columns = result.get("outputs").valueStream().toList();
        List<Float> scores = new ArrayList<>();
        for (int row = 0; row < columns.getFirst().size(); row++) {
            for (JsonNode column : columns) {
                scores.add(column.get(row).floatValue());
            }
        }
        return Floats.toArray(scores);
    }
}
