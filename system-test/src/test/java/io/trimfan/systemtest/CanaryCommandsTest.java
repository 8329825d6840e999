package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.deployment.Canary;
import io.trimfan.node.Role;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Canaries on a cluster with two roots and two leaves. */
class CanaryCommandsTest {
    private static final List<String> ROOTS = List.of("r0", "r1");

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.start(1, spec -> spec.rootCount(2));
        SampleData.deployModel(cluster);
        publishVersion("without-age", """
                {"feature":"ctr","weight":4}""");
    }

    @AfterEach
    void restoreStableVersion() {
        cluster.runCommand("rollout", "rollback", "click", "--to=1");
    }

    @Test
    void userStaysOnOneVersionAtEveryRootAndShare() {
        JsonNode started = startCanary("without-age", "--user-percent=20");
        assertThat(started.get("canary_mode").asText()).isEqualTo("users");
        assertThat(started.get("canary_percent").asDouble()).isEqualTo(20);
        waitForUserVersions(20);

        startCanary("without-age", "--user-percent=70");
        waitForUserVersions(70);
        assertThat(cluster.runCommand("rollout", "history", "click").stdout()).contains("(20% users)", "(70% users)");

        cluster.getProcesses().killNode("p0-0");
        assertUserVersions(70);
        cluster.getProcesses().restartNode("p0-0");

        cluster.runCommand("rollout", "rollback", "click");
        waitForUserVersions(0);
    }

    @Test
    void statusReportsCanaryThatNoLeafRuns() {
        JsonNode started = startCanary("without-age", "--percent=5");
        String leafId = started.at("/canary_leaves/0").asText();
        assertThat(started.get("warnings").toString()).contains("--user-percent");
        assertThat(cluster.runCommand("rollout", "history", "click").stdout()).contains("(50% leaves)");

        cluster.getProcesses().stopNode(leafId);
        JsonNode status =
                cluster.runCommand("rollout", "status", "click", "--json").parseJson();
        cluster.getProcesses().restartNode(leafId);

        assertThat(status.get("converged").asBoolean()).isFalse();
        assertThat(status.get("warnings").toString()).contains("no leaf runs the canary");
    }

    @Test
    void invalidShareIsRefused() {
        cluster.tryCommand("rollout", "start", "click", "--version=without-age", "--user-percent=0")
                .assertFailure("must be above 0");
        cluster.tryCommand("rollout", "start", "click", "--version=without-age", "--user-percent=5", "--percent=5")
                .assertFailure("mutually exclusive");
    }

    private static void waitForUserVersions(double percent) {
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> assertUserVersions(percent));
        assertUserVersions(percent);
    }

    private static void assertUserVersions(double percent) {
        for (long userId = 0; userId < 50; userId++) {
            boolean isSelected = percent > 0
                    && Canary.selectUsers("", percent, Canary.Mode.USERS)
                            .includesUser(Canary.hashUser("click", userId));
            for (String rootId : ROOTS) {
                JsonNode result = scoreUser(rootId, userId).at("/results/0");
                assertThat(result.get("version").asText()).isEqualTo(isSelected ? "without-age" : "1");
                assertThat(result.at("/scores/0").asDouble()).isEqualTo(isSelected ? 2 : 1.5 + userId % 50);
            }
        }
    }

    private static JsonNode scoreUser(String rootId, long userId) {
        return TestCluster.parseJson(
                cluster.sendPost(rootId, "/v1/score", Role.SCORE, """
                {"user_id":"%d","candidate_ids":["17","18"],"deadline_ms":10000,"features":{"age":%d}}""".formatted(userId, userId % 50)));
    }

    private static JsonNode startCanary(String version, String share) {
        return cluster.runCommand("rollout", "start", "click", "--version", version, share, "--force", "--json")
                .parseJson();
    }

    private static void publishVersion(String version, String terms) {
        cluster.runCommand(
                "model", "publish", "click", "--version", version, cluster.writeFile(version + ".json", """
                {"format":"linear","bias":1,"terms":[%s]}""".formatted(
                                terms)));
    }
}
