package io.trimfan.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rollout commands on a real cluster. Each test starts and ends with version 1 stable and no canary. */
class RolloutCommandsTest {
    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(1, spec -> spec.replicaCount(2));
        SampleData.deployModel(cluster);
        publishVersion("2", "ctr");
    }

    @AfterEach
    void restoreFirstVersion() {
        cluster.runCommand("rollout", "rollback", "click", "--to=1");
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> SampleData.assertScores(cluster.scoreJson(SampleData.REQUEST)));
    }

    @Test
    void canaryIsComparedPromotedAndRecorded() {
        assertThat(cluster.runCommand("rollout", "start", "click", "--version=2", "--percent=10")
                        .stdout())
                .contains("- age", "50.0%", "p0-0");
        assertThat(readLeafVersions()).containsExactly("2", "1");
        for (String version : List.of("1", "2")) {
            await().atMost(TestCluster.TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> cluster.scoreJson(SampleData.REQUEST)
                            .at("/results/0/version")
                            .asText()
                            .equals(version));
        }
        JsonNode status =
                cluster.runCommand("rollout", "status", "click", "--json").parseJson();
        assertThat(status.get("warnings")).isEmpty();
        assertThat(status.at("/traffic/0/scores/p50").asDouble()).isBetween(31.5, 32.0);
        assertThat(status.at("/traffic/1/scores/p50").asDouble()).isBetween(1.0, 2.0);

        cluster.runCommand("rollout", "promote", "click", "--reason=higher click rate");
        cluster.runCommand("rollout", "promote", "click");
        assertThat(readLeafVersions()).containsExactly("2", "2");
        assertThat(cluster.runCommand("rollout", "history", "click")
                        .stdout()
                        .lines()
                        .toList()
                        .getLast())
                .contains("promote", "higher click rate");
        cluster.tryCommand("rollout", "rollback", "click").assertFailure("--to is required");
        cluster.tryCommand("catalog", "retire", "age").assertFailure("click@1");
    }

    @Test
    void concurrentRollbackProcessesChangeDeploymentOnce(@TempDir Path directory) throws InterruptedException {
        cluster.runCommand("model", "deploy", "click", "--version=2");
        publishVersion("3", "age");
        cluster.runCommand("rollout", "start", "click", "--version=3", "--percent=100");
        List<Process> rollbacks = Stream.of("first", "second")
                .map(name -> Cli.startCommand(
                        directory.resolve(name),
                        "rollout",
                        "rollback",
                        "click",
                        "--cluster",
                        cluster.getProcesses().getClusterFilePath()))
                .toList();
        for (Process rollback : rollbacks) {
            assertThat(rollback.waitFor()).isZero();
        }
        assertThat(readLeafVersions()).containsExactly("2", "2");
        assertThat(cluster.runCommand("rollout", "history", "click", "--json")
                        .parseJson()
                        .findValuesAsText("action"))
                .endsWith("canary", "rollback");
    }

    @Test
    void canaryIsRefusedUntilItsGroupIsBackfilled() {
        cluster.runCommand("catalog", "apply", cluster.writeFile("groups.json", """
                {"features":[{"name":"likes","scope":"candidate","type":"int64","group":"social"},
                             {"name":"views","scope":"candidate","type":"int32","group":"reach"},
                             {"name":"shares","scope":"candidate","type":"int32","group":"reach"}],
                 "cold_start":[{"scope":"candidate","group":"reach","values":{"views":0,"shares":0}}]}"""));
        publishVersion("likes", "likes");
        publishVersion("views", "views");
        cluster.runCommand("rollout", "start", "click", "--version=views", "--percent=50", "--dry-run");

        loadLikes(17);
        cluster.tryCommand("rollout", "start", "click", "--version=likes", "--percent=50")
                .assertFailure("group 'social' is not backfilled: 1 of 2");
        cluster.tryCommand("model", "deploy", "click", "--version=likes").assertFailure("--force");
        cluster.tryCommand("rollout", "rollback", "click", "--to=likes").assertFailure("not a rollback target");
        assertThat(cluster.runCommand("model", "deploy", "click", "--version=likes", "--force", "--dry-run")
                        .stdout())
                .contains("+ likes", "- ctr", "candidate: 4.0 -> 8.0 (+4.0)");
        assertThat(readLeafVersions()).containsExactly("1", "1");

        loadLikes(18);
        cluster.runCommand("rollout", "start", "click", "--version=likes", "--percent=50");
        assertThat(readLeafVersions()).containsExactly("likes", "1");
    }

    @Test
    void loadOfAGroupThatAModelReadsIsLimitedByDefault() {
        cluster.runCommand("catalog", "apply", cluster.writeFile("unread.json", """
                {"features":[{"name":"height","scope":"user","type":"int32","group":"unread"}]}"""));
        Path rows = cluster.writeFile(
                "many.csv",
                IntStream.range(1000, 6001)
                        .mapToObj(id -> id + ",30,170")
                        .collect(joining("\n", "id,age,height\n", "")));

        assertThat(cluster.runCommand("features", "load", "--scope=user", "--group=default", rows)
                        .stdout())
                .contains("Limited to 5,000 rows per second, because model 'click'");
        assertThat(cluster.runCommand(
                                "features", "load", "--scope=user", "--group=default", "--rows-per-second=0", rows)
                        .stdout())
                .doesNotContain("Limited");
        assertThat(cluster.runCommand("features", "load", "--scope=user", "--group=unread", rows)
                        .stdout())
                .doesNotContain("Limited");
        cluster.runCommand("features", "delete", "--scope=user", "--file", rows);
    }

    @Test
    void retiredFeaturesNeedNotBeWritten() {
        cluster.runCommand("catalog", "apply", cluster.writeFile("legacy.json", """
                {"features":[{"name":"kept","scope":"user","type":"int32","group":"legacy"},
                             {"name":"old_count","scope":"user","type":"int32","group":"legacy"},
                             {"name":"old_text","scope":"user","type":"string","group":"legacy"},
                             {"name":"old_vector","scope":"user","type":"float32","dimension":2,"group":"legacy"}]}"""));
        Path rows = cluster.writeFile("legacy.csv", "id,kept,old_count\n42,5,");
        cluster.tryCommand("features", "load", "--scope=user", "--group=legacy", rows)
                .assertFailure("old_text");

        cluster.runCommand("catalog", "retire", "old_count", "old_text", "old_vector");
        cluster.runCommand("features", "load", "--scope=user", "--group=legacy", rows);
        assertThat(cluster.runCommand("features", "get", "42", "--scope=user", "--json")
                        .parseJson()
                        .findValue("kept")
                        .asInt())
                .isEqualTo(5);

        cluster.tryCommand("catalog", "retire", "--undo", "old_count").assertFailure("holds zeros");
        cluster.runCommand("catalog", "retire", "--undo", "--reloaded", "old_count");
        cluster.tryCommand("features", "load", "--scope=user", "--group=legacy", rows)
                .assertFailure("old_count");
    }

    @Test
    void catalogFileMayHoldOnlyAColdStartRow() {
        cluster.runCommand("catalog", "apply", cluster.writeFile("visits.json", """
                {"features":[{"name":"visits","scope":"user","type":"int32","group":"activity"}]}"""));
        cluster.runCommand("catalog", "apply", cluster.writeFile("cold.json", """
                {"cold_start":[{"scope":"user","group":"activity","values":{"visits":7}}]}"""));
        assertThat(cluster.runCommand("catalog", "list", "--json")
                        .parseJson()
                        .get("cold_start")
                        .findValue("visits")
                        .asInt())
                .isEqualTo(7);
    }

    @Test
    void newInlineFeatureCausesWarningUntilACallerSendsIt() {
        cluster.runCommand("catalog", "apply", cluster.writeFile("hour.json", """
                {"features":[{"name":"hour","scope":"context","type":"int8"}]}"""));
        publishVersion("hour", "hour");
        Object[] command = {"rollout", "start", "click", "--version=hour", "--percent=50", "--dry-run", "--json"};
        assertThat(cluster.runCommand(command).parseJson().get("warnings").toString())
                .contains("no request has supplied [hour]");

        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> SampleData.assertScores(
                        cluster.scoreJson(SampleData.REQUEST.replace("}", ",\"features\":{\"hour\":3}}"))));
        assertThat(cluster.runCommand(command).parseJson().get("warnings")).isEmpty();
    }

    @Test
    void timeoutNamesPausedLeafAndChangeIsSaved() {
        cluster.getProcesses().pauseNode("p0-1");
        Cli.Result result = cluster.tryCommand("model", "deploy", "click", "--version=2", "--timeout=500ms");
        cluster.getProcesses().resumeNode("p0-1");
        result.assertFailure("the change is saved", "p0-1");
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(readLeafVersions()).containsExactly("2", "2"));
    }

    @Test
    void downloadedArtifactAndCatalogReproduceSignature(@TempDir Path directory) {
        Path file = directory.resolve("model.json");
        JsonNode download = cluster.runCommand("model", "download", "click", "--version=1", "--output", file, "--json")
                .parseJson();
        Path catalog = cluster.writeFile(
                "listed.json", cluster.runCommand("catalog", "list", "--json").stdout());
        JsonNode inspection = Cli.runCommand("model", "inspect", file, "--catalog", catalog, "--json")
                .assertSuccess()
                .parseJson();
        assertThat(inspection.required("signature_id")).isEqualTo(download.required("signature_id"));
        assertThat(cluster.runCommand("model", "list").stdout())
                .containsPattern(
                        "click +1 +stable +" + download.get("signature_id").asText());
    }

    private static void publishVersion(String version, String feature) {
        cluster.runCommand(
                "model", "publish", "click", "--version", version, cluster.writeFile("next.json", """
                {"format":"linear","terms":[{"feature":"%s","weight":4}]}""".formatted(
                                feature)));
    }

    private static void loadLikes(long candidateId) {
        cluster.runCommand(
                "features",
                "load",
                "--scope=candidate",
                "--group=social",
                cluster.writeFile("likes.jsonl", "{\"id\":%d,\"likes\":3}".formatted(candidateId)));
    }

    private static List<String> readLeafVersions() {
        return cluster.runCommand("status", "--json").parseJson().findValuesAsText("version");
    }
}
