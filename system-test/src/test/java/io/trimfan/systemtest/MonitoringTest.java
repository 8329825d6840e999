package io.trimfan.systemtest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.Json;
import io.trimfan.core.testing.Programs;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the dashboard and the alerts in a Prometheus server that scrapes a cluster with every kind of node. Some series exist only after a
 * fault, so the model has been rolled back, and partition p1 has lost a leaf.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest {
    private static final Path DEPLOY_DIRECTORY =
            Path.of("../deploy").toAbsolutePath().normalize();

    private static final Pattern SELECTOR = Pattern.compile("\\b(?:(?:trimfan|jvm|process)_\\w+|up\\b)(?:\\{[^}]*})?");
    private static final Pattern LABEL_LIST = Pattern.compile("\\b(?:by|without|on|group_left) \\(([^)]*)\\)");
    private static final Pattern LABEL_TEMPLATE = Pattern.compile("\\{\\{ ?(?:\\$labels\\.)?(\\w+) ?}}");

    private static final ScheduledExecutorService traffic = Executors.newSingleThreadScheduledExecutor();

    private static TestCluster cluster;
    private static LocalCluster processes;
    private static PrometheusServer prometheus;

    /** A dashboard's query, without Grafana's variables. */
    private record Query(String expression, String legend) {}

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        Programs.assumeOnPath("prometheus");
        cluster = TestCluster.start(
                2,
                spec -> spec.featureStore(new StoreSpec.Replicated(1, 0))
                        .zones(List.of("a", "b", "c"))
                        .publisherCount(2)
                        .addArguments(NodeRole.ROOT, "--row-reuse=on"));
        processes = cluster.getProcesses();
        prometheus = new PrometheusServer(cluster, DEPLOY_DIRECTORY.resolve("prometheus/alerts.yaml"), directory);
        SampleData.deployModel(cluster);
        var _ = traffic.scheduleWithFixedDelay(
                () -> cluster.sendPost("r0", "/v1/score", Role.SCORE, SampleData.REQUEST), 0, 50, MILLISECONDS);
        runCanary("2");
        processes.stopNode("p1-1");
        prometheus.waitUntilReady();
    }

    @AfterAll
    static void stopCluster() {
        traffic.shutdownNow();
        if (prometheus != null) {
            prometheus.close();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void dashboardQueriesParse(@TempDir Path directory) throws IOException, InterruptedException {
        List<Map<String, String>> rules = listDashboardQueries().stream()
                .map(query -> Map.of("record", "query", "expr", query.expression()))
                .toList();
        Path file = Files.write(
                directory.resolve("rules.yaml"),
                Json.toBytes(Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules)))));

        assertThat(Programs.runProgram(
                        new ProcessBuilder("promtool", "check", "rules", "--lint=none", file.toString())))
                .contains("SUCCESS: %d rules".formatted(rules.size()));
    }

    @Test
    void everyDashboardQueryHasResultsWithTheLabelsOfItsLegend() throws IOException {
        for (Query query : listDashboardQueries()) {
            waitUntilAsserted(() -> {
                assertNamesExist(query.expression(), query.legend());
                assertThat(prometheus.runQuery(query.expression()))
                        .as(query.expression())
                        .isNotEmpty()
                        .allSatisfy(sample -> assertThat(sample.get("metric").fieldNames())
                                .toIterable()
                                .containsAll(findGroups(LABEL_TEMPLATE, query.legend())));
            });
        }
    }

    @Test
    void everyAlertNamesExportedMetricsAndLabels() {
        waitUntilAsserted(() -> assertThat(prometheus.listRules()).isNotEmpty().allSatisfy(rule -> {
            assertThat(rule.get("health").asText()).as("%s", rule).isEqualTo("ok");
            assertNamesExist(
                    rule.get("query").asText(), rule.at("/annotations/summary").asText());
        }));
    }

    /** Gives the figure in docs/monitoring.md. The roots and leaves here have meters of one or two versions. */
    @Test
    void seriesOfTheFullSizeAreBounded() {
        waitUntilAsserted(
                () -> assertThat(countSeries("instance='r0',version='1'")).isPositive());
        long rootCount = countSeries("instance='r0',version=''") + 28 * countSeries("instance='r0',version='1'");
        long leafCount = countSeries("instance='p0-0',version=''") + 2 * countSeries("instance='p0-0',version='1'");
        long otherCount = 18 * countSeries("instance='store-1'")
                + 5 * countSeries("instance='publisher-1'")
                + 3 * countSeries("instance='registry-1'");
        System.out.printf("Series: %d per root, %d per leaf, %d of other nodes%n", rootCount, leafCount, otherCount);

        assertThat(150 * rootCount + 300 * leafCount + otherCount).isLessThan(350_000);
        assertThat(prometheus.listSeries("{instance='r0',leaf!=''}")).isEmpty();
        assertThat(prometheus.listSeries("{instance='r0',partition!=''}").findValuesAsText("__name__"))
                .containsOnly("trimfan_root_degraded_partition");
    }

    @Test
    void canariesLoseTheirSeriesAndTheStableVersionKeepsItsCounts() {
        double initialCount = countCandidates("1");
        List.of("3", "4", "5", "6").forEach(MonitoringTest::runCanary);

        waitUntilAsserted(() -> assertThat(countCandidates("2")).isZero());
        assertThat(countCandidates("6")).isPositive();
        assertThat(countCandidates("1")).isGreaterThanOrEqualTo(initialCount).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fetch_seconds_sum", "write_seconds_sum", "fetched_bytes_total", "written_bytes_total"})
    void storeNodesMeasureTheirRequests(String name) {
        waitUntilAsserted(() -> assertThat(prometheus.runQuery("trimfan_store_%s > 0".formatted(name)))
                .isNotEmpty());
    }

    @Test
    void overviewHasTheLoadsZonesAndPublishers() {
        waitUntilAsserted(() -> {
            JsonNode overview = fetchOverview();
            assertThat(overview.at("/bottlenecks/busiest_partition").asText()).isIn("p0", "p1");
            assertThat(overview.get("zones").findValuesAsText("zone")).containsExactly("a", "b", "c");
            assertThat(overview.at("/index/publishers").findValuesAsText("state"))
                    .containsExactlyInAnyOrder("ACTIVE", "STANDBY");
            assertThat(overview.get("store_shards")).map(JsonNode::asText).containsExactly("CURRENT");
        });
    }

    /** Runs last, because it ends the cluster. */
    @Test
    @Order(Integer.MAX_VALUE)
    void deadStoreAndPublisherAreReportedWithoutTraffic() {
        traffic.shutdownNow();
        processes.killNode("publisher-2");
        List.of("store-1", "store-2", "store-3").forEach(processes::killNode);

        waitUntilAsserted(() -> assertThat(fetchOverview().get("problems").toString())
                .contains("\"LOSS\",\"text\":\"The feature store does not answer")
                .contains(processes.getNode("publisher-2").address() + " does not answer"));
        waitUntilAsserted(() -> assertThat(prometheus.runQuery("ALERTS{alertname='TrimfanStoreUnreachable'}"))
                .isNotEmpty());
    }

    /** Asserts that each selector of {@code expression} matches, and that their series have every label that it or {@code text} names. */
    private static void assertNamesExist(String expression, String text) {
        Set<String> exportedLabels = new HashSet<>();
        for (String selector :
                SELECTOR.matcher(expression).results().map(MatchResult::group).toList()) {
            JsonNode series = prometheus.listSeries(selector);
            assertThat(series).as("the series of %s", selector).isNotEmpty();
            series.forEach(labels -> labels.fieldNames().forEachRemaining(exportedLabels::add));
        }
        List<String> labels = new ArrayList<>(findGroups(LABEL_TEMPLATE, text));
        findGroups(LABEL_LIST, expression)
                .forEach(list -> Stream.of(list.split(", "))
                        .filter(label -> !label.isEmpty())
                        .forEach(labels::add));
        assertThat(exportedLabels)
                .as("the labels of %s", expression)
                .isNotEmpty()
                .containsAll(labels);
    }

    /** Gives a new version all of the traffic, and rolls it back. */
    private static void runCanary(String version) {
        Path file = cluster.writeFile("canary.json", """
                {"format":"linear","bias":%s,"terms":[{"feature":"ctr","weight":1}]}""".formatted(version));
        cluster.runCommand("model", "publish", "click", "--version", version, file);
        cluster.runCommand("rollout", "start", "click", "--version", version, "--user-percent=100");
        waitUntilAsserted(() -> assertThat(countCandidates(version)).isPositive());
        cluster.runCommand("rollout", "rollback", "click");
    }

    private static double countCandidates(String version) {
        return cluster.readMetric("r0", "trimfan_root_candidates_total", "version=\"%s\"".formatted(version));
    }

    private static List<String> findGroups(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }

    private static List<Query> listDashboardQueries() throws IOException {
        JsonNode dashboard = Json.MAPPER.readTree(
                DEPLOY_DIRECTORY.resolve("grafana/trimfan.json").toFile());
        List<Query> queries = dashboard.findParents("expr").stream()
                .map(target -> new Query(
                        target.get("expr")
                                .asText()
                                .replace("$__rate_interval", "1m")
                                .replace("$model", ".+"),
                        target.path("legendFormat").asText()))
                .toList();
        assertThat(queries).isNotEmpty();
        return queries;
    }

    private static long countSeries(String matchers) {
        return prometheus
                .runQuery("count({%s})".formatted(matchers))
                .at("/0/value/1")
                .asLong();
    }

    private static JsonNode fetchOverview() {
        return TestCluster.parseJson(cluster.sendGet("r0", "/v1/overview"));
    }

    private static void waitUntilAsserted(ThrowingRunnable assertion) {
        await().atMost(TestCluster.TIMEOUT).pollDelay(Duration.ZERO).untilAsserted(assertion);
    }
}
