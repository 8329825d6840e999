package io.trimfan.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.Json;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.core.testing.Programs;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.node.Role;
import io.trimfan.root.scoring.MissingPartition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the documented commands, the example clients and the alert rules against the cluster of examples/clients. */
class ClientsTest {
    private static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
    private static final Path EXAMPLE = REPOSITORY.resolve("examples/clients");
    private static final String REQUEST = """
            {"user_id":42,"candidate_ids":[17,99,18],"deadline_ms":10000,"debug":true,
             "features":{"hour_of_day":13,"author_affinity":[0.9,0.5,0.1]}}""";

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(3, spec -> spec.replicaCount(1).featureStore(new StoreSpec.Replicated(1, 0)));
        cluster.runCommand("catalog", "apply", EXAMPLE.resolve("catalog.json"));
        cluster.runCommand("features", "load", EXAMPLE.resolve("candidates.jsonl"), "--scope=candidate");
        Map.of("click", "p0,p1", "share", "p2").forEach((model, partitions) -> {
            cluster.runCommand("model", "publish", model, EXAMPLE.resolve(model + ".json"), "--version=1");
            cluster.runCommand("model", "deploy", model, "--version=1", "--partitions", partitions);
        });
        waitForResultCount(3);
    }

    @Test
    void documentedCurlAndGrpcurlCommandsWork() throws Exception {
        Programs.assumeOnPath("curl");
        Programs.assumeOnPath("grpcurl");
        List<JsonNode> outputs = new ArrayList<>();
        for (String command : findMatches("docs/api.md", "(?s)```sh\n(.*?)```")) {
            outputs.add(Json.MAPPER.readTree(runProgram(Map.of("ROOT", getRootAddress()), "bash", "-c", command)));
        }

        assertThat(outputs).hasSize(5);
        assertThat(outputs.subList(0, 2)).allSatisfy(response -> {
            assertThat(response.at("/results/0/scores/0").floatValue()).isEqualTo(0.38f);
            assertThat(response.at("/results/0/unscored/0/reason").asText()).isEqualTo("ENTITY_NOT_FOUND");
        });
        assertThat(outputs.getLast().path("deleted_count").asInt())
                .as("entities written by %s", outputs)
                .isEqualTo(4);
    }

    @Test
    void javaExampleBlendsScores() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        assertRankings(() -> runProgram(
                Map.of("CLASSPATH", System.getProperty("java.class.path")),
                java,
                "examples/clients/BlendScores.java",
                getRootAddress()));
    }

    @Test
    void pythonExampleBlendsScores() throws Exception {
        String python = System.getenv("TRIMFAN_TEST_PYTHON");
        Programs.assumeInstalled(
                python != null, "TRIMFAN_TEST_PYTHON does not name a Python with grpcio, pandas and protobuf");
        Map<String, String> environment = Map.of("PYTHONPATH", "python/src", "ROOT", getRootAddress());
        String documentedCode =
                findMatches("docs/python.md", "(?s)```python\n(.*?)```").getFirst();

        assertThat(documentedCode).endsWith("# " + runProgram(environment, python, "-c", documentedCode));
        assertRankings(() -> runProgram(environment, python, "examples/clients/blend_scores.py", getRootAddress()));
    }

    @Test
    void goExamplePassesItsLintersAndBlendsScores(@TempDir Path directory) throws Exception {
        Stream.of("go", "gofmt", "protoc", "protoc-gen-go", "protoc-gen-go-grpc")
                .forEach(Programs::assumeOnPath);
        Path libraries = Path.of("/usr/share/gocode");
        Programs.assumeInstalled(
                Files.exists(libraries.resolve("src/google.golang.org/grpc")),
                "Debian's package golang-google-grpc-dev is not installed");
        Path stubs = Files.createDirectory(directory.resolve("src"));
        Map<String, String> environment = Map.of(
                "GO111MODULE",
                "off",
                "CGO_ENABLED",
                "0",
                "GOPATH",
                directory + ":" + libraries,
                "GOCACHE",
                Path.of("target", "go-cache").toAbsolutePath().toString());
        String source = "examples/clients/blend_scores.go";
        String program = directory.resolve("blend_scores").toString();

        runProgram(
                environment,
                "protoc",
                "-Iapi/src/main/proto",
                "trimfan/v1/scoring.proto",
                "--go_out=" + stubs,
                "--go-grpc_out=" + stubs);
        assertThat(runProgram(environment, "gofmt", "-d", source)).isEmpty();
        runProgram(environment, "go", "vet", source);
        runProgram(environment, "go", "build", "-o", program, source);

        assertRankings(() -> runProgram(Map.of(), program, getRootAddress()));
    }

    @Test
    void debugInputsReproduceScoresOffline(@TempDir Path directory) {
        cluster.sendPost("r0", "/v1/entities/delete", Role.WRITE, "{\"scope\":\"candidate\",\"ids\":[600]}");
        JsonNode response = cluster.scoreJson(REQUEST.replace("18]", "18,600]").replace("0.1]", "0.1,0.2]"));
        assertThat(response.at("/debug_inputs/3/_entity_deleted").asBoolean()).isTrue();
        Path rows = cluster.writeFile("rows.jsonl", Joiner.on('\n').join(response.get("debug_inputs")));

        assertThat(response.get("results")).hasSize(3).allSatisfy(result -> {
            Path model = directory.resolve(result.get("partition").asText());
            cluster.runCommand(
                    "model",
                    "download",
                    result.get("model").asText(),
                    "--version",
                    result.get("version").asText(),
                    "--output",
                    model);
            JsonNode offline = Cli.runCommand(
                            "model",
                            "score",
                            model,
                            "--catalog",
                            EXAMPLE.resolve("catalog.json"),
                            "--input",
                            rows,
                            "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(offline.get("scores")).isEqualTo(result.get("scores"));
        });
    }

    @Test
    void serverTimingAddsUpAndNamesALeaf() {
        String header = cluster.sendPost("r0", "/v1/score", Role.SCORE, REQUEST.replace("\"debug\":true,", ""))
                .headers()
                .firstValue("server-timing")
                .orElseThrow();
        double[] millis = Pattern.compile("dur=([\\d.]+)")
                .matcher(header)
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(1)))
                .toArray();
        assertThat(millis).hasSize(7);
        assertThat(Arrays.stream(millis, 0, 6).sum()).as(header).isCloseTo(millis[6], within(0.01));
        assertThat(header).containsPattern("leaf;dur=[\\d.]+;desc=\"p[0-2]-0\"");
    }

    @Test
    void rootSeesItsOwnWritesAndDeletionsAtOnce() {
        String request = """
                {"user_id":1,"candidate_ids":[500],"deadline_ms":10000,"partitions":["p0"],"features":{"hour_of_day":0}}""";
        for (int ctr = 1; ctr <= 3; ctr++) {
            JsonNode written = TestCluster.parseJson(cluster.sendPost(
                    "r0",
                    "/v1/features/write",
                    Role.WRITE,
                    "{\"scope\":\"candidate\",\"rows\":[{\"id\":500,\"ctr_7d\":%d}]}".formatted(ctr)));
            JsonNode response = cluster.scoreJson(request);
            assertThat(response.at("/results/0/scores/0").floatValue()).isEqualTo(2f * ctr);
            assertThat(response.get("candidate_revisions")).isEqualTo(written.get("revisions"));
        }
        cluster.sendPost("r0", "/v1/entities/delete", Role.WRITE, "{\"scope\":\"candidate\",\"ids\":[500]}");
        assertThat(cluster.scoreJson(request).at("/results/0/unscored/0/reason").asText())
                .isEqualTo("ENTITY_DELETED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"deploy/prometheus/alerts.yaml", "docs/monitoring.md"})
    void everyNamedMetricExists(String file) throws IOException {
        String unknownModel = "{\"user_id\":1,\"candidate_ids\":[1],\"models\":[\"unknown\"]}";
        assertThat(cluster.sendPost("r0", "/v1/score", Role.SCORE, unknownModel).body())
                .contains("INVALID_ARGUMENT");
        String metrics = Stream.of("r0", "p0-0", "registry-1", "store-1")
                .map(nodeId -> cluster.sendGet(nodeId, "/metrics").body())
                .collect(joining());

        assertThat(findMatches(file, "(trimfan_\\w+)"))
                // Only a model that reads strings has these two. StringCategoryRolloutTest checks them.
                .filteredOn(name -> !name.matches("trimfan_leaf_(unseen|sampled)_strings_total"))
                // Only a model with several outputs has this one. OnnxServingTest checks it.
                .filteredOn(name -> !name.equals("trimfan_root_sampled_output_scores_total"))
                // This cluster has no publisher. FailoverTest checks these.
                .filteredOn(name -> !name.matches("trimfan_publisher_(active|proof_age_seconds)"))
                // These need zones or a fault. MonitoringTest checks them.
                .filteredOn(name -> !name.matches("trimfan_(registry_zone|root_degraded|root_last_rollback)_.*"))
                .isNotEmpty()
                .allMatch(name -> metrics.contains("# TYPE " + name.replaceAll("_(sum|count)$", "") + " "));
    }

    @Test
    void alertRulesFireOnlyAboveTheirThresholds() throws Exception {
        Programs.assumeOnPath("promtool");

        assertThat(runProgram(Map.of(), "promtool", "test", "rules", "deploy/prometheus/alerts.test.yaml"))
                .contains("SUCCESS");
    }

    @Test
    void apiReferenceListsEveryReason() throws IOException {
        List<String> reasons = Stream.concat(
                        Stream.of(UnscoredReason.values()), Stream.of(MissingPartition.Reason.values()))
                .map(Object::toString)
                .toList();

        assertThat(findMatches("docs/api.md", "\n\\| `([A-Z_]+)` ")).containsExactlyInAnyOrderElementsOf(reasons);
    }

    private static void assertRankings(Callable<String> client) throws Exception {
        assertThat(client.call()).isEqualTo("18 0.6725\n17 0.3975\n99 0.2500\n");
        cluster.getProcesses().killNode("p2-0");
        try {
            waitForResultCount(2);
            assertThat(client.call()).as("ranking without the share model").isEqualTo("18 0.8800\n17 0.3800\n");
        } finally {
            cluster.getProcesses().restartNode("p2-0");
            waitForResultCount(3);
        }
    }

    private static void waitForResultCount(int resultCount) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(cluster.scoreJson(REQUEST).get("results")).hasSize(resultCount));
    }

    private static String getRootAddress() {
        return cluster.getProcesses().getNode("r0").address().toString();
    }

    private static List<String> findMatches(String file, String regex) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(REPOSITORY.resolve(file)))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    @CanIgnoreReturnValue
    private static String runProgram(Map<String, String> environment, String... command) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(command).directory(REPOSITORY.toFile());
        builder.environment().putAll(environment);
        return Programs.runProgram(builder);
    }
}
