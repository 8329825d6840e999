package io.trimfan.systemtest;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs deploy/hosts/start-host with a fake bin/trimfan, because real nodes would need the script's fixed ports. */
class StartHostTest {
    private static final String SCRIPT = "deploy/hosts/start-host";

    @TempDir
    private Path directory;

    @BeforeEach
    void createInstallation() throws IOException {
        Files.createDirectories(directory.resolve(SCRIPT).getParent());
        Files.copy(Path.of("..", SCRIPT), directory.resolve(SCRIPT), COPY_ATTRIBUTES);
        Path program = Files.createDirectory(directory.resolve("bin")).resolve("trimfan");
        Files.writeString(program, "#!/bin/sh\necho \"$$ $*\"\nexec sleep 120\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        Files.writeString(directory.resolve("layout.sh"), "store_hosts=(v{1..6})\nstore_listener_hosts=(l1 l2)\n");
    }

    @Test
    void startsOnlyTheNodesThatHaveExited() throws Exception {
        ProcessHandle first = startStoreNode("l2");
        assertThat(directory.resolve("logs/store.log"))
                .content()
                .contains("store --id 8 --shard 1 --advertise l2:7400");
        assertThat(startStoreNode("l2")).isEqualTo(first);
        Path rotatedLog = Files.move(directory.resolve("logs/store.log"), directory.resolve("logs/store.log.1"));
        Files.copy(rotatedLog, directory.resolve("logs/store.log"));
        assertThat(startStoreNode("l2")).isEqualTo(first);

        first.destroyForcibly();
        await().atMost(TestCluster.TIMEOUT).until(() -> !Files.exists(Path.of("/proc/" + first.pid(), "fd/1")));
        ProcessHandle second = startStoreNode("l2");
        second.destroyForcibly();

        assertThat(second).isNotEqualTo(first);
    }

    @Test
    void startsTheStoreBesideThatOfTheFirstRelease() throws Exception {
        Path logs = Files.createDirectory(directory.resolve("logs"));
        Process oldNode = new ProcessBuilder("sleep", "120")
                .redirectOutput(logs.resolve("store.log").toFile())
                .start();
        try {
            Files.writeString(logs.resolve("store.pid"), oldNode.pid() + "\n");

            startStoreNode("v1").destroyForcibly();

            assertThat(oldNode.isAlive()).isTrue();
            assertThat(logs.resolve("valkey-store.pid")).hasContent(Long.toString(oldNode.pid()));
        } finally {
            oldNode.destroyForcibly();
        }
    }

    @Test
    void startsAPublisherWithAllOfItsPeers() throws Exception {
        Files.writeString(
                directory.resolve("layout.sh"),
                "store_hosts=(v1)\npublisher_hosts=(a b)\npublisher_options=(--threads 3)\n");

        startNode("b", "publisher").destroyForcibly();

        assertThat(directory.resolve("logs/publisher.log"))
                .content()
                .contains(
                        "publisher --id publisher-2 ",
                        "--advertise b --peers a:7300,b:7300 ",
                        "trimfan://v1:7400",
                        "--threads 3");
    }

    @Test
    void createsTheRegistryAndTheStoreOnlyOnRequest() throws Exception {
        Files.writeString(directory.resolve("bin/trimfan"), "#!/bin/sh\necho \"$*\"\n");
        Files.writeString(directory.resolve("layout.sh"), "registry_hosts=(g1 g2 g3)\nstore_hosts=(v1 v2 v3)\n");
        Path logFile = directory.resolve("logs/create.log");

        runScript("layout.sh", "g1", "data", "logs");
        runScript("--create", "layout.sh", "g2", "data", "logs");
        runScript("--create", "layout.sh", "g1", "data", "logs");

        await().atMost(TestCluster.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(Files.readAllLines(logFile))
                        .satisfiesExactly(
                                line -> assertThat(line)
                                        .startsWith("admin create-registry --data-directory data/registry"),
                                line -> assertThat(line).startsWith("admin create-store --cluster logs/cluster.yaml")));
    }

    @Test
    void passesTheHostsZoneAndRefusesToCreateAShardWithTwoVotersInOne() throws Exception {
        Files.writeString(
                directory.resolve("bin/trimfan"), "#!/bin/sh\necho \"$$ $* zone=$TRIMFAN_ZONE\"\nexec sleep 120\n");
        Files.writeString(
                directory.resolve("layout.sh"),
                "store_hosts=(v{1..6})\nhost_zones=([v1]=a [v2]=b [v3]=c [v4]=a [v5]=b [v6]=b)\n");

        assertThatThrownBy(() -> runScript("--create", "layout.sh", "v3", "data", "logs"))
                .hasMessageContaining("the loss of the zone 'b' would stop the voters of store shard 1;")
                .hasMessageNotContaining("shard 0");
        startStoreNode("v3").destroyForcibly();

        assertThat(directory.resolve("logs/store.log")).content().contains("zone=c");
    }

    @Test
    void rootOfANewClusterWaitsForTheStore() throws Exception {
        Files.writeString(
                directory.resolve("bin/trimfan"),
                "#!/bin/sh\necho \"$*\"\n[ \"$2\" != store-status ] || [ -e created ]\n");
        Files.writeString(directory.resolve("layout.sh"), "store_hosts=(v1)\nroot_hosts=(a)\n");
        Path logFile = directory.resolve("logs/r0.log");

        runScript("--create", "layout.sh", "a", "data", "logs");
        try {
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> Files.readAllLines(logFile).size() >= 2);
            assertThat(logFile).content().doesNotContain("root --id");
        } finally {
            Files.createFile(directory.resolve("created"));
        }
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> Files.readString(logFile).contains("root --id r0"));
    }

    @ParameterizedTest
    @CsvSource({"false, p1-0, --id p1-0 --partition p1 --port", "true, leaf-1, --id leaf-1 --port"})
    void startsAFixedOrAPooledLeaf(boolean pooled, String leafId, String expectedOptions) throws Exception {
        Files.writeString(directory.resolve("layout.sh"), "leaf_hosts=(a b)\npartition_count=2\nleaf_pool=" + pooled);

        runScript("layout.sh", "b", "data", "logs");
        try {
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(directory.resolve("logs/" + leafId + ".log"))
                            .content()
                            .contains(expectedOptions));
        } finally {
            runScript("--stop", "layout.sh", "b", "data", "logs");
        }
    }

    @Test
    void stopsOnlyTheGivenRoles() throws Exception {
        Files.writeString(directory.resolve("layout.sh"), "store_hosts=(a)\npublisher_hosts=(a)\n");
        ProcessHandle publisher = startNode("a", "publisher");
        ProcessHandle store = startStoreNode("a");

        runScript("--stop", "--roles", "publisher,leaf", "layout.sh", "a", "data", "logs");

        assertThat(Path.of("/proc/" + publisher.pid(), "fd/1")).doesNotExist();
        assertThat(Path.of("/proc/" + store.pid(), "fd/1")).exists();
        store.destroyForcibly();
    }

    private void runScript(String... arguments) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(SCRIPT).directory(directory.toFile());
        builder.command().addAll(List.of(arguments));
        Programs.runProgram(builder);
    }

    @Test
    void refusesAnUnknownHost() {
        assertThatThrownBy(() -> startStoreNode("l")).hasMessageContaining("assigns no node to the host 'l'");
    }

    private ProcessHandle startStoreNode(String host) throws IOException, InterruptedException {
        return startNode(host, "store");
    }

    private ProcessHandle startNode(String host, String role) throws IOException, InterruptedException {
        runScript("layout.sh", host, "data", "logs");
        long pid = Long.parseLong(
                Files.readString(directory.resolve("logs/" + role + ".pid")).strip());
        await().atMost(TestCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> Files.readString(directory.resolve("logs/" + role + ".log"))
                        .contains(pid + " " + role));
        return ProcessHandle.of(pid).orElseThrow();
    }
}
