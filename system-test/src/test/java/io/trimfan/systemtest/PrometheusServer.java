package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.Json;
import io.trimfan.core.testing.Programs;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A Prometheus server on a loopback port, which scrapes every node of a cluster each second. */
final class PrometheusServer implements AutoCloseable {
    private final TestCluster cluster;
    private final String address = "127.0.0.1:" + TestCluster.findFreePort();
    private final Process process;

    /** Skips the test if Prometheus is not installed. */
    PrometheusServer(TestCluster cluster, Path ruleFile, Path directory) throws IOException {
        Programs.assumeOnPath("prometheus");
        this.cluster = cluster;
        List<Map<String, ?>> targets = cluster.getProcesses().getNodes().stream()
                .<Map<String, ?>>map(node -> Map.of(
                        "targets", List.of(node.adminAddress().toString()), "labels", Map.of("instance", node.id())))
                .toList();
        // JSON is YAML.
        Path configFile = Files.write(
                directory.resolve("prometheus.yaml"),
                Json.toBytes(Map.of(
                        "global", Map.of("scrape_interval", "1s", "evaluation_interval", "1s"),
                        "rule_files", List.of(ruleFile.toString()),
                        "scrape_configs", List.of(Map.of("job_name", "trimfan", "static_configs", targets)))));
        process = new ProcessBuilder(
                        "prometheus",
                        "--config.file=" + configFile,
                        "--storage.tsdb.path=" + directory.resolve("data"),
                        "--web.listen-address=" + address)
                .redirectErrorStream(true)
                .redirectOutput(cluster.writeFile("prometheus.log", "").toFile())
                .start();
    }

    void waitUntilReady() {
        await().atMost(TestCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> !runQuery("up").isEmpty());
    }

    /** Returns the samples of an instant query. */
    JsonNode runQuery(String query) {
        return fetchData("query?query=" + URLEncoder.encode(query, UTF_8)).get("result");
    }

    /** Returns the labels of each series that {@code selector} has matched since the start. */
    JsonNode listSeries(String selector) {
        return fetchData("series?match%5B%5D=" + URLEncoder.encode(selector, UTF_8));
    }

    List<JsonNode> listRules() {
        return fetchData("rules").findValues("rules").stream()
                .flatMap(JsonNode::valueStream)
                .toList();
    }

    private JsonNode fetchData(String path) {
        JsonNode response = TestCluster.parseJson(
                cluster.sendRequest(HttpRequest.newBuilder(URI.create("http://" + address + "/api/v1/" + path))));
        assertThat(response.path("status").asText())
                .as("%s: %s", path, response)
                .isEqualTo("success");
        return response.get("data");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
