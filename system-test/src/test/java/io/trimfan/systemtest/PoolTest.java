package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.trimfan.launcher.ClusterSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Six pooled leaves in three zones, with tokens, since the pool's controller has only the node token. */
class PoolTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(
            2,
            spec -> spec.replicaCount(3)
                    .pooled(true)
                    .zones(List.of("a", "b", "c"))
                    .security(ClusterSpec.Security.TOKENS));

    @Test
    void leavesSpreadOverZonesKeepTheirPartitionsAndMoveToANewOne() {
        assertThat(readStatus().get("spare_leaves")).hasSize(6);
        SampleData.deployModel(cluster);
        for (String partition : List.of("p0", "p1")) {
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(listReadyLeaves(partition))
                            .map(leaf -> leaf.get("zone").asText())
                            .containsExactlyInAnyOrder("a", "b", "c"));
        }

        String restartedId = listReadyLeaves("p1").getFirst().get("leaf_id").asText();
        cluster.getProcesses().restartNode(restartedId);
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(listReadyLeaves("p1"))
                        .anyMatch(leaf -> leaf.get("leaf_id").asText().equals(restartedId)));

        cluster.runCommand("partition", "add", "p2");
        CompletableFuture<?> deployment = CompletableFuture.runAsync(
                () -> cluster.runCommand("model", "deploy", SampleData.MODEL, "--version=1", "--partitions=p2"),
                Thread::startVirtualThread);
        while (!deployment.isDone()) {
            SampleData.assertScores(cluster.scoreJson(SampleData.REQUEST));
        }
        deployment.join();

        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(List.of("p0", "p1", "p2"))
                        .allMatch(partition -> listReadyLeaves(partition).size() == 2));
        JsonNode response = cluster.scoreJson(SampleData.REQUEST);
        SampleData.assertScores(response);
        assertThat(response.get("results")).hasSize(3);
    }

    private JsonNode readStatus() {
        return cluster.runCommand("status", "--json").parseJson();
    }

    private List<JsonNode> listReadyLeaves(String partition) {
        return Streams.stream(readStatus().get("leaves"))
                .filter(leaf -> leaf.get("partition").asText().equals(partition)
                        && leaf.get("health").asText().equals("ready"))
                .toList();
    }
}
