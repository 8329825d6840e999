package io.trimfan.systemtest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.testing.Browser;
import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Watches the status pages of a cluster with tokens in a browser, and leaves screenshots in target. Root r0 has steady
 * traffic, and r1 has none. Partitions p0 and p1 serve the model click, and p2 serves like.
 */
class LiveStatusPageTest {
    private static final ScheduledExecutorService traffic = Executors.newSingleThreadScheduledExecutor();

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static Browser browser;

    private static LocalCluster processes;
    private static Browser.Page busyPage;
    private static Browser.Page idlePage;

    @BeforeAll
    static void startCluster(@TempDir Path profileDirectory) throws IOException {
        browser = new Browser(profileDirectory);
        cluster = TestCluster.start(3, spec -> spec.rootCount(2).security(Security.TOKENS));
        processes = cluster.getProcesses();
        SampleData.deployModel(cluster);
        cluster.runCommand("catalog", "apply", cluster.writeFile("hour.json", """
                {"features":[{"name":"hour","scope":"context","type":"int32"}]}"""));
        publishModel("like", "1", "ctr");
        cluster.runCommand("model", "undeploy", "click", "--partitions=p2");
        cluster.runCommand("model", "deploy", "like", "--version=1", "--partitions=p2");
        AtomicLong userId = new AtomicLong();
        var _ = traffic.scheduleWithFixedDelay(
                () -> cluster.sendPost("r0", "/v1/score", Role.SCORE, """
                        {"user_id":%d,"candidate_ids":[17,18],"deadline_ms":10000,"features":{"age":30}}""".formatted(userId.incrementAndGet())),
                0,
                20,
                MILLISECONDS);
        busyPage = logIn("r0", Role.SCORE);
        idlePage = logIn("r1", Role.SCORE);
    }

    @AfterAll
    static void stopTraffic() {
        traffic.shutdownNow();
    }

    /** Also checks that the page recovers from each test's faults. */
    @BeforeEach
    void waitUntilHealthy() {
        busyPage.waitForText("#health, .completeFraction strong", text -> text.isEqualTo("healthy\n100%"));
        idlePage.waitForText("#health", text -> text.isEqualTo("healthy"));
    }

    @Test
    void eachRootShowsItsOwnTrafficAndOnlyToTheScoreToken() {
        Browser.Page page = logIn("r0", Role.WRITE);

        page.waitForText("#error", text -> text.isEqualTo("The root rejected this token."));
        assertThat(page.readText("body")).contains("status unknown").doesNotContain("click");
        assertThat(busyPage.readText("#identity")).startsWith("root r0");
        assertThat(idlePage.readText("#identity")).startsWith("root r1");
        idlePage.waitForText(".completeFraction strong, .p99Ms strong", text -> text.isEqualTo("–\n–"));
        assertThat(idlePage.readText("#partitions")).contains("p0-0 · v1", "p2-1 · v1");
    }

    @Test
    void killedPartitionIsALossAndNoSaving() throws IOException {
        double untrimmedBytesPerResult = measureUntrimmedBytesPerResult(3);
        processes.killNode("p2-0");
        processes.killNode("p2-1");
        try {
            busyPage.waitForText(
                    "#health, .completeFraction strong, .lostFraction strong",
                    text -> text.isEqualTo("clients are affected\n0%\n33.34%"));
            busyPage.saveScreenshot(Path.of("target/status-page-outage.png"));
            assertThat(busyPage.readText("#problems"))
                    .contains("Clients get no scores from model like", "responses lacked partition p2 (UNAVAILABLE)");
            assertThat(busyPage.readText("#versions")).containsPattern("like\\s+100%");
            idlePage.waitForText("#problems", text -> text.contains("Partition p2 cannot score"));
            assertThat(measureUntrimmedBytesPerResult(2)).isCloseTo(untrimmedBytesPerResult, withinPercentage(1));
        } finally {
            List.of("p2-0", "p2-1").forEach(processes::restartNode);
        }
    }

    @Test
    void partitionWhoseLeavesLeftBySigtermIsALoss() {
        processes.stopNode("p1-0");
        processes.stopNode("p1-1");
        try {
            for (Browser.Page page : List.of(busyPage, idlePage)) {
                page.waitForText(
                        "#problems",
                        text -> text.contains(
                                "Partition p1 cannot score: its leaves have stopped, or none was started."
                                        + " Responses list it as missing. Clients get the scores of model click only from p0."));
                assertThat(page.readText("#health, .unavailable .chip")).isEqualTo("clients are affected\nno leaves");
            }
        } finally {
            List.of("p1-0", "p1-1").forEach(processes::restartNode);
        }
    }

    @Test
    void pausedLeafIsNamedBeforeItsConnectionsClose() {
        processes.pauseNode("p0-1");
        try {
            busyPage.waitForText("#partitions .unresponsive", text -> text.isEqualTo("p0-1 · not answering"));
            idlePage.waitForText("#problems", text -> text.contains("In partition p0, leaf p0-1 does not answer."));
        } finally {
            processes.resumeNode("p0-1");
        }
    }

    @Test
    void partitionThatIsMostlyPausedIsNamedThoughEveryResponseIsComplete() throws InterruptedException {
        List<String> leafIds = List.of("p1-0", "p1-1");
        double initialGatherSeconds = readStageSeconds("gather");
        double initialFetchSeconds = readStageSeconds("fetch");
        AtomicBoolean isPausing = new AtomicBoolean(true);
        Thread pauser = Thread.ofPlatform().start(() -> {
            while (isPausing.get()) {
                leafIds.forEach(processes::pauseNode);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(450));
                leafIds.forEach(processes::resumeNode);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            }
        });
        try {
            busyPage.waitForText(
                    "#health, .completeFraction strong, #bottlenecks .tile:not(.busiestPartition) strong, .delayed h3",
                    text -> text.matches("needs attention\n100%\np1-[01]\nleaf\np1"));
            idlePage.waitForText("#problems", text -> text.contains("Requests wait for partition p1"));
            assertThat(readStageSeconds("gather") - initialGatherSeconds)
                    .as("the metrics blame the leaves")
                    .isGreaterThan(readStageSeconds("fetch") - initialFetchSeconds);
        } finally {
            isPausing.set(false);
            pauser.join();
        }
    }

    @Test
    void leafThatLeftBySigtermIsNamedUntilItReturns() {
        processes.stopNode("p0-1");
        try {
            idlePage.waitForText("#problems", text -> text.contains("have left", "p0-1 (partition p0 has 1 left)"));
        } finally {
            processes.restartNode("p0-1");
        }
    }

    @Test
    void automaticRollbackIsNamedWithItsCause() {
        publishModel("like", "4", "hour");
        try {
            cluster.tryCommand("rollout", "run", "like", "--version=4", "--steps=50")
                    .assertFailure("was rolled back: unscored_share");

            idlePage.waitForText(
                    "#problems", text -> text.containsPattern("like was rolled back automatically .* unscored_share"));
            assertThat(idlePage.readText("#changes")).contains("rollback", "automatic: unscored_share");
        } finally {
            // The model's next change ends the warning.
            cluster.runCommand("rollout", "start", "like", "--version=4", "--user-percent=0.00001");
            cluster.runCommand("rollout", "rollback", "like");
        }
    }

    @Test
    void failedCallsAreCountedOnTheirRoot() {
        cluster.sendPost("r1", "/v1/score", Role.SCORE, "{\"user_id\":1,\"candidate_ids\":[1],\"models\":[\"clik\"]}");
        cluster.sendPost("r1", "/v1/features/write", Role.SCORE, "{}");

        idlePage.waitForText(
                "#problems, #tiles",
                text -> text.contains(
                        "1 Score call failed with INVALID_ARGUMENT",
                        "1 WriteFeatures call failed with PERMISSION_DENIED",
                        "0 answered, 1 failed or refused"));
        assertThat(busyPage.readText("#problems")).doesNotContain("failed with");
    }

    @Test
    void pageOfAPausedRootIsNotHealthy() {
        processes.pauseNode("r1");
        try {
            idlePage.waitForText("#health, #error", text -> text.contains("status unknown", "out of date"));
        } finally {
            processes.resumeNode("r1");
        }
    }

    @Test
    void canaryShowsItsFeaturesLeavesAndVerdictAndTheNextStartsAfresh() throws IOException {
        publishModel("like", "2", "hour");
        try {
            cluster.runCommand("rollout", "start", "like", "--version=2", "--user-percent=50");
            busyPage.waitForText("#rollouts .verdict", text -> text.isEqualTo("fail"));
            busyPage.saveScreenshot(Path.of("target/status-page-canary.png"));
            assertThat(busyPage.readText("#rollouts"))
                    .contains("like v1 → v2", "canary for 50% of users", "Leaves\np2-0, p2-1\n")
                    .contains("Added features\nhour\n", "Removed features\nctr\n");
            assertThat(busyPage.readText("#problems"))
                    .contains("FEATURE_NOT_SUPPLIED for feature hour", "fails its checks");
            idlePage.waitForText("#rollouts .verdict", text -> text.isEqualTo("inconclusive"));

            cluster.runCommand("rollout", "rollback", "like");
            cluster.runCommand("rollout", "start", "like", "--version=2", "--user-percent=0.00001");
            busyPage.waitForText("#rollouts", text -> text.contains("0.00001% of users"));
            assertThat(busyPage.readText("#rollouts .verdict, #rollouts dl")).contains("inconclusive", "canary 0,");
        } finally {
            cluster.runCommand("rollout", "rollback", "like");
        }
    }

    @Test
    void canaryWhoseLeafIsPausedIsReportedAsNotRunning() {
        publishModel("like", "3", "ctr");
        cluster.runCommand("rollout", "start", "like", "--version=3", "--percent=50");
        idlePage.waitForText("#rollouts", text -> text.contains("canary on 1 of 2 leaves"));
        String leafId = idlePage.readText("#rollouts dd:first-of-type");
        processes.pauseNode(leafId);
        try {
            idlePage.waitForText(
                    "#problems",
                    text -> text.contains("version 3, runs on no leaf", "leaf " + leafId + " does not answer"));
            assertThat(idlePage.readText("#rollouts"))
                    .contains("canary on 0 of 2 leaves", "no leaf that answers runs the canary");
        } finally {
            processes.resumeNode(leafId);
            cluster.runCommand("rollout", "rollback", "like");
        }
    }

    private static Browser.Page logIn(String rootId, Role role) {
        Browser.Page page = browser.openPage(processes.getHttpUri(rootId, "/"));
        page.waitForText("#login", text -> text.contains("requires the score token"));
        page.submitText("#token", processes.getClusterFile().loadCredentials().getToken(role));
        return page;
    }

    private static double readStageSeconds(String stage) {
        return cluster.readMetric("r0", "trimfan_root_stage_seconds_sum", stage);
    }

    private static void publishModel(String model, String version, String feature) {
        Path file = cluster.writeFile(model + version + ".json", """
                {"format":"linear","bias":0,"terms":[{"feature":"%s","weight":2}]}""".formatted(feature));
        cluster.runCommand("model", "publish", model, "--version", version, file);
    }

    /** Sends one request to the idle root. Bytes saved are relative to the returned size. */
    private static double measureUntrimmedBytesPerResult(int expectedResultCount) {
        double bytesBefore = cluster.readMetric("r1", "trimfan_root_union_bytes_total");
        assertThat(TestCluster.parseJson(cluster.sendPost("r1", "/v1/score", Role.SCORE, SampleData.REQUEST))
                        .get("results"))
                .hasSize(expectedResultCount);
        double bytes = cluster.readMetric("r1", "trimfan_root_union_bytes_total") - bytesBefore;
        assertThat(bytes).isPositive();
        return bytes / expectedResultCount;
    }
}
