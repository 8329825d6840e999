package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import io.trimfan.core.Json;
import io.trimfan.core.testing.Programs;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import io.trimfan.node.Role;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts the stopped clusters of earlier releases that fixtures/generate_stored_cluster.sh has archived. Each must give the
 * response that its own release gave, with the same versions, scores, revisions and inputs.
 */
class StoredClusterTest {
    private static final Pattern PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:|  - )\\d{5}\\b");

    /** The index of candidate 20 in the stored request. */
    private static final int DELETED_INDEX = 19;

    @TempDir
    private Path directory;

    private TestCluster cluster;

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            cluster.getProcesses()
                    .getNodes()
                    .forEach(node -> cluster.getProcesses().killNode(node.id()));
            cluster.close();
        }
    }

    @Test
    void opensTheRegistryRowsCredentialsAndRegistryBackupOf252ab9c() throws Exception {
        startCluster("252ab9c-sqlite");
        assertStoredResponse();
        assertBackupEqualsRegistry();
    }

    @Test
    void opensTheStringsValkeyStoreAndRegistryBackupOf03afeb0() throws Exception {
        Programs.assumeOnPath("redis-server");
        startCluster("03afeb0-valkey");
        assertStoredResponse();
        assertBackupEqualsRegistry();
    }

    @ParameterizedTest
    @ValueSource(strings = {"729a25e9-replicated", "729a25e9-sqlite", "6331c605-replicated", "0.3.0-replicated"})
    void opensTheStoreBackupsFeatureLogAndCanaryByUser(String name) throws Exception {
        startCluster(name);
        assertStoredResponse();
        assertBackupEqualsStore();
        assertFeatureLogReproducesScores();

        // The entity's metadata has a later event time for this feature.
        String response =
                cluster.sendPost("r0", "/v1/features/update", Role.WRITE, """
                        {"scope":"candidate","event_time_ms":1700000000000,"rows":[{"id":"1","likes":6}]}""").body();
        assertThat(response).contains("STALE_EVENT");
        assertBackupEqualsRegistry();
    }

    private void startCluster(String name) throws IOException, InterruptedException {
        Programs.runProgram(new ProcessBuilder(
                "tar",
                "--extract",
                "--exclude=*.pid",
                "--no-same-owner",
                "--file=../fixtures/stored/" + name + ".tar.gz",
                "--directory=" + directory));
        Path clusterDirectory = directory.resolve("cluster");
        Files.createDirectory(clusterDirectory.resolve("logs"));
        // The archive's ports may be in use.
        Map<String, String> newPorts = new HashMap<>();
        for (Path file :
                List.of(clusterDirectory.resolve("cluster.yaml"), clusterDirectory.resolve("state/nodes.yaml"))) {
            Files.writeString(
                    file,
                    PORT.matcher(Files.readString(file))
                            .replaceAll(port -> newPorts.computeIfAbsent(
                                    port.group(), _ -> Integer.toString(TestCluster.findFreePort())))
                            .replace("/tmp/trimfan-stored", directory.toString()));
        }
        Cli.runCommand("cluster", "start", "--directory", clusterDirectory).assertSuccess();
        cluster = new TestCluster(LocalCluster.open(clusterDirectory));
    }

    private void assertStoredResponse() throws IOException {
        ObjectNode response = (ObjectNode) cluster.scoreJson(Files.readString(directory.resolve("request.json")));
        ObjectNode expected = readStoredResponse();
        assertThat(expected.at("/results/0/version").asText()).as("the canary").isEqualTo("2");
        // The archives of 729a25e9 and 6331c605 request a deleted candidate, which the store reports for only 7 days
        // after they were made.
        if (response.path("debug_inputs").path(DELETED_INDEX).has("_entity_deleted")) {
            markCandidateDeleted(expected);
        }
        List<String> keys = List.of("results", "user_revision", "candidate_revisions", "debug_inputs");
        assertThat(response.retain(keys)).isEqualTo(expected.retain(keys)).hasSameSizeAs(keys);
    }

    /** Earlier releases listed a deleted candidate as unknown. */
    private static void markCandidateDeleted(ObjectNode response) {
        response.withObject("/debug_inputs/" + DELETED_INDEX).put("_entity_deleted", true);
        for (JsonNode unscored : response.get("results").findParents("reason")) {
            if (unscored.get("index").asInt() == DELETED_INDEX) {
                assertThat(unscored.get("reason").asText()).isEqualTo("ENTITY_NOT_FOUND");
                ((ObjectNode) unscored).put("reason", "ENTITY_DELETED").putNull("feature");
            }
        }
    }

    private ObjectNode readStoredResponse() throws IOException {
        return Json.parse(Files.readAllBytes(directory.resolve("response.json")), ObjectNode.class, "response.json");
    }

    private void assertBackupEqualsStore() {
        String restoredUri = "sqlite:" + directory.resolve("restored.db");
        cluster.runCommand("features", "restore", directory.resolve("feature-backup"), "--feature-store", restoredUri);
        String copyUri = "sqlite:" + directory.resolve("copy.db");
        cluster.runCommand(
                "features",
                "copy",
                "--from",
                cluster.getProcesses().getClusterFile().featureStore(),
                "--to",
                copyUri,
                "--keep-source-writable");
        try (FeatureStore restored = FeatureStore.open(restoredUri);
                FeatureStore copy = FeatureStore.open(copyUri)) {
            // The deleted candidate's tombstone is forgotten after 7 days.
            Map<Long, String> expected = new HashMap<>(FeatureStoreContract.scanEntities(copy));
            expected.remove(20L);
            assertThat(FeatureStoreContract.scanEntities(restored)).containsAllEntriesOf(expected);
            assertThat(expected).hasSize(20);
        }
    }

    private void assertFeatureLogReproducesScores() throws IOException {
        Path modelFile = directory.resolve("share.json");
        cluster.runCommand("model", "download", "share", "--version=1", "--output", modelFile);
        Path catalogFile = cluster.writeFile("catalog.json", """
                {"features":[{"name":"age","scope":"user","type":"int32"},{"name":"likes","scope":"candidate","type":"int32"}]}""");
        try (Stream<Path> files = Files.list(directory.resolve("feature-log"))) {
            JsonNode scores = Cli.runCommand(
                            "model",
                            "score",
                            modelFile,
                            "--catalog",
                            catalogFile,
                            "--input",
                            files.collect(MoreCollectors.onlyElement()),
                            "--json")
                    .assertSuccess()
                    .parseJson()
                    .get("scores");
            assertThat(scores).isEqualTo(readStoredResponse().at("/results/1/scores"));
        }
    }

    private void assertBackupEqualsRegistry() throws IOException {
        List<JsonNode> expected = readRegistry();
        LocalCluster processes = cluster.getProcesses();
        List<String> memberIds = processes.getSpec().listNodeIds(NodeRole.REGISTRY);
        memberIds.forEach(processes::killNode);
        for (String id : memberIds) {
            MoreFiles.deleteRecursively(directory.resolve("cluster/state").resolve(id));
            processes.launchNode(id);
        }
        processes.requestRegistryCreation();
        memberIds.forEach(processes::waitUntilReady);

        cluster.runCommand("admin", "restore", directory.resolve("registry.zip"));

        assertThat(readRegistry()).isEqualTo(expected);
        cluster.runCommand("model", "download", "click", "--version=2", "--output", directory.resolve("click.model"));
    }

    private List<JsonNode> readRegistry() {
        return List.of(
                cluster.runCommand("catalog", "list", "--json").parseJson(),
                cluster.runCommand("model", "list", "--json").parseJson(),
                cluster.runCommand("rollout", "history", "click", "--json").parseJson());
    }
}
