package io.trimfan.systemtest.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import com.google.common.primitives.Floats;
import io.trimfan.core.Json;
import io.trimfan.systemtest.Cli;
import io.trimfan.systemtest.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell commands in the examples' READMEs, as they are written there. */
class ExampleTest {
    private static final Path PROJECT_DIRECTORY = Path.of("..");
    private static final Path EXAMPLE_DIRECTORY = PROJECT_DIRECTORY.resolve("examples/learning-to-rank");
    private static final Pattern SHELL_BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");

    // The function runs the classes under test. bin/trimfan would start a second build inside this one.
    private static final String SCRIPT_PREAMBLE = """
            set -euo pipefail
            java_command=("$@")
            trimfan() { "${java_command[@]}" "$@"; }
            """;

    private record PartitionScores(String partition, String version, List<Float> scores) {}

    private record RankedPost(int index, long candidateId, double score) {}

    private record Feed(List<RankedPost> ranked) {}

    private record HeadFeed(String version, List<RankedPost> ranked, Map<String, float[]> outputs) {}

    @TempDir
    Path temporaryDirectory;

    @AfterEach
    void stopRemainingCluster() throws IOException {
        try (Stream<Path> directories = Files.list(temporaryDirectory)) {
            directories
                    .filter(directory -> Files.exists(directory.resolve("cluster.yaml")))
                    .forEach(directory -> Cli.runCommand("cluster", "stop", "--directory", directory)
                            .assertSuccess());
        }
    }

    @Test
    void commandsDeployCanaryAndRollBack() throws IOException, InterruptedException {
        List<PartitionScores> results = runReadmeCommands(EXAMPLE_DIRECTORY)
                .lines()
                .filter(line -> line.startsWith("{\"partition\""))
                .map(line -> Json.parse(line.getBytes(UTF_8), PartitionScores.class, "output line"))
                .toList();

        assertThat(Lists.partition(results, 2))
                .as("versions in each response")
                .map(response ->
                        response.stream().map(PartitionScores::version).sorted().collect(joining(",")))
                .containsExactly("1,1", "1,2", "1,1");
        for (PartitionScores result : results) {
            List<String> predictions =
                    Files.readAllLines(EXAMPLE_DIRECTORY.resolve("predictions-" + result.version() + ".txt"));
            assertThat(result.scores())
                    .isEqualTo(predictions.stream().limit(3).map(Float::valueOf).toList());
        }
    }

    @Test
    void feedCommandsRankAndRollBackAutomatically() throws IOException, InterruptedException {
        Path directory = EXAMPLE_DIRECTORY.resolve("feed");
        List<String> click = Files.readAllLines(directory.resolve("click-1-predictions.txt"));
        List<String> like = Files.readAllLines(directory.resolve("like-1-predictions.txt"));
        Feed expected = new Feed(IntStream.range(0, click.size())
                .mapToObj(index -> new RankedPost(
                        index, index + 1, Float.parseFloat(click.get(index)) + 2.5 * Float.parseFloat(like.get(index))))
                .sorted(Comparator.comparingDouble(post -> -post.score()))
                .limit(5)
                .toList());

        String output = runReadmeCommands(directory);

        assertThat(output.lines().filter(line -> line.startsWith("{\"ranked\"")))
                .map(line -> Json.parse(line.getBytes(UTF_8), Feed.class, "output line"))
                .containsExactly(expected, expected);
        assertThat(output).containsSubsequence("max_score_distance", "The rollout was rejected.", "rollback");
    }

    @Test
    void multiTaskCommandsRankByHeadsBeforeAndAfterTheRollout() throws IOException, InterruptedException {
        Path directory = PROJECT_DIRECTORY.resolve("examples/multi-task");

        String output = runReadmeCommands(directory);

        List<HeadFeed> feeds = output.lines()
                .filter(line -> line.startsWith("{\"version\""))
                .map(line -> Json.parse(line.getBytes(UTF_8), HeadFeed.class, "output line"))
                .toList();
        assertThat(feeds).map(HeadFeed::version).containsExactly("1", "2");
        assertThat(output).contains("mean_dwell_s");
        for (HeadFeed feed : feeds) {
            List<float[]> heads =
                    Files.readAllLines(directory.resolve("feed-%s-predictions.jsonl".formatted(feed.version())))
                            .stream()
                            .map(line -> Json.parse(line.getBytes(UTF_8), float[].class, "predictions"))
                            .toList();
            List<Double> sums = Lists.transform(heads, row -> row[0] + 2.5 * row[1] - 10.0 * row[2]);
            assertThat(feed.ranked())
                    .map(RankedPost::index)
                    .isEqualTo(IntStream.range(0, sums.size())
                            .boxed()
                            .sorted(Comparator.comparingDouble(index -> -sums.get(index)))
                            .limit(5)
                            .toList());
            assertThat(feed.ranked())
                    .allSatisfy(post -> assertThat(post.score()).isCloseTo(sums.get(post.index()), within(1e-5)));
            assertThat(feed.outputs()).containsOnlyKeys("hide");
            assertThat(feed.outputs().get("hide"))
                    .containsExactly(Floats.toArray(Lists.transform(heads, row -> row[2])), within(1e-6f));
        }
    }

    private String runReadmeCommands(Path directory) throws IOException, InterruptedException {
        String commands = SHELL_BLOCK
                .matcher(Files.readString(directory.resolve("README.md")))
                .results()
                .map(block -> block.group(1))
                .collect(joining());
        Path outputFile = temporaryDirectory.resolve("output.log");
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", SCRIPT_PREAMBLE + commands, "example")
                .directory(PROJECT_DIRECTORY.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.command().addAll(Cli.createProcessBuilder().command());
        builder.environment().put("TMPDIR", temporaryDirectory.toString());
        Process shell = builder.start();
        if (!shell.waitFor(TestCluster.TIMEOUT.multipliedBy(5))) {
            shell.descendants().forEach(ProcessHandle::destroyForcibly);
            shell.destroyForcibly();
        }
        int exitCode = shell.waitFor();
        String output = Files.readString(outputFile);
        assertThat(exitCode).as("exit code; output:%n%s", output).isZero();
        return output;
    }
}
