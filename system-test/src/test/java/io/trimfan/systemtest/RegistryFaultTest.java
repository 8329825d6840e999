package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.trimfan.core.Json;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.GarbageCollector;
import io.trimfan.registry.admin.ModelAdmin;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registryserver.QuorumOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real registry members, with no roots or leaves. A new partition stands for an acknowledged change. */
class RegistryFaultTest {
    private static final List<String> MEMBERS = List.of("registry-1", "registry-2", "registry-3");

    /** Several times what an election takes. */
    private static final Duration ELECTION_TIME = Duration.ofSeconds(3);

    @AutoClose
    private static TestCluster cluster;

    private static LocalCluster processes;

    @BeforeAll
    static void createCluster() throws IOException {
        processes = LocalCluster.create(TestCluster.createSpec(1).build(), Set.of());
        cluster = new TestCluster(processes);
        Files.write(processes.getClusterFilePath(), Json.toBytes(processes.getClusterFile()));
    }

    @BeforeEach
    void startAllMembers() {
        MEMBERS.forEach(processes::launchNode);
        MEMBERS.forEach(processes::waitUntilReady);
    }

    @Test
    void killingEveryMemberLosesNoAcknowledgedChange() {
        List<String> acknowledged = new CopyOnWriteArrayList<>();
        try (RegistryClient client = cluster.connectRegistry()) {
            CompletableFuture<Void> writer = CompletableFuture.runAsync(
                    () -> {
                        for (int index = 0; index < 500; index++) {
                            new TopologyAdmin(client).addPartitions(List.of("durable" + index));
                            acknowledged.add("durable" + index);
                        }
                    },
                    Thread::startVirtualThread);
            await().atMost(TestCluster.TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> acknowledged.size() >= 20);
            MEMBERS.parallelStream().forEach(processes::killNode);
            assertThatThrownBy(writer::join).hasMessageContaining("is unavailable");
        }
        startAllMembers();
        assertThat(readTopology().partitions()).containsAll(acknowledged);
    }

    @Test
    void memberThatCannotWriteItsDiskBacksOff() throws IOException {
        String member = listMembersLeaderFirst().getLast();
        processes.killNode(member);
        // As on a full disk, each synchronization fails when it saves the epoch.
        Path blockedFile = processes.getDataDirectory(member).resolve("version-2/currentEpoch.tmp");
        Files.createDirectories(blockedFile.resolve("child"));
        try {
            processes.launchNode(member);
            await().during(ELECTION_TIME)
                    .atMost(TestCluster.TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(cluster.readMetric(member, "trimfan_registry_elections_total"))
                            .isBetween(5.0, 30.0));
        } finally {
            MoreFiles.deleteRecursively(blockedFile, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        processes.waitUntilReady(member);
    }

    @Test
    void followerOfAPausedLeaderReportsNoForcedQuorum() {
        List<String> members = listMembersLeaderFirst();
        QuorumOverride override = new QuorumOverride(processes.getDataDirectory(members.get(1)));
        processes.pauseNode(members.get(0));
        processes.killNode(members.get(2));
        try {
            assertThatThrownBy(() -> override.forceQuorum(ELECTION_TIME)).hasMessageContaining("no quorum formed");
        } finally {
            processes.resumeNode(members.get(0));
            MEMBERS.forEach(processes::killNode);
        }
    }

    @Test
    void emptyMemberAndLaggingMemberWaitForLeader() throws IOException {
        List<String> members = listMembersLeaderFirst();
        processes.killNode(members.get(1));
        cluster.runCommand("partition", "add", "after-empty");
        processes.killNode(members.get(0));
        processes.killNode(members.get(2));
        deleteData(members.get(2));

        assertNoQuorum(members.subList(1, 3));
        startAllMembers();
        assertThat(readTopology().partitions()).contains("after-empty");
    }

    @Test
    void staleMemberAndLaggingMemberWaitForLeader(@TempDir Path directory) throws IOException, InterruptedException {
        List<String> members = listMembersLeaderFirst();
        Path staleCopy = directory.resolve("stale");
        copyDirectory(processes.getDataDirectory(members.get(2)), staleCopy);
        // This member never restarts, so it keeps its vote. The leader disconnects it after 4 s of silence.
        processes.pauseNode(members.get(1));
        Thread.sleep(Duration.ofSeconds(5));
        cluster.runCommand("partition", "add", "after-stale");
        processes.killNode(members.get(0));
        processes.killNode(members.get(2));
        deleteData(members.get(2));
        copyDirectory(staleCopy, processes.getDataDirectory(members.get(2)));
        processes.resumeNode(members.get(1));

        assertNoQuorum(members.subList(1, 3));
        startAllMembers();
        assertThat(readTopology().partitions()).contains("after-stale");
    }

    @Test
    void overrideStartsNewEpochThatSupersedesLostChange() throws IOException {
        List<String> members = listMembersLeaderFirst();
        processes.killNode(members.get(1));
        cluster.runCommand("partition", "add", "lost");
        Revision lostRevision = readTopology().revision();
        MEMBERS.forEach(processes::killNode);
        deleteData(members.get(2));
        assertNoQuorum(members.subList(1, 3));

        Cli.runCommand("admin", "force-quorum", "--data-directory", processes.getDataDirectory(members.get(1)))
                .assertSuccess();
        assertThat(readTopology().revision().epoch()).isGreaterThan(lostRevision.epoch());

        startAllMembers();
        try (RegistryClient oldLeader = RegistryClient.connect(
                processes.getNode(members.get(0)).address().toString(), Credentials.NONE)) {
            Topology topology = new TopologyAdmin(oldLeader).getTopology();
            assertThat(topology.partitions()).doesNotContain("lost");
            assertThat(topology.revision()).isGreaterThan(lostRevision);
        }
    }

    @Test
    void overrideSucceedsOnMemberThatDidNotRestart() {
        List<String> members = listMembersLeaderFirst();
        processes.killNode(members.get(0));
        processes.killNode(members.get(2));
        assertNoQuorum(members.subList(1, 3));

        Cli.runCommand("admin", "force-quorum", "--data-directory", processes.getDataDirectory(members.get(1)))
                .assertSuccess();

        members.subList(1, 3).forEach(processes::waitUntilReady);
    }

    @Test
    void killedOverrideCommandLeavesGateClosed(@TempDir Path directory) throws InterruptedException {
        List<String> members = listMembersLeaderFirst();
        processes.killNode(members.get(0));
        processes.killNode(members.get(2));
        assertNoQuorum(members.subList(1, 2));
        Process command = Cli.startCommand(
                directory.resolve("output"),
                "admin",
                "force-quorum",
                "--data-directory",
                processes.getDataDirectory(members.get(1)));
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.sendGet(members.get(1), "/member").body().contains("\"overridden\":true"));

        command.destroyForcibly().waitFor();

        assertNoQuorum(members.subList(1, 3));
    }

    /** A new epoch makes a leaf without digests load its models again. */
    @Test
    void ordinaryElectionStartsNoEpoch() {
        long epoch = readTopology().revision().epoch();

        processes.killNode(listMembersLeaderFirst().getFirst());
        await().atMost(TestCluster.TIMEOUT).ignoreExceptions().until(() -> readTopology() != null);
        startAllMembers();

        assertThat(readTopology().revision().epoch()).isEqualTo(epoch);
    }

    @Test
    void publisherKilledDuringUploadLeavesNoVersion(@TempDir Path directory) throws InterruptedException {
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", """
                {"features":[{"name":"tags","scope":"pair","type":"int64","list":true}]}"""));
        String weights =
                new Random(1).doubles(1_000_000).mapToObj(Double::toString).collect(Collectors.joining(","));
        Path model = cluster.writeFile("model.json", """
                {"format":"linear","terms":[{"feature":"tags","bucket_weights":[%s]}]}""".formatted(weights));
        try (RegistryClient client = cluster.connectRegistry()) {
            Process publisher = Cli.startCommand(
                    directory.resolve("output"),
                    "model",
                    "publish",
                    "large",
                    model,
                    "--version=1",
                    "--cluster",
                    processes.getClusterFilePath());
            await().atMost(TestCluster.TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> countBlobs(client) > 1);
            publisher.destroyForcibly().waitFor();

            assertThat(new ModelAdmin(client).listVersions()).isEmpty();
            cluster.runCommand("model", "publish", "large", model, "--version=1");
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> new GarbageCollector(client).collectGarbage(1).freedBytes() > 0);
            assertThat(model)
                    .hasBinaryContent(client.fetchArtifact("large", "1").content());
        }
    }

    private static void assertNoQuorum(List<String> members) {
        members.forEach(processes::launchNode);
        for (String member : members) {
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> cluster.sendGet(member, "/member").body().contains("\"serving\":false"));
        }
        await().during(ELECTION_TIME)
                .atMost(TestCluster.TIMEOUT)
                .until(() -> members.stream().noneMatch(processes::isReady));
    }

    private static List<String> listMembersLeaderFirst() {
        Map<Boolean, List<String>> membersByLeadership = MEMBERS.stream()
                .collect(Collectors.partitioningBy(
                        member -> cluster.readMetric(member, "trimfan_registry_leader") == 1));
        assertThat(membersByLeadership.get(true)).hasSize(1);
        return Stream.concat(membersByLeadership.get(true).stream(), membersByLeadership.get(false).stream())
                .toList();
    }

    private static Topology readTopology() {
        try (RegistryClient client = cluster.connectRegistry()) {
            return new TopologyAdmin(client).getTopology();
        }
    }

    private static int countBlobs(RegistryClient client) {
        return client.getSession()
                .runOperation(znodes -> znodes.listChildren(RegistryPaths.BLOBS).size());
    }

    private static void deleteData(String member) throws IOException {
        MoreFiles.deleteRecursively(processes.getDataDirectory(member), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
