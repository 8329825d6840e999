package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.Json;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark against real processes, on a workload with every feature type, a backfill and a rollback. */
class BenchCommandsTest {
    private static final Path WORKLOAD = Path.of("../workloads/every-type.json");

    @TempDir
    Path directory;

    @Test
    void runChecksEveryResponseAndLeavesNoProcess() throws IOException {
        List<ProcessHandle> childrenBefore = ProcessHandle.current().children().toList();
        Path reportFile = directory.resolve("report.json");
        Instant startTime = Instant.now();

        Cli.runCommand(
                        "bench",
                        "run",
                        WORKLOAD,
                        "--report",
                        reportFile,
                        "--feature-store=sqlite",
                        "--warmup=5s",
                        "--time-scale=2")
                .assertSuccess();

        JsonNode report = Json.MAPPER.readTree(reportFile.toFile());
        assertWholeWorkloadRan(report);
        assertThat(Stream.of("store_ready", "store_loaded", "leaves_ready/half", "leaves_ready/last")
                        .map(key -> report.at("/startup_seconds/" + key).asDouble()))
                .isSorted()
                .doesNotContain(0.0);
        assertThat(report.get("feature_store").asText()).isEqualTo("SQLite");
        assertThat(Instant.parse(report.at("/setup/start_time").asText())).isBetween(startTime, Instant.now());
        assertThat(directory.resolve("report.html")).content().contains("rollback model-1 version 2 to 1");
        assertThat(ProcessHandle.current().children()).isSubsetOf(childrenBefore);
    }

    @Test
    void twoDriversShareARunOnASecuredCluster() throws IOException {
        Path state = directory.resolve("state.json");
        Path first = directory.resolve("first.json");
        Path second = directory.resolve("second.json");
        try (TestCluster cluster = TestCluster.start(
                3,
                spec -> spec.replicaCount(1)
                        .security(ClusterSpec.Security.TLS)
                        .addArguments(NodeRole.ROOT, "--warm-up=on")
                        .addArguments(NodeRole.LEAF, "--warm-up=on"))) {
            cluster.getProcesses().killNode("p0-0");
            cluster.runCommand("bench", "prepare", WORKLOAD, "--state", state, "--no-wait");
            cluster.getProcesses().restartNode("p0-0");
            cluster.tryCommand("bench", "drive", "../workloads/small.json", "--state", state)
                    .assertFailure("differs in more than traffic and events");
            String address = "127.0.0.1:" + TestCluster.findFreePort();
            var follower = CompletableFuture.runAsync(
                    () -> cluster.runCommand("bench", "drive", "--join", address, "--result", second),
                    Thread.ofPlatform().daemon()::start);
            cluster.runCommand(
                    "bench",
                    "drive",
                    WORKLOAD,
                    "--state",
                    state,
                    "--drivers=2",
                    "--listen",
                    address,
                    "--result",
                    first,
                    "--warmup=5s",
                    "--time-scale=2");
            follower.join();
        }

        Cli.runCommand("bench", "merge", first).assertFailure("expected one each from 0 to 1");
        assertWholeWorkloadRan(Cli.runCommand("bench", "merge", second, first, "--json")
                .assertSuccess()
                .parseJson());
    }

    private static void assertWholeWorkloadRan(JsonNode report) {
        assertThat(report.get("request_count").asInt()).isBetween(290, 430);
        assertThat(report.at("/results_by_version/model-1/2").asInt()).isPositive();
        assertThat(report.at("/rollouts/0/scoring_seconds").asDouble()).isPositive();
        assertThat(report.at("/rollouts/0/convergence_seconds").asDouble()).isPositive();
        assertThat(report.get("checked_score_count").asInt()).isGreaterThan(20_000);
        assertThat(report.get("events")).hasSize(4);
        assertThat(report.at("/unscored_reasons/ENTITY_NOT_FOUND").asInt()).isPositive();
        assertThat(report.at("/bytes/worst_leaf_ratio").asDouble()).isPositive();
        assertThat(report.at("/cpu_ms_per_request/root").asDouble()).isPositive();
        assertThat(report.at("/time_profile/stages_ms/leaf/p50").asDouble()).isPositive();
        assertThat(report.at("/time_profile/leaf_micros_per_frame").asDouble()).isPositive();
        assertThat(report.at("/root_stages_ms/total/p50").asDouble()).isPositive();
    }
}
