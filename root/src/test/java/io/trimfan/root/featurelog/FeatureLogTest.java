package io.trimfan.root.featurelog;

import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.api.FakeScoringService;
import io.trimfan.root.featurelog.FeatureLogOptions.Candidates;
import io.trimfan.root.ranking.Ranking;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLogTest {
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final ScheduledThreadPoolExecutor writer = new ScheduledThreadPoolExecutor(1);

    @TempDir
    Path directory;

    @Test
    void fileHasOneLinePerRankedCandidateAndAppearsOnlyWhenWhole() throws Exception {
        Files.writeString(directory.resolve(".served-r0@1f.tmp"), "left by a crash");
        Ranking ranking = new Ranking(List.of(new Ranking.Candidate(1, 6, 1.5)), List.of(2), List.of("p0"), List.of());
        try (FeatureLog log = openLog(1, Candidates.RANKED)) {
            log.submitRequest("feed \"1\"\n", createResult(4, 6, -1), ranking, FakeScoringService.CATALOG);
            submitRequest(log, createResult(-1));
            writer.submit(() -> {}).get();
            assertThat(listFiles()).isEmpty();
        }

        assertThat(readLines())
                .map(line -> line.replaceFirst("\"20[^\"]+Z\"", "TIME"))
                .containsExactly("""
                {"_time":TIME,"_request_id":"c41d","_client_request_id":"feed \\"1\\"\\n","_user_id":"1","_index":1,"_rank":1,\
                "_scores":[{"model":"click","version":"7","score":1.5,"blended":true}],\
                "id":"6","age":30,"ctr":null,"is_video":true,"embedding":[0.0,1.0],"_absent":["hour","recent_ids","affinity"]}""", """
                {"_time":TIME,"_request_id":"c41d","_client_request_id":null,"_user_id":"1","_index":0,"_rank":null,\
                "_scores":[{"model":"click","version":"7","score":null,"blended":false}],\
                "id":"-1","age":30,"embedding":[0.0,1.0],"_absent":["hour","recent_ids","ctr","is_video","affinity"]}""");
        assertThat(directory.toFile().list()).hasSize(1);
        assertThat(countRequests("WRITTEN")).isEqualTo(2);
    }

    @Test
    void eachOutputIsAnElementOfTheScores() throws IOException {
        ScoreResult result = createResult(4, 6);
        PartitionResult heads = result.results()
                .getFirst()
                .withOutputs(ImmutableMap.of("like", new float[] {1, 2}, "hide", new float[] {3, 4}));
        try (FeatureLog log = openLog(1, Candidates.ALL)) {
            submitRequest(
                    log,
                    new ScoreResult(
                            result.requestId(), List.of(heads), List.of(), result.snapshot(), result.timeline()));
            await().atMost(TIMEOUT).until(() -> writer.getCompletedTaskCount() > 0);
        }

        assertThat(readLines().getLast()).contains("""
                "_scores":[{"model":"click","version":"7","output":"like","score":2.0,"blended":false},\
                {"model":"click","version":"7","output":"hide","score":4.0,"blended":false}]""");
    }

    @Test
    void stalledWriterDropsRequestsAndCountsEveryOne() throws IOException {
        CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
        Ranking topOne = new Ranking(List.of(new Ranking.Candidate(0, 0, 0)), List.of(), List.of("p0"), List.of());
        ScoreResult result = createResult(new long[20_000]);
        try (FeatureLog log = openLog(1, Candidates.RANKED)) {
            writer.execute(stallEnd::join);
            for (int count = 0; count < 100; count++) {
                log.submitRequest(null, result, topOne, FakeScoringService.CATALOG);
            }
            assertThat(log.selectRequest()).isFalse();
            stallEnd.complete(true);
            await().atMost(TIMEOUT).until(() -> writer.getCompletedTaskCount() >= 102 - countRequests("QUEUE_FULL"));
            assertThat(log.selectRequest()).isTrue();
        }

        assertThat(countRequests("WRITTEN"))
                .isBetween(1, 25)
                .isEqualTo(readLines().size());
        assertThat(countRequests("WRITTEN") + countRequests("QUEUE_FULL")).isEqualTo(101);
    }

    @Test
    void closingDropsTheBacklogAndKeepsTheOpenFile() throws IOException {
        FeatureLog log = openLog(1, Candidates.ALL);
        submitRequest(log, createResult(1));
        writer.execute(() -> await().atMost(TIMEOUT).until(log::isDroppingQueuedRequests));
        submitRequest(log, createResult(2));
        await().atMost(TIMEOUT).until(() -> writer.getCompletedTaskCount() == 1);

        log.close();

        assertThat(readLines()).singleElement().asString().contains("\"id\":\"1\"");
        assertThat(countRequests("QUEUE_FULL")).isOne();
    }

    @Test
    void oldestOwnFilesAreDeletedAtTheLimit() throws IOException {
        Path otherRootFile =
                Files.write(directory.resolve("served-v1-20200101T000000000000Z-x-r0.jsonl.gz"), new byte[2 << 20]);
        Random random = new Random(1);
        try (FeatureLog log = openLog(1, Candidates.ALL)) {
            for (int count = 0; count < 100; count++) {
                submitRequest(
                        log, createResult(random.longs(1000, 0, Long.MAX_VALUE).toArray()));
                await().atMost(TIMEOUT)
                        .pollInterval(Duration.ofMillis(1))
                        .until(() -> writer.getQueue().size() < 10);
            }
            submitRequest(log, createResult(12345));
        }
        Files.delete(otherRootFile);

        assertThat(listFiles().stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .as("1 MiB, and at most one request and the compressor's buffer")
                .isBetween(700_000L, 1_150_000L);
        assertThat(registry.counter("trimfan.root.feature.log.deleted.files").count())
                .isPositive();
        assertThat(readLines().getLast()).contains("\"id\":\"12345\"");
    }

    @Test
    void failedWritesAreCountedAndLoggingResumes() throws IOException {
        try (FeatureLog log = openLog(1, Candidates.ALL)) {
            Files.delete(directory);
            Files.createFile(directory);
            submitRequest(log, createResult(1));
            await().atMost(TIMEOUT).until(() -> countRequests("WRITE_FAILED") == 1);
            assertThatThrownBy(() -> openLog(1, Candidates.ALL)).hasMessageContaining("cannot write to feature-log");
            Files.delete(directory);
            submitRequest(log, createResult(2));
        }

        assertThat(readLines()).singleElement().asString().contains("\"id\":\"2\"");
    }

    @Test
    void sampleHasTheConfiguredShare() {
        try (FeatureLog log = openLog(0.1, Candidates.ALL)) {
            // The bounds are 10 standard deviations from the mean.
            assertThat(IntStream.range(0, 100_000)
                            .filter(_ -> log.selectRequest())
                            .count())
                    .isBetween(9_050L, 10_950L);
        }
        assertThatThrownBy(() -> openLog(5, Candidates.ALL)).hasMessageContaining("feature-log-sample=5.0");
    }

    @Test
    void successorKeepsTheOpenFileOfARootThatIsStillStopping() throws Exception {
        try (FeatureLog log = openLog(1, Candidates.ALL)) {
            submitRequest(log, createResult(1));
            writer.submit(() -> {}).get();
            try (FeatureLog successor = new FeatureLog(
                    new FeatureLogOptions(directory, 1, Candidates.ALL, 1, Duration.ofHours(1)), "r0", registry)) {
                submitRequest(successor, createResult(2));
            }
        }

        assertThat(readLines()).hasSize(2);
        assertThat(countRequests("WRITE_FAILED")).isZero();
    }

    private FeatureLog openLog(double sampleFraction, Candidates candidates) {
        return new FeatureLog(
                new FeatureLogOptions(directory, sampleFraction, candidates, 1, Duration.ofHours(1)),
                "r0",
                registry,
                writer);
    }

    private static ScoreResult createResult(long... candidateIds) {
        return FakeScoringService.createResult(
                new ScoreQuery(1, candidateIds, InlineFeatures.NONE, TIMEOUT, List.of(), List.of()));
    }

    private static void submitRequest(FeatureLog log, ScoreResult result) {
        log.submitRequest(null, result, null, FakeScoringService.CATALOG);
    }

    private int countRequests(String outcome) {
        return (int) registry.counter("trimfan.root.feature.log.requests", "outcome", outcome)
                .count();
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".jsonl.gz"))
                    .sorted()
                    .toList();
        }
    }

    private List<String> readLines() throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path file : listFiles()) {
            try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
                new String(input.readAllBytes(), UTF_8).lines().forEach(lines::add);
            }
        }
        return lines;
    }
}
