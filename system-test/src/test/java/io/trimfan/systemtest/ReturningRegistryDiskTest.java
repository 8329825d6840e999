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
    void registryCreatedOnEmptyDirectoriesDoesNotReplaceIntactDisks(int restartCount) throws IOException {
        createRegistry();
        restartAllMembers(restartCount);

        restartWithEarlierDisks(MEMBERS.subList(0, 2));

        assertThat(listPartitions()).contains("before-loss");
    }

    @Test
    void lostDiskThatReturnsDoesNotReplaceLaterChanges() throws IOException {
        createRegistry();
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
        createRegistry();
        cluster.runCommand("admin", "restore", getBackupFile());
        cluster.runCommand("partition", "add", "after-loss");
        waitUntilClusterIsRecorded();

        restartWithEarlierDisks(MEMBERS.subList(0, 1));

        assertThat(listPartitions()).contains("before-loss", "after-loss");
        assertThat(processes.getDataDirectory(MEMBERS.getFirst())).isDirectoryContaining("glob:**superseded-*");
    }

    /** K463. */
    @Test
    void emptyMajorityBeginsNothingWithoutACommand() throws IOException {
        MEMBERS.forEach(processes::launchNode);
        assertNoQuorumAfterLogLine("every data directory is empty");

        restoreEarlierDisks(MEMBERS.subList(0, 1));
        MEMBERS.forEach(processes::launchNode);
        processes.requestRegistryCreation();
        assertNoQuorumAfterLogLine("members [2, 3] have empty data directories");

        Cli.runCommand("admin", "force-quorum", "--data-directory", processes.getDataDirectory(MEMBERS.getFirst()))
                .assertSuccess();
        MEMBERS.forEach(processes::waitUntilReady);
        assertThat(listPartitions()).contains("before-loss");

        // The operator has chosen this history, so it also outlasts the two disks.
        cluster.runCommand("partition", "add", "after-loss");
        restartWithEarlierDisks(MEMBERS.subList(1, 3));
        assertThat(listPartitions()).contains("before-loss", "after-loss");
    }

    /** K463. Either log may be the one to keep, and their lengths are unrelated. */
    @Test
    void diskOfAnAbandonedRestoreDoesNotReplaceTheOriginalDisks() throws IOException {
        createRegistry();
        cluster.runCommand("admin", "restore", getBackupFile());
        cluster.runCommand("partition", "add", "abandoned");

        restoreEarlierDisks(MEMBERS.subList(0, 2));
        MEMBERS.forEach(processes::launchNode);
        assertNoQuorumAfterLogLine("another restore of it");

        processes.killNode(MEMBERS.getLast());
        MoreFiles.deleteRecursively(
                processes.getDataDirectory(MEMBERS.getLast()), RecursiveDeleteOption.ALLOW_INSECURE);
        startAllMembers();
        assertThat(listPartitions()).containsExactly("before-loss");
    }

    private void assertNoQuorumAfterLogLine(String text) {
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> Files.readString(processes.getLogFile(MEMBERS.getFirst()))
                        .contains(text));
        await().during(Duration.ofSeconds(3))
                .atMost(TestCluster.TIMEOUT)
                .until(() -> MEMBERS.stream().noneMatch(processes::isReady));
    }

    private void createRegistry() throws IOException {
        MEMBERS.forEach(processes::launchNode);
        Path dataDirectory = Files.createDirectories(processes.getDataDirectory(MEMBERS.getFirst()));
        Cli.runCommand("admin", "create-registry", "--data-directory", dataDirectory)
                .assertSuccess();
        MEMBERS.forEach(processes::waitUntilReady);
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
