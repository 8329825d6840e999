package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A minimal catalog, rows and model, for tests that need correct scores but no particular data. */
public final class SampleData {
    public static final String MODEL = "click";
    public static final List<Float> EXPECTED_SCORES = List.of(31.5f, 32f);
    public static final String REQUEST = """
            {"user_id":"42","candidate_ids":["17","18"],"deadline_ms":10000}""";

    private SampleData() {}

    /** Loads the data, deploys version 1 to every partition, and waits until the first root returns its scores. */
    public static void deployModel(TestCluster cluster) {
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", """
                {"features":[{"name":"age","scope":"user","type":"int32"},
                             {"name":"ctr","scope":"candidate","type":"float32"}]}"""));
        cluster.runCommand("features", "load", "--scope=user", cluster.writeFile("users.jsonl", """
                {"id":"42","age":30}
                """));
        cluster.runCommand("features", "load", "--scope=candidate", cluster.writeFile("candidates.jsonl", """
                {"id":"17","ctr":0.25}
                {"id":"18","ctr":0.5}
                """));
        cluster.runCommand("model", "publish", MODEL, "--version=1", cluster.writeFile("model.json", """
                {"format":"linear","bias":1,"terms":[{"feature":"age","weight":1},{"feature":"ctr","weight":2}]}"""));
        String partitions = String.join(",", cluster.getProcesses().getSpec().listPartitions());
        cluster.runCommand("model", "deploy", MODEL, "--version=1", "--partitions", partitions);
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> assertScores(cluster.scoreJson(REQUEST)));
    }

    /** Asserts that {@code response} is the complete and correct answer to {@link #REQUEST}. */
    public static void assertScores(JsonNode response) {
        assertThat(response.path("complete").asBoolean())
                .as("complete in %s", response)
                .isTrue();
        assertThat(response.get("results"))
                .isNotEmpty()
                .allSatisfy(result -> assertThat(result.get("scores"))
                        .extracting(JsonNode::floatValue)
                        .containsExactlyElementsOf(EXPECTED_SCORES));
    }
}
