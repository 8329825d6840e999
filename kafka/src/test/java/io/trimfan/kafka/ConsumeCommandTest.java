package io.trimfan.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.Processes;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command as a process, with a cluster that has a replicated store. */
final class ConsumeCommandTest {
    private static final int PARTITION_COUNT = 2;

    @TempDir
    private Path directory;

    @Test
    void killsOfTheConsumerAndOfAStoreNodeLoseNoRecord() throws Exception {
        ClusterSpec spec = ClusterSpec.builder(directory.resolve("cluster"), 1)
                .replicaCount(1)
                .featureStore(new StoreSpec.Replicated(1, 0))
                .cacheMegabytes(4)
                .addArguments(NodeRole.ROOT, "--warm-up=off")
                .addArguments(NodeRole.LEAF, "--warm-up=off")
                .build();
        try (TestBroker broker = new TestBroker(directory);
                LocalCluster cluster = LocalCluster.start(spec);
                RegistryClient registry =
                        RegistryClient.connect(cluster.getClusterFile().registry(), Credentials.NONE);
                FeatureStore store = FeatureStore.open(cluster.getClusterFile().featureStore())) {
            var _ = new CatalogAdmin(registry).applyCatalog(CounterStream.CATALOG);
            broker.createTopic("events", PARTITION_COUNT, Map.of());
            broker.createTopic("dead", 1, Map.of());
            CounterStream stream = new CounterStream(2000);
            broker.sendRecords("events", PARTITION_COUNT, stream.getRecords());

            // Small batches keep the first process from finishing.
            Process first = startConsumer(broker, cluster, 2);
            try {
                await().atMost(TestBroker.TIMEOUT).until(() -> broker.fetchCommittedCount("features") > 0);
            } finally {
                first.destroyForcibly().waitFor();
            }
            assertThat(broker.fetchCommittedCount("features"))
                    .isLessThan(stream.getRecords().size());
            long committedCount = broker.fetchCommittedCount("features");

            Process second = startConsumer(broker, cluster, 100);
            try {
                await().atMost(TestBroker.TIMEOUT)
                        .until(() -> broker.fetchCommittedCount("features") > committedCount + 2);
                cluster.killNode("store-1");
                broker.awaitCommittedCount("features", stream.getRecords().size());
                second.destroy();
                assertThat(second.waitFor(TestBroker.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
            } finally {
                second.destroyForcibly();
            }
            stream.assertRows(store);
        }
    }

    private Process startConsumer(TestBroker broker, LocalCluster cluster, int batchSize) throws IOException {
        Path settings = Files.writeString(
                directory.resolve("consumer.properties"),
                "max.poll.records=%d\nsession.timeout.ms=3000\nheartbeat.interval.ms=500\n".formatted(batchSize));
        List<String> arguments = List.of(
                "features",
                "consume",
                "--cluster=" + cluster.getClusterFilePath(),
                "--bootstrap-servers=" + broker.getAddress(),
                "--topics=events",
                "--group=features",
                "--dead-letter-topic=dead",
                "--kafka-config=" + settings);
        return Processes.startAttached(new ProcessBuilder(
                        JavaCommand.createChildCommand(KafkaMain.class, List.of(), arguments))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        Path.of("target", "surefire-reports", "consumer.log").toFile())));
    }
}
