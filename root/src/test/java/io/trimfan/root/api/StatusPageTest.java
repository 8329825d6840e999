package io.trimfan.root.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.ImmutableLongArray;
import io.trimfan.core.deployment.HistoryEntry;
import io.trimfan.core.deployment.HistoryEntry.Action;
import io.trimfan.core.testing.Browser;
import io.trimfan.node.Credentials;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.RootStatus;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import io.trimfan.root.status.SampleCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renders a fixed status, and leaves screenshots in target. LiveStatusPageTest covers a cluster with faults. */
class StatusPageTest {
    /** The lowest WCAG contrast ratio of any text. A canvas composites each element's translucent backgrounds. */
    private static final String MIN_CONTRAST_SCRIPT = """
            {
              const canvas = document.createElement("canvas").getContext("2d");
              const getLuminance = (colors) => {
                colors.forEach((color) => { canvas.fillStyle = color; canvas.fillRect(0, 0, 1, 1); });
                const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((value) => value / 255)
                    .map((value) => value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
                return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
              };
              const listBackgrounds = (element) =>
                  element ? [...listBackgrounds(element.parentElement), getComputedStyle(element).backgroundColor] : [];
              Math.min(...[...document.querySelectorAll(".chip:not(.square), .muted, th, td, li")].map((element) => {
                const ratio = getLuminance([getComputedStyle(element).color]) / getLuminance(listBackgrounds(element));
                return Math.max(ratio, 1 / ratio);
              }));
            }""";

    @TempDir
    Path directory;

    @Test
    void pageShowsReplicasRolloutsAndTraffic() throws IOException {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE);
                Browser browser = new Browser(directory.resolve("profile"))) {
            api.service.status = SampleStatus.createStatus("<b>\"8");
            Browser.Page page = browser.openPage(api.getUri("/"));
            page.waitForText("#health", text -> text.isEqualTo("clients are affected"));

            assertThat(page.readText("#partitions .stable").lines()).hasSize(36);
            assertThat(page.readText("#partitions .canary")).isEqualTo("p0-0 · <b>\"8");
            assertThat(page.readText("#partitions .ejected")).isEqualTo("p9-1 · ejected");
            assertThat(page.readText("#partitions .disconnected")).isEqualTo("p7-0 · down\np7-1 · down");
            assertThat(page.readText(".unavailable h3")).isEqualTo("p7");
            assertThat(page.readText(".savedFraction strong")).isEqualTo("80%");
            assertThat(page.readText("#problems"))
                    .contains("scores of model dwell_time only from p3, p11, p15, p19", "lost the registry");
            assertThat(page.readText("#rollouts")).contains("<b>\"8", "1 of 10 leaves");
            assertReadable(page, "small");
        }
    }

    @Test
    void pageOf300LeavesNamesTheBottlenecksAndLabelsOnlyFaults() throws IOException {
        SampleCluster cluster = new SampleCluster();
        cluster.listLeaves("p31").forEach(leaf -> leaf.utilization = 0.87);
        cluster.leaves.get("p12-1").delayMs = 74;
        cluster.leaves.get("p22-4").kill();
        cluster.leaves.get("p5-0").lagging = true;
        cluster.leaves.get("p18-2").health = Health.EJECTED;
        List.of("p3-8", "p17-6").forEach(leafId -> cluster.leaves.get(leafId).version = "7");
        cluster.addChange("share", Action.PROMOTE, Instant.now().minusSeconds(3000), "<b>more shares");
        cluster.addChange(
                "hide",
                Action.ROLLBACK,
                Instant.now().minusSeconds(750),
                HistoryEntry.AUTOMATIC_REASON_PREFIX
                        + "score_distance is 0.838, beyond the limit of 0.25 (max_score_distance)");
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE);
                Browser browser = new Browser(directory.resolve("profile"))) {
            api.service.status = cluster.createStatus();
            api.cluster = cluster.createReport();
            api.service.responder = query -> answerAfterSlowLeaves(api.service.status, query);
            Browser.Page page = browser.openPage(api.getUri("/"));
            await().atMost(ApiFixture.TIMEOUT).until(() -> {
                api.callScore(
                        ApiFixture.REQUEST.toBuilder().setDeadlineMs(10_000).build());
                return page.readText("#bottlenecks strong").equals("p31\np12-1\nleaf");
            });

            assertThat(page.readText("#partitions .chip:not(.square)")).isEqualTo("p12-1 · slow");
            assertThat(page.evaluateScript("document.querySelectorAll('#partitions .chip').length")
                            .asInt())
                    .isEqualTo(300);
            assertThat(page.readText("#legend .chip").lines())
                    .containsExactly(
                            "256 stable", "38 canary", "2 loading", "1 lagging", "1 ejected", "1 slow", "1 down");
            assertThat(page.readText("#problems li").lines()).hasSize(4);
            assertThat(page.readText("#sources"))
                    .contains("publisher-0 · active", "shard 5 · current", "10,000,000 rows");
            assertThat(page.readText("#changes")).contains("<b>more shares", "automatic: score_distance");
            assertThat(page.evaluateScript("document.getElementById('partitions').offsetHeight")
                            .asInt())
                    .as("the height of all partitions, in pixels")
                    .isLessThan(700);
            assertReadable(page, "full-size");

            assertThat(page.readText("#rollouts summary")).contains("canary on 3 of 20 leaves");
            assertThat(page.readText("#rollouts dl")).isEmpty();
            page.evaluateScript("document.querySelector('#rollouts summary').click()");
            cluster.leaves.values().stream()
                    .filter(leaf -> leaf.zone.equals("b"))
                    .forEach(SampleCluster.Leaf::kill);
            cluster.listLeaves("p8").forEach(SampleCluster.Leaf::kill);
            cluster.listLeaves("p9").forEach(leaf -> leaf.queueSeconds = 0.02);
            api.cluster = cluster.createReport();
            api.service.status = cluster.createStatus();
            page.waitForText("#problems", text -> text.contains("In zone b, 100 of 100", "Partition p8 cannot score"));
            assertThat(page.readText("#problems li").lines()).hasSizeLessThan(9);
            assertThat(page.readText(".busiestPartition strong, .busiestPartition .chip"))
                    .isEqualTo("p9\nsaturated");
            assertThat(page.readText("#rollouts dl")).as("a section stays open").contains("Leaves");
            assertReadable(page, "lost-zone");
        }
    }

    /** The fetch takes 3 ms, the sending 8, and the leaves 25. */
    private static CompletableFuture<ScoreResult> answerAfterSlowLeaves(RootStatus status, ScoreQuery query) {
        ScoreResult sample = FakeScoringService.createResult(query);
        PartitionResult first = sample.results().getFirst();
        List<PartitionResult> results = status.partitions().stream()
                .map(partition -> new PartitionResult(
                        partition.partition(),
                        partition.model(),
                        "7",
                        first.signature(),
                        partition.partition() + "-0",
                        first.scores(),
                        List.of()))
                .toList();
        long startNanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    long endNanos = System.nanoTime();
                    Timeline timeline = new Timeline(
                            startNanos,
                            startNanos + MILLISECONDS.toNanos(3),
                            startNanos + MILLISECONDS.toNanos(11),
                            endNanos,
                            ImmutableLongArray.copyOf(Collections.nCopies(results.size(), endNanos)));
                    return new ScoreResult(sample.requestId(), results, List.of(), sample.snapshot(), timeline);
                },
                CompletableFuture.delayedExecutor(36, MILLISECONDS));
    }

    private static void assertReadable(Browser.Page page, String screenshotName) throws IOException {
        assertThat(page.readText("body")).doesNotContain("NaN", "undefined", "null");
        assertThat(page.readText("b")).isEmpty();
        assertThat(page.evaluateScript("document.documentElement.scrollWidth > innerWidth")
                        .asBoolean())
                .as("the page is wider than its window")
                .isFalse();
        for (String scheme : List.of("light", "dark")) {
            page.selectColorScheme(scheme);
            page.saveScreenshot(Path.of("target/status-page-%s-%s.png".formatted(screenshotName, scheme)));
            assertThat(page.evaluateScript(MIN_CONTRAST_SCRIPT).asDouble())
                    .as("contrast in the %s scheme", scheme)
                    .isGreaterThanOrEqualTo(4.5);
        }
    }
}
