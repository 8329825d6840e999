package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.core.Json;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        // Each start raises ZooKeeper's epoch.
        for (int count = 0; count < 3; count++) {
            MEMBERS.forEach(processes::killNode);
            startAllMembers();
        }
        MEMBERS.forEach(processes::killNode);
        for (String member : MEMBERS) {
            Files.move(processes.getDataDirectory(member), getSavedDirectory(member));
        }
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void startWithEmptyDirectoriesDoesNotReplaceIntactDisks() throws IOException {
        startAllMembers();

        restartWithEarlierDisks(MEMBERS.subList(0, 2));

        assertThat(listPartitions()).contains("before-loss");
    }

    @Test
    @ExpectedToFail("K323: the earlier disk has a higher ZooKeeper epoch, so it counts as the longest log")
    void lostDiskThatReturnsDoesNotReplaceLaterChanges() throws IOException {
        startAllMembers();
        cluster.runCommand("partition", "add", "after-loss");

        restartWithEarlierDisks(MEMBERS.subList(0, 1));

        assertThat(listPartitions()).contains("after-loss");
    }

    private void restartWithEarlierDisks(List<String> members) throws IOException {
        MEMBERS.forEach(processes::killNode);
        for (String member : members) {
            MoreFiles.deleteRecursively(processes.getDataDirectory(member), RecursiveDeleteOption.ALLOW_INSECURE);
            Files.move(getSavedDirectory(member), processes.getDataDirectory(member));
        }
        startAllMembers();
    }

    private Path getSavedDirectory(String member) {
        return processes.getDataDirectory(member).resolveSibling(member + "-saved");
    }

    private void startAllMembers() {
        MEMBERS.forEach(processes::launchNode);
        MEMBERS.forEach(processes::waitUntilReady);
    }

    private List<String> listPartitions() {
        try (RegistryClient client = RegistryClient.connect(
                processes.getNode(MEMBERS.getFirst()).address().toString(), Credentials.NONE)) {
            return List.copyOf(new TopologyAdmin(client).getTopology().partitions());
        }
    }
}
