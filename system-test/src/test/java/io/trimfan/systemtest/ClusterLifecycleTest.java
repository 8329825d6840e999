package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.trimfan.core.testing.Programs;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.Processes;
import io.trimfan.node.PortAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLifecycleTest {
    private Path directory;

    @BeforeEach
    void selectDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory.resolve("my cluster");
    }

    @AfterEach
    void stopCluster() {
        if (LocalCluster.existsIn(directory)) {
            LocalCluster.open(directory).stop();
        }
    }

    @Test
    void clusterRestartsWithItsData() throws Exception {
        startCluster().assertSuccess();
        JsonNode nodes = runClusterCommand("status", "--json")
                .assertSuccess()
                .parseJson()
                .get("nodes");
        assertThat(nodes.findValuesAsText("id"))
                .containsExactly("registry-1", "registry-2", "registry-3", "r0", "p0-0");
        assertThat(nodes.findValuesAsText("role")).containsExactly("registry", "registry", "registry", "root", "leaf");
        assertThat(nodes.findValuesAsText("running")).containsOnly("true");
        assertThat(nodes.get(4).fieldNames())
                .toIterable()
                .containsExactly("id", "role", "pid", "address", "partition", "running");
        assertThat(runWithEnvironment(directory.resolve("cluster.yaml"), "status"))
                .contains("p0-0");

        try (TestCluster cluster = new TestCluster(LocalCluster.open(directory))) {
            LocalCluster processes = cluster.getProcesses();
            SampleData.deployModel(cluster);
            runClusterCommand("start", "--partitions=2").assertFailure("already holds a cluster");
            runClusterCommand("restart", "--node=p9-0").assertFailure("no node 'p9-0'");

            processes.killNode("p0-0");
            int leafPort = processes.getNode("p0-0").address().getPort();
            try (ServerSocket _ = new ServerSocket(leafPort, 1, InetAddress.getLoopbackAddress())) {
                runClusterCommand("restart", "--node=p0-0").assertFailure("its port " + leafPort);
                runClusterCommand("start").assertFailure("its port " + leafPort);
            }
            assertThat(processes.isRunning("r0"))
                    .as("a failed start spares running nodes")
                    .isTrue();
            runClusterCommand("restart", "--node=p0-0").assertSuccess();
            assertThat(processes.isReady("p0-0")).isTrue();

            cluster.runCommand("catalog", "apply", cluster.writeFile("geo.json", """
                    {"features":[{"name":"country","scope":"user","type":"int32","group":"geo"}]}"""));
            cluster.runCommand("features", "load", "--scope=user", cluster.writeFile("users.csv", "id,age\n42,30"));

            Files.writeString(directory.resolve("state/r0.pid"), "");
            assertThat(runClusterCommand("status", "--json")
                            .assertSuccess()
                            .parseJson()
                            .findValuesAsText("running"))
                    .containsOnly("true");
            processes.pauseNode("registry-1");
            runClusterCommand("stop").assertSuccess();
            assertThat(processes.getNodes()).noneMatch(node -> processes.isRunning(node.id()));
            assertThat(PortAllocator.isFree(leafPort - leafPort % 64))
                    .as("the stopped cluster's block of ports is free")
                    .isFalse();

            runClusterCommand("start").assertSuccess();
            SampleData.assertScores(cluster.scoreJson(SampleData.REQUEST));
        }
    }

    @Test
    void newClusterNeverReplacesTheFileThatTheEnvironmentNames() throws IOException, InterruptedException {
        Path clusterFile = Files.createDirectories(directory).resolve("cluster.yaml");
        Files.writeString(clusterFile, "registry: remote:2181");
        assertThat(runWithEnvironment(clusterFile, "start", "--partitions=1")).contains("pass --directory");
        assertThat(clusterFile).hasContent("registry: remote:2181");
    }

    private static String runWithEnvironment(Path clusterFile, Object... arguments)
            throws IOException, InterruptedException {
        ProcessBuilder builder = Cli.createProcessBuilder(ObjectArrays.concat("cluster", arguments))
                .redirectErrorStream(true);
        builder.environment().put("TRIMFAN_CLUSTER", clusterFile.toString());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        process.waitFor();
        return output;
    }

    @Test
    void shardedStoreWithTlsKeepsAcknowledgedWritesThroughSigkill() {
        startCluster("--feature-store=replicated", "--shards=2", "--listeners=1", "--security=tls")
                .assertSuccess();
        try (TestCluster cluster = new TestCluster(LocalCluster.open(directory))) {
            SampleData.deployModel(cluster);
            LocalCluster processes = cluster.getProcesses();
            assertThat(processes.getNodes(NodeRole.FEATURE_STORE)).hasSize(8);
            processes.getSpec().listNodeIds(NodeRole.FEATURE_STORE).forEach(processes::killNode);
            processes.killNode("r0");

            runClusterCommand("start").assertSuccess();

            SampleData.assertScores(cluster.scoreJson(SampleData.REQUEST));
        }
    }

    @Test
    void restartedStoreNodeWaitsOnlyForCurrentVoters() {
        startCluster("--feature-store=replicated", "--listeners=1").assertSuccess();
        try (TestCluster cluster = new TestCluster(LocalCluster.open(directory))) {
            cluster.runCommand("admin", "replace-store-voter", "--old=2", "--new=4");
            LocalCluster processes = cluster.getProcesses();
            await().atMost(TestCluster.TIMEOUT)
                    .until(() ->
                            processes.fetchShardVoterIds("store-1").equals(List.of("store-1", "store-3", "store-4")));
            processes.getSpec().listNodeIds(NodeRole.FEATURE_STORE).forEach(processes::stopNode);

            assertThat(runClusterCommand("restart", "--node=store-1")
                            .assertSuccess()
                            .stdout())
                    .contains("store-1 restarted and waits for store-3 and store-4.");
        }
    }

    @Test
    void messagesFitCountsOfZeroAndOne() {
        startCluster().assertSuccess();
        try (TestCluster cluster = new TestCluster(LocalCluster.open(directory))) {
            SampleData.deployModel(cluster);
            cluster.runCommand("model", "publish", "click", "--version=2", cluster.writeFile("model.json", """
                    {"format":"linear","bias":1,"terms":[{"feature":"ctr","weight":2}]}"""));
            cluster.runCommand("model", "deploy", "click", "--version=2", "--partitions=p0");

            assertThat(cluster.runCommand("model", "deploy", "click", "--version=1", "--partitions=p0")
                            .stdout())
                    .contains("1 feature added, 0 removed", "The only leaf has converged.");
            assertThat(cluster.runCommand("admin", "gc", "--dry-run").stdout()).contains("Would collect no versions.");
        }
    }

    @Test
    void valkeyStoreOfTheFirstReleaseMigratesWithItsRevisions(@TempDir Path serverDirectory) throws Exception {
        Programs.assumeOnPath("redis-server");
        int port = TestCluster.findFreePort();
        Path log = serverDirectory.resolve("log");
        Process server = Processes.startAttached(new ProcessBuilder(
                        "redis-server",
                        "--bind",
                        "127.0.0.1",
                        "--port",
                        "" + port,
                        "--appendonly",
                        "yes",
                        "--appendfsync",
                        "always")
                .directory(serverDirectory.toFile())
                .redirectOutput(log.toFile()));
        await().atMost(TestCluster.TIMEOUT).until(() -> Files.readString(log).contains("Ready to accept"));
        startCluster("--feature-store=valkey://127.0.0.1:" + port).assertSuccess();
        try (TestCluster cluster = new TestCluster(LocalCluster.open(directory))) {
            SampleData.deployModel(cluster);
            JsonNode revisions = cluster.scoreJson(SampleData.REQUEST).get("candidate_revisions");
            Path manifest = directory.resolve("state/nodes.yaml");
            Files.writeString(
                    manifest,
                    Files.readString(manifest)
                            .replace("format_version: 2", "format_version: 1")
                            .replace("\"external\"", "valkey")
                            .replaceFirst("uri: .*", "shard_count: 1"));
            runClusterCommand("start").assertFailure("run 'cluster stop'");
            runClusterCommand("stop").assertSuccess();
            server.destroyForcibly().waitFor();
            Files.move(serverDirectory, directory.resolve("state/store-0"));

            runClusterCommand("start").assertSuccess();

            assertThat(directory.resolve("cluster.yaml")).content().contains("trimfan://");
            JsonNode response = cluster.scoreJson(SampleData.REQUEST);
            SampleData.assertScores(response);
            assertThat(response.get("candidate_revisions")).isEqualTo(revisions);
        }
    }

    @Test
    void startFinishesAFirstStartThatWasKilled(@TempDir Path logDirectory) throws Exception {
        Process firstStart = Cli.startCommand(
                logDirectory.resolve("start.log"),
                "cluster",
                "start",
                "--directory=" + directory,
                "--partitions=1",
                "--replicas=1");
        await().atMost(TestCluster.TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> Files.exists(directory.resolve("state/registry-1.pid")));
        firstStart.destroyForcibly().waitFor();

        try (TestCluster cluster = new TestCluster(LocalCluster.open(directory))) {
            runClusterCommand("start").assertSuccess();
            SampleData.deployModel(cluster);
            SampleData.assertScores(cluster.scoreJson(SampleData.REQUEST));
        }
    }

    @Test
    void firstStartThatEndsLateSparesTheClusterThatAnotherHasStarted() {
        ClusterSpec spec =
                ClusterSpec.builder(directory, 1).replicaCount(1).detached(true).build();
        try (LocalCluster _ = LocalCluster.create(spec, Set.of())) {
            runClusterCommand("start").assertSuccess();
        }

        assertThat(LocalCluster.open(directory).isReady("r0")).isTrue();
    }

    @Test
    void failedFirstStartShowsTheLogAndLeavesNoProcess() {
        List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();

        startCluster("--trimming=sometimes").assertFailure("root r0 exited during start-up", "r0.log", "sometimes");

        assertThat(LocalCluster.existsIn(directory)).isFalse();
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> ProcessHandle.current().children().allMatch(earlierChildren::contains));
    }

    @Test
    void invalidOptionsAreRefusedBeforeAnythingIsWritten() {
        runClusterCommand("start").assertFailure("holds no cluster", "--partitions N");
        runClusterCommand("status").assertFailure("holds no cluster");
        runClusterCommand("start", "--replicas=3").assertFailure("--partitions");
        runClusterCommand("start", "--partitions=0").assertFailure("partition count is 0");
        runClusterCommand("start", "--partitions=2000").assertFailure("leaf count is 4000");
        startCluster("--shards=2").assertFailure("require --feature-store replicated");
        startCluster("--feature-store=valkey").assertFailure("pass --feature-store replicated");
        startCluster("--feature-store=features.db").assertFailure("URI is malformed");
        assertThat(directory).doesNotExist();
    }

    @Test
    void attachedNodesDieWithTheirLauncherEvenWhenPaused() {
        List<String> command = JavaCommand.createChildCommand(Launcher.class, List.of(), List.of(directory.toString()));
        Process launcher = Processes.startAttached(new ProcessBuilder(command));
        try {
            await().atMost(TestCluster.TIMEOUT).until(() -> LocalCluster.existsIn(directory));
            LocalCluster cluster = LocalCluster.open(directory);
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> cluster.isRunning("registry-1") && cluster.isRunning("registry-2"));
            cluster.pauseNode("registry-1");

            launcher.destroyForcibly();

            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> !cluster.isRunning("registry-1") && !cluster.isRunning("registry-2"));
        } finally {
            launcher.destroyForcibly();
        }
    }

    /** Starts two nodes, the first from a thread that exits, and waits to be killed. */
    static final class Launcher {
        private Launcher() {}

        static void main(String[] arguments) throws InterruptedException {
            LocalCluster cluster = LocalCluster.create(
                    ClusterSpec.builder(Path.of(arguments[0]), 1).build(), Set.of());
            Thread.ofPlatform().start(() -> cluster.launchNode("registry-1")).join();
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> ProcessHandle.of(cluster.getPid("registry-1"))
                            .flatMap(process -> process.info().command())
                            .orElse("")
                            .endsWith("/java"));
            cluster.launchNode("registry-2");
            Thread.currentThread().join();
        }
    }

    private Cli.Result startCluster(Object... options) {
        Object[] smallest = {"--partitions=1", "--replicas=1", "--root-option=warm-up=off", "--leaf-option=warm-up=off"
        };
        return runClusterCommand("start", ObjectArrays.concat(smallest, options, Object.class));
    }

    private Cli.Result runClusterCommand(String name, Object... options) {
        Object[] command = {"cluster", name, "--directory", directory};
        return Cli.runCommand(ObjectArrays.concat(command, options, Object.class));
    }
}
