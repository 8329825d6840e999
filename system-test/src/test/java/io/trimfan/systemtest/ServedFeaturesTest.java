package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.core.Json;
import io.trimfan.core.testing.Programs;
import io.trimfan.launcher.NodeRole;
import io.trimfan.node.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two roots log every request to one directory, with row reuse, a canary, and writes between the requests. */
class ServedFeaturesTest {
    private static final long FIRST_ID = Long.MAX_VALUE - 100;
    /** Enough for row reuse. The last candidate is not in the store, and is deleted before the last request to r0. */
    private static final int CANDIDATE_COUNT = 40;

    private static final int REQUEST_COUNT = 20;
    private static final List<Long> IDS =
            LongStream.range(FIRST_ID, FIRST_ID + CANDIDATE_COUNT).boxed().toList();
    private static final Random random = new Random(1);
    private static final Map<String, JsonNode> responses = new HashMap<>();

    @TempDir
    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    private static Path catalog;

    @BeforeAll
    static void serveRequests() {
        cluster = TestCluster.start(
                2,
                spec -> spec.replicaCount(1)
                        .rootCount(2)
                        .addArguments(
                                NodeRole.ROOT,
                                "--row-reuse=on",
                                "--feature-log-directory=" + directory,
                                "--feature-log-sample=1",
                                "--feature-log-rotation=1s"));
        catalog = cluster.writeFile("catalog.json", """
                {"features":[{"name":"ctr","scope":"candidate","type":"float32","nullable":true},
                             {"name":"embedding","scope":"candidate","type":"float32","dimension":8},
                             {"name":"tag_ids","scope":"candidate","type":"int64","list":true},
                             {"name":"country","scope":"context","type":"string"},
                             {"name":"hour","scope":"context","type":"int32"}]}""");
        cluster.runCommand("catalog", "apply", catalog);
        for (int version = 1; version <= 2; version++) {
            cluster.runCommand(
                    "model",
                    "publish",
                    "click",
                    "--version",
                    version,
                    cluster.writeFile(version + ".json", """
                    {"format":"linear","bias":%d,"link":"sigmoid","terms":[
                      {"feature":"ctr","weight":0.3,"null_value":0.7},{"feature":"hour","weight":0.01},
                      {"feature":"embedding","weights":[1,-2,3,-4,5,-6,7,-8]},{"feature":"tag_ids","bucket_weights":[0.1,0.2,0.3]}]}
                    """.formatted(version)));
        }
        IDS.subList(0, CANDIDATE_COUNT - 1).forEach(ServedFeaturesTest::writeCandidate);
        cluster.runCommand("model", "deploy", "click", "--version=1", "--partitions=p0,p1");
        cluster.runCommand("rollout", "start", "click", "--version=2", "--percent=50", "--force");
        for (int count = 0; count < REQUEST_COUNT; count++) {
            writeCandidate(IDS.get(count));
            if (count == REQUEST_COUNT - 2) {
                cluster.sendPost(
                        "r0",
                        "/v1/entities/delete",
                        Role.WRITE,
                        "{\"scope\":\"candidate\",\"ids\":[%d]}".formatted(IDS.getLast()));
            }
            JsonNode response = TestCluster.parseJson(
                    cluster.sendPost("r" + count % 2, "/v1/score", Role.SCORE, """
                    {"user_id":42,"candidate_ids":%s,"deadline_ms":10000,"client_request_id":"feed-%d",
                     "features":{"hour":%2$d,"country":"côte \\"d\\""},"ranking":{"weights":{"click":1},"top_k":3}}
                    """.formatted(IDS, count)));
            responses.put("feed-" + count, response);
        }
        ScoringGrpc.newBlockingStub(cluster.openChannel("r1", Role.SCORE))
                .score(ScoreRequest.newBuilder()
                        .setUserId(7)
                        .addCandidateIds(FIRST_ID)
                        .setDeadlineMs(10_000)
                        .setClientRequestId("grpc")
                        .build());
        // The timer finishes the files of r0, and SIGTERM the last one of r1.
        cluster.getProcesses().stopNode("r1");
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.readMetric("r0", "trimfan_root_feature_log_requests_total", "WRITTEN")
                        == REQUEST_COUNT / 2.0);
    }

    @Test
    void logHasTheServedScoresAndModelScoreReproducesThem(@TempDir Path workDirectory) throws IOException {
        Path log = workDirectory.resolve("served.jsonl.gz");
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.write(log, Files.readAllBytes(file), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            }
        }
        List<JsonNode> lines;
        try (InputStream input = new GZIPInputStream(Files.newInputStream(log))) {
            lines = Json.MAPPER
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(input)
                    .readAll();
        }
        Map<String, JsonNode> offlineScores = Stream.of("1", "2")
                .collect(Collectors.toMap(
                        version -> version,
                        version -> Cli.runCommand(
                                        "model",
                                        "score",
                                        catalog.resolveSibling(version + ".json"),
                                        "--catalog",
                                        catalog,
                                        "--input",
                                        log,
                                        "--json")
                                .assertSuccess()
                                .parseJson()
                                .get("scores")));

        assertThat(lines).hasSize(REQUEST_COUNT * CANDIDATE_COUNT + 1).anyMatch(line -> line.has("_entity_deleted"));
        assertThat(lines.stream().flatMap(line -> line.get("_scores").findValuesAsText("version").stream()))
                .contains("1", "2");
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            JsonNode line = lines.get(lineIndex);
            for (JsonNode entry : line.get("_scores")) {
                assertThat(offlineScores.get(entry.get("version").asText()).get(lineIndex))
                        .as("%s", line)
                        .isEqualTo(entry.get("score"));
            }
            String clientRequestId = line.get("_client_request_id").asText();
            if (clientRequestId.equals("grpc")) {
                assertThat(line.get("_absent")).hasToString("[\"country\",\"hour\"]");
            } else {
                assertLineMatchesResponse(line, responses.get(clientRequestId));
            }
        }
    }

    @Test
    void documentedPandasAndDuckDbCodeReadsTheLog() throws Exception {
        String python = System.getenv("TRIMFAN_TEST_PYTHON");
        Programs.assumeInstalled(python != null, "TRIMFAN_TEST_PYTHON does not name a Python with pandas and duckdb");
        String page = Files.readString(Path.of("../docs/feature-log.md"));
        String documentedCode = Splitter.onPattern("```(python)?\n")
                .splitToStream(page)
                .filter(block -> block.startsWith("import glob"))
                .findFirst()
                .orElseThrow();
        String script = "import sys\ndirectory = sys.argv[1]\n" + documentedCode + """
                print(len(served), served["id"].max(), served["hour"].max(), served["country"].dropna().unique()[0] == 'c\\u00f4te "d"')
                print(scores.query("_client_request_id == 'feed-18' and blended")["score"].max())
                """;

        assertThat(Programs.runProgram(new ProcessBuilder(python, "-c", script, directory.toString()))
                        .lines())
                .satisfiesExactly(
                        summary -> assertThat(summary)
                                .isEqualTo("%d %d 19.0 True", REQUEST_COUNT * CANDIDATE_COUNT + 1, IDS.getLast()),
                        maxScore -> assertThat(Float.parseFloat(maxScore))
                                .isEqualTo(responses
                                        .get("feed-18")
                                        .at("/ranked/0/score")
                                        .floatValue()));
    }

    @Test
    void overlongClientRequestIdIsRefused() {
        String request =
                "{\"user_id\":1,\"candidate_ids\":[1],\"client_request_id\":\"%s\"}".formatted("x".repeat(257));

        assertThat(cluster.sendPost("r0", "/v1/score", Role.SCORE, request).body())
                .contains("client_request_id has 257 characters, expected at most 256");
    }

    private static void assertLineMatchesResponse(JsonNode line, JsonNode response) {
        int index = line.get("_index").asInt();
        assertThat(line.get("_request_id")).isEqualTo(response.get("request_id"));
        assertThat(line.get("_rank").asInt(0))
                .isEqualTo(response.get("ranked").findValues("index").indexOf(line.get("_index")) + 1);
        assertThat(line.get("_scores").valueStream().map(entry -> List.of(entry.get("version"), entry.get("score"))))
                .hasSameElementsAs(response.get("results")
                        .valueStream()
                        .map(result -> List.of(
                                result.get("version"), result.get("scores").get(index)))
                        .toList());
        assertThat(line.at("/_scores/0/score").isNull()).isEqualTo(index == CANDIDATE_COUNT - 1);
        assertThat(line.path("_entity_deleted").asBoolean())
                .isEqualTo(index == CANDIDATE_COUNT - 1
                        && response.at("/results/0/unscored/0/reason").asText().equals("ENTITY_DELETED"));
    }

    private static void writeCandidate(long id) {
        List<Float> embedding = new ArrayList<>();
        random.doubles(8, -0.2, 0.2).forEach(value -> embedding.add((float) value));
        String request =
                """
                {"scope":"candidate","rows":[{"id":%d,"ctr":%s,"embedding":%s,"tag_ids":[%d]}]}""".formatted(id, random.nextInt(4) == 0 ? null : random.nextFloat(), embedding, random.nextLong());
        await().atMost(TestCluster.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(() -> cluster.sendPost("r0", "/v1/features/write", Role.WRITE, request)
                                .statusCode()
                        == 200);
    }
}
