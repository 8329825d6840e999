package io.trimfan.systemtest.model;

import static io.trimfan.model.testing.OnnxFixture.CATALOG_FILE;
import static io.trimfan.model.testing.OnnxFixture.ROWS_FILE;
import static io.trimfan.systemtest.model.JsonScores.readScores;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.trimfan.api.v1.Output;
import io.trimfan.api.v1.RankedCandidate;
import io.trimfan.api.v1.Ranking;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.Json;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.launcher.NodeRole;
import io.trimfan.model.testing.OnnxFixture;
import io.trimfan.model.testing.ScoreAssertions;
import io.trimfan.node.Role;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.systemtest.Cli;
import io.trimfan.systemtest.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        cluster = TestCluster.start(
                1, spec -> spec.replicaCount(1).publisherCount(1).addArguments(NodeRole.ROOT, "--row-reuse=on"));
        cluster.runCommand("catalog", "apply", CATALOG_FILE);
        List<String> lines = Files.readAllLines(ROWS_FILE);
        loadRows(Scope.USER, lines.subList(0, 1));
        loadRows(Scope.CANDIDATE, lines);
    }

    @Test
    void clusterEqualsModelScoreAfterVerification() {
        for (String name : List.of("deep_interest.dynamo", "freshness.legacy")) {
            OnnxFixture fixture = publishFixture(name);
            JsonNode scores = deployAndScore(name).at("/results/0/scores");
            assertThat(scores).hasSize(ROW_COUNT).allMatch(JsonNode::isNumber);
            assertThat(scores)
                    .isEqualTo(scoreOffline(fixture.getModelFile(), CATALOG_FILE, ROWS_FILE)
                            .get("scores"))
                    .isEqualTo(scoreResidentRows(ROW_COUNT).at("/results/0/scores"));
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
        assertThat(scoreResidentRows(4).at("/results/0/scores").valueStream())
                .containsExactlyElementsOf(scores.valueStream().limit(4).toList());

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
    void bothApisReturnEveryOutputOrTheSelectedOnes() throws IOException {
        OnnxFixture fixture = publishFixture("mlp.dynamo");
        JsonNode expected = scoreOffline(fixture.getModelFile(), CATALOG_FILE, ROWS_FILE);
        ScoreAssertions.assertClose(readScores(expected), fixture.readExpectedScores(), 1e-6);

        JsonNode result = deployAndScore("mlp.dynamo").at("/results/0");
        assertThat(result.get("outputs").fieldNames()).toIterable().containsExactly("click", "save", "hide");
        assertThat(readScores(result)).isEqualTo(readScores(expected));

        assertThat(readScores(scoreResidentRows(ROW_COUNT).at("/results/0"))).isEqualTo(readScores(expected));

        ScoreResponse response = ScoringGrpc.newBlockingStub(cluster.openChannel("r0", Role.SCORE))
                .score(ScoreRequest.newBuilder()
                        .setUserId(1)
                        .addAllCandidateIds(List.of(3L, -1L, 1L))
                        .setDeadlineMs(10_000)
                        .addAllOutputs(List.of("ranker.hide", "ranker.click"))
                        .setRanking(Ranking.newBuilder().putWeights("ranker.save", 2))
                        .build());
        assertThat(response.getResults(0).getScoresList()).isEmpty();
        assertThat(response.getResults(0).getOutputsList()).map(Output::getName).containsExactly("click", "hide");
        for (Output output : response.getResults(0).getOutputsList()) {
            JsonNode scores = expected.get("outputs").get(output.getName());
            assertThat(output.getScoresList())
                    .containsExactly(
                            scores.get(2).floatValue(), Float.NaN, scores.get(0).floatValue());
        }
        assertThat(response.getRankedList())
                .map(RankedCandidate::getScore)
                .containsExactlyInAnyOrder(
                        2.0 * expected.at("/outputs/save/2").floatValue(),
                        2.0 * expected.at("/outputs/save/0").floatValue());

        assertThat(cluster.runCommand("score", "--user=1", "--candidates=1", "--outputs=ranker.save")
                        .stdout())
                .contains("p0:ranker@mlp.dynamo save")
                .doesNotContain("click");
        for (String flag : List.of("--outputs=ranker.like", "--weights=ranker.like=1", "--weights=ranker=1")) {
            cluster.tryCommand("score", "--user=1", "--candidates=1", flag)
                    .assertFailure("400", "has the outputs [click, save, hide]");
        }
        cluster.tryCommand("score", "--user=1", "--candidates=1", "--outputs=click")
                .assertFailure("400", "expected MODEL.OUTPUT");
        assertThat(cluster.readMetric(
                        "r0", "trimfan_root_sampled_output_scores_total", "output=\"hide\"", "le=\"+Inf\""))
                .isPositive();
    }

    @Test
    void canaryMayAddOutputsButRemovesThemOnlyOnRequest() {
        // Their outputs are click, save and hide; click and save; and one score.
        List.of("mlp.legacy", "dcn_mmoe.legacy", "two_tower.legacy").forEach(OnnxServingTest::publishFixture);
        deployAndScore("dcn_mmoe.legacy");
        startCanary("two_tower.legacy").assertFailure("one unnamed output", "[click, save]", "--allow-output-change");
        startCanary("mlp.legacy").assertSuccess();
        cluster.runCommand("rollout", "promote", "ranker", "--force");

        startCanary("dcn_mmoe.legacy", "--shadow").assertSuccess();
        startCanary("dcn_mmoe.legacy").assertFailure("[click, save, hide]", "--allow-output-change");
        startCanary("dcn_mmoe.legacy", "--allow-output-change").assertSuccess();

        awaitVersion("dcn_mmoe.legacy");
        cluster.tryCommand("score", "--user=1", "--candidates=1", "--weights=ranker.hide=1")
                .assertFailure("version dcn_mmoe.legacy", "[click, save]");
        assertThat(cluster.tryCommand("rollout", "analyze", "ranker").stdout()).contains("dcn_mmoe.legacy save");
        cluster.runCommand("rollout", "rollback", "ranker");
    }

    @Test
    void severalOutputsAreRefusedWhileAnEarlierRootIsRegistered() throws IOException {
        publishFixture("dcn_mmoe.dynamo");
        // Without a handler it answers 404, as an earlier root does for its capabilities.
        HttpServer earlierRoot = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        earlierRoot.start();
        try (RegistryClient registry = cluster.connectRegistry()) {
            registry.registerRoot(new RootRecord(
                    "z-earlier", "127.0.0.1:" + earlierRoot.getAddress().getPort()));
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> new TopologyAdmin(registry).listRoots().size() == 2);

            cluster.tryCommand("model", "deploy", "ranker", "--version=dcn_mmoe.dynamo", "--partitions=p0", "--force")
                    .assertFailure("several outputs", "[z-earlier]", "upgrade them first");
        } finally {
            earlierRoot.stop(0);
        }
    }

    private static Cli.Result startCanary(String version, String... flags) {
        return cluster.tryCommand(Stream.concat(
                        Stream.of("rollout", "start", "ranker", "--version", version, "--user-percent=100"),
                        Stream.of(flags))
                .toArray());
    }

    private static OnnxFixture publishFixture(String name) {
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
        return fixture;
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
        return awaitVersion(version);
    }

    private static JsonNode awaitVersion(String version) {
        String request = "{\"user_id\":1,\"candidate_ids\":%s,\"deadline_ms\":10000,\"debug\":true}"
                .formatted(IntStream.rangeClosed(1, ROW_COUNT).boxed().toList());
        return await().atMost(TestCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(
                        () -> cluster.scoreJson(request),
                        response -> response.at("/results/0/version").asText().equals(version));
    }

    /** Returns a response for which the leaf took the first {@code candidateCount} candidates from its tables. */
    private static JsonNode scoreResidentRows(int candidateCount) {
        String request = "{\"user_id\":1,\"candidate_ids\":%s,\"deadline_ms\":10000}"
                .formatted(IntStream.rangeClosed(1, candidateCount).boxed().toList());
        return await().atMost(TestCluster.TIMEOUT)
                .until(
                        () -> {
                            double earlierCount = cluster.readMetric("p0-0", "trimfan_leaf_reused_rows_total");
                            JsonNode response = cluster.scoreJson(request);
                            return cluster.readMetric("p0-0", "trimfan_leaf_reused_rows_total")
                                            == earlierCount + candidateCount
                                    ? response
                                    : null;
                        },
                        Objects::nonNull);
    }

    private static JsonNode scoreOffline(Path modelFile, Path catalogFile, Path rowsFile) {
        return Cli.runCommand("model", "score", modelFile, "--catalog", catalogFile, "--input", rowsFile, "--json")
                .assertSuccess()
                .parseJson();
    }
}
