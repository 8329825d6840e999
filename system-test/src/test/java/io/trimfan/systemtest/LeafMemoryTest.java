package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.Processes;
import java.io.File;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A real leaf with a small heap, as the only replica of its partition. */
class LeafMemoryTest {
    private static final String REQUEST = """
            {"user_id":"1","candidate_ids":["2"],"features":{"tags":[7]},"deadline_ms":10000}""";

    @AutoClose
    private final TestCluster cluster = TestCluster.start(1, spec -> spec.replicaCount(1));

    @Test
    void leafRefusesVersionThatExceedsItsHeapAndKeepsServing() throws InterruptedException {
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", """
                {"features":[{"name":"tags","scope":"context","type":"int64","list":true}]}"""));
        // Both files are too large to be accepted by their size alone.
        publishVersion("fits", "1." + "0".repeat(70), 300_000);
        publishVersion("exceeds", "2", 6_000_000);
        cluster.getProcesses().stopNode("p0-0");

        Process leaf = startLeaf();
        try {
            cluster.tryCommand("model", "deploy", "m", "--version=fits", "--partitions=p0", "--timeout=1s");
            waitUntilServing("fits");

            cluster.tryCommand("model", "deploy", "m", "--version=exceeds", "--partitions=p0", "--timeout=1s");
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.tryCommand("status").stdout())
                            .contains("does not fit", "give the leaf more memory"));
            waitUntilServing("fits");
            assertThat(leaf.isAlive()).isTrue();

            leaf.destroy();
            leaf.waitFor();
            leaf = startLeaf();
            waitUntilServing("fits");
        } finally {
            leaf.destroyForcibly();
        }
    }

    private void publishVersion(String version, String weight, int bucketCount) {
        String model = """
                {"format":"linear","terms":[{"feature":"tags","bucket_weights":[%s]}]}""".formatted(String.join(",", Collections.nCopies(bucketCount, weight)));
        cluster.runCommand("model", "publish", "m", "--version", version, cluster.writeFile("model.json", model));
    }

    private Process startLeaf() {
        List<String> arguments = List.of(
                "--id=p0-0",
                "--partition=p0",
                "--port=" + cluster.getProcesses().getNode("p0-0").address().getPort(),
                "--registry=" + cluster.getProcesses().getClusterFile().registry(),
                "--threads=1",
                "--warm-up=off");
        File logFile = cluster.getProcesses().getLogFile("p0-0").toFile();
        return Processes.startAttached(
                new ProcessBuilder(JavaCommand.createNodeCommand(NodeRole.LEAF, List.of("-Xmx160m"), arguments))
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile)));
    }

    private void waitUntilServing(String version) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.scoreJson(REQUEST)
                                .at("/results/0/version")
                                .asText())
                        .isEqualTo(version));
    }
}
