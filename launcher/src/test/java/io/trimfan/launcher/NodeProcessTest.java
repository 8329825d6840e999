package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeProcessTest {
    private ClusterDirectory directory;
    private NodeProcess node;

    @BeforeEach
    void createNode(@TempDir Path path) {
        directory = new ClusterDirectory(path);
        directory.createLayout(() -> {});
        node = new NodeProcess(new Node("p0-0", NodeRole.LEAF, "p0", List.of()), directory);
    }

    @Test
    void processThatReusesThePidGetsNoSignal() {
        Process unrelated = Processes.startAttached(new ProcessBuilder("sleep", "600"));
        try {
            String earlierStartTime =
                    ProcessIdentity.of(ProcessHandle.current().pid()).startTime();
            YamlFiles.write(directory.getPidFile("p0-0"), new ProcessIdentity(unrelated.pid(), earlierStartTime));

            assertThat(node.isRunning()).isFalse();
            node.stop();
            node.kill();

            assertThat(ProcessIdentity.of(unrelated.pid()).findProcess()).isPresent();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\0\0\0\0", "pid: 1", "pid: 1\nstart_time: \"3f", "pid: 1\nstart_time: 3f", "1234"})
    void nodeWithDamagedPidFileIsFoundStoppedAndRestarted(String content) throws IOException {
        Path pidFile = directory.getPidFile("p0-0");
        node.start(List.of("sleep", "600"), false);
        ProcessIdentity first = node.readIdentity().orElseThrow();
        Process logReader = Processes.startAttached(new ProcessBuilder("sleep", "600")
                .redirectInput(directory.getLogFile("p0-0").toFile()));
        try {
            Files.writeString(pidFile, content);

            node.start(List.of("sleep", "600"), false);
            assertThat(node.readIdentity()).contains(first);
            node.stop();
            assertThat(first.findProcess()).isEmpty();
            assertThat(node.isRunning()).isFalse();
            assertThat(logReader.isAlive()).isTrue();

            node.start(List.of("sleep", "600"), false);
            assertThat(YamlFiles.read(pidFile, ProcessIdentity.class).findProcess())
                    .isPresent();
        } finally {
            node.kill();
            logReader.destroyForcibly();
        }
    }

    @Test
    void startingARunningNodeDoesNothing() {
        node.start(List.of("sleep", "600"), false);
        ProcessIdentity first = node.readIdentity().orElseThrow();

        node.start(List.of("sleep", "600"), false);

        assertThat(node.readIdentity()).contains(first);
        node.kill();
        assertThat(first.findProcess()).isEmpty();
    }

    @Test
    void exitDuringStartUpIsReportedWithTheLogTail() {
        node.start(
                List.of("sh", "-c", "echo first line; seq 10000; echo disk is full; printf '\\tat frame\\n'"), false);

        assertThatThrownBy(() -> node.waitUntilReady(() -> false))
                .hasMessageContaining("leaf p0-0 exited during start-up")
                .hasMessageEndingWith("disk is full")
                .hasMessageNotContaining("first line");
    }

    @Test
    void concurrentLaunchersStartOneProcess(@TempDir Path path) throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(path);
        cluster.createLayout(() -> {});
        Node leaf = new Node("p0-1", NodeRole.LEAF, "p0", List.of());
        try (ExecutorService launchers =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            for (int index = 0; index < 8; index++) {
                launchers.execute(
                        () -> new NodeProcess(leaf, cluster).start(List.of("sleep", "120"), /* detached= */ true));
            }
        }

        new NodeProcess(leaf, cluster).kill();

        assertThat(ProcessIdentity.findByLogFile(cluster.getLogFile("p0-1"))).isEmpty();
    }

    @Test
    void copyOfADirectoryDoesNotControlTheOriginalsProcess(@TempDir Path copy) throws IOException {
        node.start(List.of("sleep", "120"), /* detached= */ true);
        try {
            FileUtils.copyDirectory(directory.path().toFile(), copy.toFile());

            new NodeProcess(node.getNode(), new ClusterDirectory(copy)).kill();

            assertThat(node.isRunning()).isTrue();
        } finally {
            node.kill();
        }
    }
}
