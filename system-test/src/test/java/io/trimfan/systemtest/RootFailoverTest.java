package io.trimfan.systemtest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.client.ScoringClient;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Role;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The Java client sends continuously to two real roots, of which one fails. */
class RootFailoverTest {
    private static final int CLIENT_THREAD_COUNT = 4;
    // Only a hedge can save a request that a paused root holds, because the pause outlasts the request.
    private static final ScoreRequest REQUEST = ScoreRequest.newBuilder()
            .setUserId(42)
            .addAllCandidateIds(List.of(17L, 18L))
            .setDeadlineMs(9_000)
            .build();

    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final AtomicLong responseCount = new AtomicLong();

    @Test
    void pausedRootAndKilledRootCostNoResponse() throws InterruptedException {
        try (TestCluster cluster =
                TestCluster.start(1, spec -> spec.rootCount(2).replicaCount(1))) {
            LocalCluster processes = cluster.getProcesses();
            SampleData.deployModel(cluster);
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> SampleData.assertScores(TestCluster.parseJson(
                            cluster.sendPost("r1", "/v1/score", Role.SCORE, SampleData.REQUEST))));
            try (ScoringClient client = ScoringClient.builder(
                                    processes.getClusterFile().roots())
                            .build();
                    ScheduledExecutorService threads = Executors.newScheduledThreadPool(CLIENT_THREAD_COUNT)) {
                // Calls also reach a root that has not yet passed a health check, so traffic does not prove this.
                assertThat(client.waitUntilReady(2, TestCluster.TIMEOUT)).isTrue();
                for (int index = 0; index < CLIENT_THREAD_COUNT; index++) {
                    var _ = threads.scheduleWithFixedDelay(() -> sendRequest(client), 0, 2, MILLISECONDS);
                }
                waitForTraffic(cluster, "r0");

                long hedgeCount = client.getCounts().hedgeCount();
                processes.pauseNode("r0");
                try {
                    await().atMost(TestCluster.TIMEOUT)
                            .untilAsserted(() -> assertThat(client.getCounts().hedgeCount())
                                    .as("hedges in %s, with failures %s", client.getCounts(), failures)
                                    .isGreaterThan(hedgeCount));
                    waitForOnlyRoot(client, processes, "r1");
                } finally {
                    processes.resumeNode("r0");
                }
                waitForTraffic(cluster, "r0");

                processes.killNode("r1");
                waitForOnlyRoot(client, processes, "r0");
                processes.restartNode("r1");
                waitForTraffic(cluster, "r1");
            }
            assertThat(failures.stream().distinct().limit(5))
                    .as("%d failed requests", failures.size())
                    .isEmpty();
        }
    }

    private void sendRequest(ScoringClient client) {
        try {
            ScoreResponse response = client.score(REQUEST).join();
            if (!response.getComplete()
                    || !response.getResults(0).getScoresList().equals(SampleData.EXPECTED_SCORES)) {
                failures.add(response.toBuilder().clearRequestId().toString());
            }
            responseCount.incrementAndGet();
        } catch (CompletionException e) {
            failures.add(e.toString());
        }
    }

    private void waitForOnlyRoot(ScoringClient client, LocalCluster processes, String rootId) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(client.getAvailableRoots())
                        .extracting(InetSocketAddress::getPort)
                        .containsExactly(processes.getNode(rootId).address().getPort()));
        long expectedCount = responseCount.get() + 200;
        await().atMost(TestCluster.TIMEOUT).until(() -> responseCount.get() >= expectedCount);
    }

    private static void waitForTraffic(TestCluster cluster, String rootId) {
        double expectedCount = cluster.readMetric(rootId, "trimfan_root_responses_total") + 100;
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.readMetric(rootId, "trimfan_root_responses_total") >= expectedCount);
    }
}
