package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.core.Json;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three real registry members whose disks are taken away and given back. Each test has its own cluster. */
class ReturningRegistryDiskTest {
    private static final List<String> MEMBERS = List.of("registry-1", "registry-2", "registry-3");

    private TestCluster cluster;
    private LocalCluster processes;

    @BeforeEach
    void createCluster() throws IOException {
        processes = LocalCluster.create(TestCluster.createSpec(1).build(), Set.of());
        cluster = new TestCluster(processes);
        Files.write(processes.getClusterFilePath(), Json.toBytes(processes.getClusterFile()));
        startAllMembers();
        cluster.runCommand("partition", "add", "before-loss");
        cluster.runCommand("admin", "backup", getBackupFile());
        restartAllMembers(3);
        MEMBERS.forEach(processes::killNode);
        for (String member : MEMBERS) {
            Files.move(processes.getDataDirectory(member), getSavedDirectory(member));
        }
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void startWithEmptyDirectoriesDoesNotReplaceIntactDisks(int restartCount) throws IOException {
        startAllMembers();
        restartAllMembers(restartCount);

        restartWithEarlierDisks(MEMBERS.subList(0, 2));

        assertThat(listPartitions()).contains("before-loss");
    }

    @Test
    void lostDiskThatReturnsDoesNotReplaceLaterChanges() throws IOException {
        startAllMembers();
        cluster.runCommand("partition", "add", "after-loss");

        restoreEarlierDisks(MEMBERS.subList(0, 1));
        MEMBERS.forEach(processes::launchNode);
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> Files.readString(processes.getLogFile(MEMBERS.getFirst()))
                        .contains("Not joining"));
        await().during(Duration.ofSeconds(5))
                .atMost(TestCluster.TIMEOUT)
                .until(() ->
                        cluster.sendGet(MEMBERS.getFirst(), "/health/ready").statusCode() == 503);
        processes.killNode(MEMBERS.getFirst());
        MoreFiles.deleteRecursively(
                processes.getDataDirectory(MEMBERS.getFirst()), RecursiveDeleteOption.ALLOW_INSECURE);
        processes.launchNode(MEMBERS.getFirst());
        MEMBERS.forEach(processes::waitUntilReady);

        assertThat(listPartitions()).containsExactly("after-loss");
    }

    @Test
    void lostDiskThatReturnsDoesNotReplaceARestoredRegistry() throws IOException {
        startAllMembers();
        cluster.runCommand("admin", "restore", getBackupFile());
        cluster.runCommand("partition", "add", "after-loss");
        waitUntilClusterIsRecorded();

        restartWithEarlierDisks(MEMBERS.subList(0, 1));

        assertThat(listPartitions()).contains("before-loss", "after-loss");
        assertThat(processes.getDataDirectory(MEMBERS.getFirst())).isDirectoryContaining("glob:**superseded-*");
    }

    /** Members poll for their cluster, and may not be killed before they have seen it. */
    private void waitUntilClusterIsRecorded() {
        try (RegistryClient client = connectFirstMember()) {
            long epoch =
                    client.getSession().runTransaction(Transaction::getCluster).epoch();
            for (String member : MEMBERS) {
                await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
                    JsonNode status = TestCluster.parseJson(cluster.sendGet(member, "/cluster"))
                            .get("status");
                    assertThat(status.at("/cluster/epoch").asLong()).isEqualTo(epoch);
                    assertThat(status.get("committed").asBoolean()).isTrue();
                });
            }
        }
    }

    private Path getBackupFile() {
        return processes.getClusterFilePath().resolveSibling("registry.zip");
    }

    private void restartWithEarlierDisks(List<String> members) throws IOException {
        restoreEarlierDisks(members);
        startAllMembers();
    }

    private void restoreEarlierDisks(List<String> members) throws IOException {
        MEMBERS.forEach(processes::killNode);
        for (String member : members) {
            MoreFiles.deleteRecursively(processes.getDataDirectory(member), RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(getSavedDirectory(member), processes.getDataDirectory(member));
        }
    }

    private Path getSavedDirectory(String member) {
        return processes.getDataDirectory(member).resolveSibling(member + "-saved");
    }

    /** Each start raises ZooKeeper's epoch. */
    private void restartAllMembers(int restartCount) {
        for (int count = 0; count < restartCount; count++) {
            MEMBERS.forEach(processes::killNode);
            startAllMembers();
        }
    }

    private void startAllMembers() {
        MEMBERS.forEach(processes::launchNode);
        MEMBERS.forEach(processes::waitUntilReady);
    }

    private RegistryClient connectFirstMember() {
        return RegistryClient.connect(
                processes.getNode(MEMBERS.getFirst()).address().toString(), Credentials.NONE);
    }

    private List<String> listPartitions() {
        try (RegistryClient client = connectFirstMember()) {
            return List.copyOf(new TopologyAdmin(client).getTopology().partitions());
        }
    }
}
