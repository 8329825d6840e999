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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs deploy/hosts/bench-host with a fake bin/trimfan and curl, because real nodes would need the script's fixed ports. */
class BenchHostTest {
    // Every command is recorded. Nodes run until the test ends, and the load until the test allows it to end.
    private static final String FAKE_TRIMFAN = """
            #!/bin/sh
            echo "$*" >>commands
            case "$1 $2" in
              "bench prepare") while [ -e running ] && [ ! -e loaded ]; do sleep 0.1; done ;;
              "bench drive") echo "Sending traffic"; echo FAILED; exit 3 ;;
              admin*) ;;
              *) while [ -e running ]; do sleep 0.1; done ;;
            esac
            """;
    private static final String FAKE_CURL = """
            #!/bin/sh
            echo "curl $*" >>commands
            case "$*" in
              *//d0:7600/host) [ -e d0/load-seconds ] && echo load_seconds ;;
              *//pub:7301/health/ready) [ -e publisher-ready ] ;;
              *) false ;;
            esac
            """;

    @TempDir
    private Path directory;

    @BeforeEach
    void createInstallation() throws IOException {
        Files.createDirectories(directory.resolve("deploy/hosts"));
        for (String script : List.of("deploy/hosts/start-host", "deploy/hosts/bench-host")) {
            Files.copy(Path.of("..", script), directory.resolve(script), COPY_ATTRIBUTES);
        }
        Files.createDirectory(directory.resolve("bin"));
        writeProgram("trimfan", FAKE_TRIMFAN);
        writeProgram("curl", FAKE_CURL);
        Files.createFile(directory.resolve("running"));
        Files.createFile(directory.resolve("commands"));
        Files.writeString(
                directory.resolve("layout.sh"),
                "store_hosts=(s) publisher_hosts=(pub) root_hosts=(r) leaf_hosts=(l) client_hosts=(d0 d1) workload=layout.sh\n");
    }

    @AfterEach
    void endProcesses() throws Exception {
        for (String host : List.of("l", "r", "pub", "d0", "d1")) {
            runScript(host, "stop", "publisher,leaf");
            runScript(host, "abort");
        }
        Files.delete(directory.resolve("running"));
    }

    @Test
    void publishersWaitForTheLoadAndLeavesForAPublisher() throws Exception {
        for (String host : List.of("l", "pub", "d0")) {
            runScript(host, "start");
        }
        waitForCommands("bench prepare layout.sh", "d0:7600/host", "pub:7301/health/ready");
        assertThat(directory.resolve("commands")).content().doesNotContain("publisher --id", "leaf --id");

        Files.createFile(directory.resolve("loaded"));
        waitForCommands("publisher --id publisher-1");
        assertThat(directory.resolve("commands")).content().doesNotContain("leaf --id");

        Files.createFile(directory.resolve("publisher-ready"));
        waitForCommands("leaf --id p0-0");
        runScript("d0", "finish");
        runScript("d0", "start");
        runScript("d0", "finish");
        assertThat(directory.resolve("commands")).content().containsOnlyOnce("bench prepare");
    }

    @Test
    void eachHostTakesItsPartOfARun() throws Exception {
        for (String host : List.of("l", "r", "d1", "s", "d0")) {
            runScript(host, "drive", "first", "--rate", "5");
        }

        waitForCommands(
                "bench check d0:7602", "bench check d1:7602", "bench drive --join d0:7601", "--drivers 2", "--rate 5");
        assertThatThrownBy(() -> runScript("d0", "finish")).hasMessageContaining("FAILED");
        assertThat(Files.readAllLines(directory.resolve("d0/hosts.txt")))
                .containsExactly(
                        "l:7600 leaf",
                        "r:7600 root",
                        "pub:7600 publisher",
                        "s:7600 store",
                        "d0:7600 driver",
                        "d1:7600 driver");
    }

    private void waitForCommands(String... fragments) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(directory.resolve("commands")).content().contains(fragments));
    }

    private void writeProgram(String name, String text) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(directory.resolve("bin").resolve(name), text),
                PosixFilePermissions.fromString("rwx------"));
    }

    private void runScript(String host, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder("deploy/hosts/bench-host", "layout.sh", host, host + "/data", host)
                .directory(directory.toFile());
        builder.environment().put("PATH", directory.resolve("bin") + ":" + System.getenv("PATH"));
        builder.command().addAll(List.of(arguments));
        Programs.runProgram(builder);
    }
}
