package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveTest {
    private static final Duration SCRIPT_TIMEOUT = Duration.ofMinutes(10);
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./-]+)[#)]");

    @TempDir
    private Path directory;

    @AfterEach
    void stopClusters() throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            children.filter(LocalCluster::existsIn).map(LocalCluster::open).forEach(LocalCluster::stop);
        }
    }

    @Test
    void demoRunsFromTheArchiveAndPrintsWorkingCommands() throws Exception {
        runScript("tar --extract --strip-components=1 --file \"$(\"$CHECKOUT/bin/release\")\"")
                .assertSuccess();

        assertThat(directory.resolve("api/src/main/proto/trimfan/v1/scoring.proto"))
                .exists();
        assertThat(directory.resolve("client")).isDirectoryContaining("glob:**trimfan-client-*.jar");
        assertThat(directory.resolve("python/pyproject.toml")).exists();
        assertThat(directory.resolve("python/src/trimfan/v1/scoring_pb2.py")).exists();
        assertThat(findBrokenLinks()).isEmpty();

        Cli.Result demo = runScript("bin/trimfan demo --keep").assertSuccess();

        assertThat(demo.stdout()).contains("canary", "rollback", ": 0 wrong", "PASSED");
        assertThat(demo.stderr()).doesNotContain("WARNING");
        List<String> commands =
                demo.stdout().lines().filter(line -> line.startsWith("  ")).toList();
        assertThat(commands).hasSize(3);
        assertThat(runScript(commands.get(0)).parseJson().get("complete").asBoolean())
                .isTrue();
        assertThat(runScript(commands.get(1)).assertSuccess().stdout()).contains("p1-1");
        assertThat(runScript(commands.get(2)).assertSuccess().stdout()).contains("stopped");
        for (String role : List.of("root", "leaf", "registry")) {
            assertThat(runScript("TRIMFAN_PORT=many bin/trimfan " + role).stderr())
                    .contains("'many' is not an int");
        }
        for (String locale : List.of("LC_ALL=C", "LC_ALL= LANG=C.UTF-8 LC_TIME=missing")) {
            assertThat(runScript(locale + " bin/trimfan root --port $'M\\xc3\\xbcnchen'")
                            .stderr())
                    .contains("'München' is not an int");
        }
        for (String settings : List.of(
                "cache_megabytes: 2_048",
                "cache_megabytes: '2048'",
                "cache_megabytes:\n  2048",
                "cache_megabytes: 0x800",
                "{\"id\": \"root-#1 #2\", \"cache_megabytes\": 2048}")) {
            Files.writeString(
                    directory.resolve("root.yaml"), "\uFEFF# On small hosts, cache_megabytes: 64\n" + settings);
            assertThat(runScript(
                                    "TRIMFAN_ROOT_JAVA_OPTIONS=-XX:+PrintCommandLineFlags bin/trimfan root --config root.yaml")
                            .stdout())
                    .contains("ErgoHeapSizeLimit=" + (5120L << 20));
        }
    }

    private List<String> findBrokenLinks() throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                RELATIVE_LINK
                        .matcher(Files.readString(page))
                        .results()
                        .map(match -> match.group(1))
                        .filter(link -> !Files.exists(page.resolveSibling(link)))
                        .forEach(link -> brokenLinks.add(directory.relativize(page) + ": " + link));
            }
        }
        return brokenLinks;
    }

    private Cli.Result runScript(String script) throws IOException, InterruptedException {
        Path stdout = directory.resolve("stdout");
        Path stderr = directory.resolve("stderr");
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", script)
                .directory(directory.toFile())
                .redirectOutput(stdout.toFile())
                .redirectError(stderr.toFile());
        builder.environment().put("CHECKOUT", Path.of("..").toAbsolutePath().toString());
        builder.environment().put("TRIMFAN_CLI_JAVA_OPTIONS", "-Djava.io.tmpdir=" + directory);
        Process process = Processes.startAttached(builder);
        assertThat(process.waitFor(SCRIPT_TIMEOUT)).as("'%s' exits", script).isTrue();
        return new Cli.Result(process.exitValue(), Files.readString(stdout), Files.readString(stderr));
    }
}
