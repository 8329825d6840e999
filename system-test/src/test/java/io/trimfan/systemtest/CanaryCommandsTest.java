package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.node.Role;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.RolloutAdmin;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
        publishVersion("identical", """
                {"feature":"age","weight":1},{"feature":"ctr","weight":2}""");
        cluster.runCommand("catalog", "apply", cluster.writeFile("added.json", """
                {"features":[{"name":"dwell","scope":"candidate","type":"float32","group":"added"}]}"""));
        publishVersion("not-backfilled", """
                {"feature":"dwell","weight":1}""");
        // Times vary too much on a busy machine. The simulation tests their limits.
        cluster.runCommand(
                "rollout",
                "thresholds",
                "click",
                "--set=min_requests=50",
                "--set=latency_tolerance_ms=10000",
                "--set=scoring_time_tolerance_ms=10000");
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
    void failedCanaryIsPromotedOnlyWithForce() {
        startCanary("not-backfilled", "--percent=50");
        Cli.Result empty = cluster.tryCommand("rollout", "analyze", "click");
        assertThat(empty.exitCode()).isEqualTo(3);
        assertThat(empty.stdout()).contains("Verdict: inconclusive", "the canary has had 0 requests");

        Cli.Result failed = waitForVerdict("fail");
        assertThat(failed.exitCode()).isEqualTo(1);
        assertThat(failed.parseJson().at("/reasons/0").asText()).startsWith("unscored_share is 1 against");
        cluster.tryCommand("rollout", "promote", "click").assertFailure("'fail'", "unscored_share", "--force");
        assertThat(cluster.runCommand("rollout", "promote", "click", "--force").stdout())
                .contains("version not-backfilled");
    }

    @Test
    void failedCanaryIsNotPromotedAfterEveryRootRestarts() {
        startCanary("not-backfilled", "--percent=50");
        waitForVerdict("fail");

        for (String root : ROOTS) {
            cluster.getProcesses().stopNode(root);
            cluster.getProcesses().restartNode(root);
        }
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.tryCommand("rollout", "analyze", "click", "--json")
                        .parseJson()
                        .path("warnings")
                        .isEmpty());

        cluster.tryCommand("rollout", "promote", "click")
                .assertFailure("a root started or left during the canary", "--force");

        // The restarted roots observe a later canary from its start.
        cluster.runCommand("rollout", "rollback", "click");
        startCanary("identical", "--user-percent=50");
        assertThat(cluster.runCommand("rollout", "promote", "click", "--json").stdout())
                .contains("inconclusive");
    }

    @Test
    void canaryThatScoredNothingIsNotPromotedBeforeItsVerdict() {
        startCanary("not-backfilled", "--percent=100");
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
            scoreUser(ROOTS.getFirst(), 1);
            assertThat(cluster.tryCommand("rollout", "analyze", "click").stdout())
                    .contains("Verdict: inconclusive")
                    .doesNotContain("the canary has had 0 requests");
        });
        cluster.tryCommand("rollout", "promote", "click").assertFailure("has scored no candidate", "--force");
    }

    @Test
    void analysisCountsEveryRootSinceCanaryBegan() {
        startCanary("identical", "--user-percent=50");
        waitForVerdict("pass").assertSuccess();
        long initialCount = countAnalyzedRequests();
        sendRequests(0);
        assertThat(countAnalyzedRequests() - initialCount).isEqualTo(100);

        cluster.runCommand("rollout", "rollback", "click");
        startCanary("identical", "--user-percent=50");
        assertThat(countAnalyzedRequests()).isZero();
        assertThat(cluster.readMetric(
                        "r0", "trimfan_root_leaf_latency_seconds_bucket", "version=\"identical\"", "le=\"+Inf\""))
                .isPositive()
                .isEqualTo(cluster.readMetric(
                        "r0", "trimfan_root_sampled_scores_total", "version=\"identical\"", "le=\"+Inf\""));
    }

    @Test
    void shadowIsComparedAndNeverReturned() {
        cluster.runCommand("rollout", "start", "click", "--version=without-age", "--user-percent=100", "--shadow");
        JsonNode analysis = waitForVerdict("fail").parseJson();
        assertUserVersions(0);

        assertThat(analysis.get("pair_count").asInt()).isPositive();
        assertThat(analysis.get("reasons")).singleElement().asString().contains("score_distance");
        assertThat(analysis.get("checks"))
                .filteredOn(check -> List.of("rank_correlation", "top_k_overlap")
                        .contains(check.get("name").asText()))
                .extracting(check -> check.get("canary").asDouble())
                .containsExactly(1.0, 1.0);
    }

    @Test
    void runRollsBackBrokenVersion() {
        runRollout("not-backfilled").assertFailure("was rolled back", "unscored_share");
        assertThat(cluster.runCommand("rollout", "history", "click")
                        .stdout()
                        .lines()
                        .toList()
                        .getLast())
                .contains("rollback", "unscored_share");
    }

    @Test
    void runStopsWithoutTrafficThenResumesAndPromotes() {
        cluster.tryCommand(
                        "rollout",
                        "run",
                        "click",
                        "--version=identical",
                        "--steps=30",
                        "--step-duration=0",
                        "--step-timeout=0")
                .assertFailure("inconclusive", "keeps running");

        assertThat(runRollout("identical").assertSuccess().stdout())
                .contains("serves 30.0%", "serves 50.0%", "Stable: click version identical")
                .doesNotContain("serves 10.0%");
        runRollout("identical").assertSuccess();
    }

    @Test
    void runStopsWhenShareIsLowered() {
        CompletableFuture<Cli.Result> run = startRollout("identical");
        await().atMost(TestCluster.TIMEOUT).until(() -> readLastChange().contains("(10% users)"));

        startCanary("identical", "--user-percent=5");

        sendRequestsUntilDone(run).assertFailure("changed meanwhile", "canary by");
        assertThat(readLastChange()).contains("(5% users)");
    }

    @Test
    void resumingRunDoesNotUndoRollbackDuringItsChecks() throws IOException {
        cluster.runCommand("catalog", "apply", cluster.writeFile("inline.json", """
                {"features":[{"name":"position","scope":"pair","type":"float32"}]}"""));
        publishVersion("inline", """
                {"feature":"position","weight":1}""");
        startCanary("inline", "--user-percent=30");
        // The checks ask every root which inline features it receives, and wait for this one.
        try (ServerSocket silentRoot = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                RegistryClient client = cluster.connectRegistry()) {
            silentRoot.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
            client.registerRoot(new RootRecord("silent", "127.0.0.1:" + silentRoot.getLocalPort()));
            await().atMost(TestCluster.TIMEOUT).until(() -> client.listRootIds().contains("silent"));
            CompletableFuture<Cli.Result> run = startRollout("inline");
            try (Socket _ = silentRoot.accept()) {
                new RolloutAdmin(client).rollBack("click", null, ChangeRequest.of("on-call", "incident"));
            }

            sendRequestsUntilDone(run).assertFailure("meanwhile");
            assertThat(readLastChange()).contains("rollback", "on-call");
        }
    }

    @Test
    void promotionIsRefusedWhileRootDoesNotAnswer() {
        startCanary("identical", "--user-percent=50");
        try (RegistryClient client = cluster.connectRegistry()) {
            client.registerRoot(new RootRecord("unreachable", "127.0.0.1:1"));
            await().atMost(TestCluster.TIMEOUT).until(() -> client.listRootIds().contains("unreachable"));
            cluster.tryCommand("rollout", "promote", "click").assertFailure("root unreachable", "--force");
        }
    }

    @Test
    void promotionIsRefusedAfterARootHasLeft() {
        try (RegistryClient client = cluster.connectRegistry()) {
            client.registerRoot(new RootRecord("leaving", "127.0.0.1:1"));
            await().atMost(TestCluster.TIMEOUT).until(() -> client.listRootIds().contains("leaving"));
            startCanary("identical", "--user-percent=50");
        }
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.tryCommand("rollout", "analyze", "click", "--json")
                        .parseJson()
                        .path("warnings")
                        .isEmpty());

        cluster.tryCommand("rollout", "promote", "click").assertFailure("started or left", "--force");
    }

    @Test
    void invalidThresholdsAndStepsAreRefused() {
        cluster.tryCommand("rollout", "thresholds", "click", "--set=max_latency=2")
                .assertFailure("does not exist", "max_latency_ratio");
        cluster.tryCommand("rollout", "thresholds", "click", "--set=max_score_distance=2")
                .assertFailure("between");
        cluster.tryCommand("rollout", "run", "click", "--version=identical", "--steps=10,5")
                .assertFailure("must ascend");
        cluster.tryCommand("rollout", "analyze", "click").assertFailure("has no canary");
    }

    @Test
    void invalidShareIsRefused() {
        cluster.tryCommand("rollout", "start", "click", "--version=without-age", "--user-percent=0")
                .assertFailure("must be above 0");
        cluster.tryCommand("rollout", "start", "click", "--version=without-age", "--user-percent=5", "--percent=5")
                .assertFailure("mutually exclusive");
    }

    private static String readLastChange() {
        return cluster.runCommand("rollout", "history", "click")
                .stdout()
                .lines()
                .toList()
                .getLast();
    }

    private static Cli.Result runRollout(String version) {
        return sendRequestsUntilDone(startRollout(version));
    }

    private static CompletableFuture<Cli.Result> startRollout(String version) {
        // On 2 cores the common pool has one thread, which the HTTP client needs to complete a request.
        return CompletableFuture.supplyAsync(
                () -> cluster.tryCommand(
                        "rollout",
                        "run",
                        "click",
                        "--version",
                        version,
                        "--steps=10,30,50",
                        "--step-duration=0",
                        "--step-timeout=60s",
                        "--force"),
                Thread.ofPlatform()::start);
    }

    private static Cli.Result sendRequestsUntilDone(CompletableFuture<Cli.Result> result) {
        for (int round = 0; !result.isDone(); round++) {
            sendRequests(round);
        }
        return result.join();
    }

    private static Cli.Result waitForVerdict(String verdict) {
        AtomicInteger round = new AtomicInteger();
        return await().atMost(TestCluster.TIMEOUT)
                .until(
                        () -> {
                            sendRequests(round.getAndIncrement());
                            return cluster.tryCommand("rollout", "analyze", "click", "--json");
                        },
                        result -> result.parseJson().get("verdict").asText().equals(verdict));
    }

    private static long countAnalyzedRequests() {
        JsonNode analysis =
                cluster.tryCommand("rollout", "analyze", "click", "--json").parseJson();
        return analysis.at("/stable/request_count").asLong()
                + analysis.at("/canary/request_count").asLong();
    }

    /** Sends requests for 100 users, which differ between rounds. */
    private static void sendRequests(int round) {
        for (int index = 0; index < 100; index++) {
            scoreUser(ROOTS.get(index % ROOTS.size()), 100L * round + index);
        }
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
