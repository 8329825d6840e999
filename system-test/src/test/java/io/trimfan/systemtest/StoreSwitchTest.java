package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.node.Role;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A move to another store in which root r0 is restarted with the new URI, and r1 is forgotten. */
class StoreSwitchTest {
    private static final String DELETION = """
            {"scope":"candidate","ids":["17"]}""";

    @Test
    void rootThatIsLeftOnTheOldStoreServesOnlyUntilTheSwitch(@TempDir Path directory) throws IOException {
        String oldUri = "sqlite:" + directory.resolve("old.db");
        String newUri = "sqlite:" + directory.resolve("new.db");
        try (TestCluster cluster = TestCluster.start(
                1, spec -> spec.rootCount(2).replicaCount(1).featureStore(new StoreSpec.External(oldUri)))) {
            SampleData.deployModel(cluster);
            cluster.runCommand("features", "copy", "--from=" + oldUri, "--to=" + newUri);
            cluster.tryCommand("admin", "switch-store", "--to=" + newUri).assertFailure("a root is ready on " + oldUri);
            Path clusterDirectory = cluster.getProcesses().getSpec().directory();
            Path manifest = clusterDirectory.resolve("state/nodes.yaml");
            Files.writeString(manifest, Files.readString(manifest).replace(oldUri, newUri));
            LocalCluster.open(clusterDirectory).restartNode("r0");

            // Both stores have the same rows, and neither takes a write.
            waitForScores(cluster, "r0");
            waitForScores(cluster, "r1");
            assertThat(sendDeletion(cluster).body()).contains("switch-store");
            cluster.tryCommand(
                            "features",
                            "load",
                            "--scope=candidate",
                            "--feature-store=" + newUri,
                            clusterDirectory.resolve("candidates.jsonl"))
                    .assertFailure("switch-store");

            cluster.runCommand("admin", "resume-store-writes");
            waitForRefusal(cluster, "r0");
            waitForScores(cluster, "r1");
            cluster.tryCommand("admin", "switch-store", "--to=" + newUri)
                    .assertFailure("a root is not ready on " + newUri);
            cluster.runCommand("admin", "switch-store", "--prepare", "--to=" + newUri);
            waitForScores(cluster, "r0");

            cluster.runCommand("admin", "switch-store", "--to=" + newUri);

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> sendDeletion(cluster).statusCode() == 200);
            waitForRefusal(cluster, "r1");
            // cluster.yaml still names the old store, which is not fenced.
            cluster.tryCommand("features", "load", "--scope=candidate", clusterDirectory.resolve("candidates.jsonl"))
                    .assertFailure("no root reads");

            cluster.runCommand("admin", "switch-store", "--force", "--to=" + oldUri);
            waitForRefusal(cluster, "r0");
            waitForScores(cluster, "r1");
        }
    }

    private static HttpResponse<String> sendDeletion(TestCluster cluster) {
        return cluster.sendPost("r0", "/v1/entities/delete", Role.WRITE, DELETION);
    }

    private static HttpResponse<String> sendScoreRequest(TestCluster cluster, String rootId) {
        return cluster.sendPost(rootId, "/v1/score", Role.SCORE, SampleData.REQUEST);
    }

    private static void waitForScores(TestCluster cluster, String rootId) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> SampleData.assertScores(TestCluster.parseJson(sendScoreRequest(cluster, rootId))));
    }

    /** The root has the request's rows in its cache, and must not answer from them either. */
    private static void waitForRefusal(TestCluster cluster, String rootId) {
        await().atMost(TestCluster.TIMEOUT).until(() -> !cluster.getProcesses().isReady(rootId));
        assertThat(sendScoreRequest(cluster, rootId).statusCode()).isEqualTo(503);
    }
}
