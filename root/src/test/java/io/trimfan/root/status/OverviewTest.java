package io.trimfan.root.status;

import static io.trimfan.core.deployment.HistoryEntry.AUTOMATIC_REASON_PREFIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.trimfan.core.deployment.HistoryEntry.Action;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.status.ClusterReport.Publisher;
import io.trimfan.root.status.ClusterReport.PublisherState;
import io.trimfan.root.status.ClusterReport.Shard;
import io.trimfan.root.status.LeafSummary.State;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverviewTest {
    private static final Instant NOW = Instant.parse("2027-01-10T12:00:00Z");

    private final SampleCluster cluster = new SampleCluster();

    @Test
    void healthyClusterStillNamesItsBottlenecks() {
        cluster.listLeaves("p31").forEach(leaf -> leaf.utilization = 0.79);
        cluster.leaves.get("p4-2").delayMs = 29;

        Overview overview = createOverview();

        assertThat(overview.problems()).isEmpty();
        assertThat(overview.bottlenecks().busiestPartition()).isEqualTo("p31");
        assertThat(overview.bottlenecks().slowestLeaf().leafId()).isEqualTo("p4-2");
    }

    @Test
    void slowLeavesAndPartitionsAreNamed() {
        cluster.listLeaves("p1").forEach(leaf -> leaf.delayMs = 400);
        cluster.leaves.get("p4-2").delayMs = 31;

        assertThat(listProblems())
                .containsExactly(
                        "WARNING Requests wait for partition p1, whose leaves are all slow.",
                        "WARNING These leaves keep answering late: p1-0 (400 ms), p1-1 (400 ms), p1-2 (400 ms), p4-2 (31 ms).");
    }

    @Test
    void delayThatAllLeavesShareIsSlowOnlyFrom100Milliseconds() {
        cluster.leaves.values().forEach(leaf -> leaf.delayMs = 99);
        assertThat(listProblems()).isEmpty();

        cluster.leaves.values().forEach(leaf -> leaf.delayMs = 100);
        assertThat(listProblems()).hasSize(2).first().asString().contains("and 32 more", "may be this root");
    }

    @Test
    void lostZoneIsTwoProblemsAndIncludesUnusedLeaves() {
        cluster.leaves.values().stream().filter(leaf -> leaf.zone.equals("b")).forEach(SampleCluster.Leaf::kill);

        assertThat(listProblems())
                .satisfiesExactly(
                        text -> assertThat(text).isEqualTo("WARNING In zone b, 100 of 100 leaves have failed."),
                        text -> assertThat(text).contains("100 leaves of 40 partitions", "p0-1, p0-4", "and 92 more"));
        assertThat(createOverview().zones())
                .extracting(ZoneSummary::zone, ZoneSummary::usedCount, ZoneSummary::failedCount)
                .containsExactly(tuple("a", 40L, 0L), tuple("b", 40L, 100L), tuple("c", 40L, 0L));
    }

    @Test
    void manyUnavailablePartitionsAreOneLoss() {
        List.of("p0", "p1", "p2", "p3").forEach(name -> cluster.listLeaves(name).forEach(SampleCluster.Leaf::kill));

        assertThat(listProblems()).singleElement().asString().startsWith("LOSS 4 partitions cannot score");
    }

    @Test
    void partitionAboveItsCapacityThresholdNeedsLeaves() {
        cluster.listLeaves("p31").forEach(leaf -> leaf.utilization = 0.81);

        assertThat(listProblems()).singleElement().asString().contains("over 80% of their capacity", "p31");
    }

    @Test
    void partitionWhoseHostsStealItsTimeIsClosestToItsCapacity() {
        cluster.listLeaves("p31").forEach(leaf -> leaf.utilization = 0.79);
        cluster.listLeaves("p9").forEach(leaf -> leaf.queueSeconds = 0.02);

        assertThat(createOverview().bottlenecks().busiestPartition()).isEqualTo("p9");
        assertThat(listProblems()).singleElement().asString().contains("saturated", "p9");
    }

    @Test
    void loadingAndLaggingLeavesAreShownButOnlyAFailedLoadIsAProblem() {
        cluster.leaves.get("p0-0").lagging = true;
        cluster.leaves.get("p0-1").health = Health.EJECTED;
        cluster.leaves.get("p0-3").error = "the rows do not fit";
        cluster.leaves.get("p0-5").version = "7";

        assertThat(createOverview().partitions().getFirst().leaves())
                .map(LeafSummary::state)
                .containsExactly(
                        State.LAGGING, State.EJECTED, State.STABLE, State.LOAD_FAILED, State.STABLE, State.LOADING);
        assertThat(listProblems()).singleElement().asString().contains("Leaf p0-3 reports: the rows do not fit");
    }

    @Test
    void canaryOutsideTheSubsetIsJudgedByTheRegistry() {
        assertThat(createOverview().rollouts().getFirst().leafIds()).containsExactly("p0-5", "p14-7", "p28-5");

        List.of("p0-5", "p14-7", "p28-5").forEach(leafId -> cluster.leaves.get(leafId).version = "7");
        assertThat(listProblems()).singleElement().asString().contains("model click", "runs on no leaf");
    }

    @Test
    void spareThatIsConnectingAndLeafThatHasMovedAreNoProblems() {
        cluster.leaves.get("p0-3").health = Health.DISCONNECTED;
        cluster.leaves.get("p0-3").failing = true;
        cluster.leaves.get("p1-0").health = Health.NOT_SERVING;
        assertThat(listProblems()).hasSize(2);

        cluster.leaves.get("p0-3").failing = false;
        cluster.leaves.get("p1-0").registeredPartition = "p2";
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void lastPublisherIsAProblem() {
        cluster.publishers.subList(1, 3).clear();

        assertThat(listProblems()).singleElement().asString().contains("Only one publisher runs");
    }

    @Test
    void leafThatHasLeftIsAProblem() {
        cluster.leaves.remove("p0-4");
        cluster.departures.add(new ClusterReport.Departure("p0-4", "p0", NOW));

        assertThat(listProblems()).singleElement().asString().contains("have left", "p0-4 (partition p0 has 5 left)");
    }

    @Test
    void storeAndPublisherFaultsNeedNoTraffic() {
        cluster.shards.set(2, Shard.UNREACHABLE);
        cluster.shards.set(3, Shard.UNPROVEN);
        cluster.publishers.set(1, new Publisher("10.0.0.2:7300", PublisherState.UNREACHABLE));
        cluster.indexAgeSeconds = 11;

        assertThat(listProblems())
                .satisfiesExactly(
                        text -> assertThat(text).startsWith("LOSS Shard 2 of the feature store does not answer"),
                        text -> assertThat(text).startsWith("WARNING Shard 3 of the feature store does not prove"),
                        text -> assertThat(text).contains("resident rows current for 11 s"),
                        text -> assertThat(text).contains("10.0.0.2:7300 does not answer"));
        Collections.fill(cluster.shards, Shard.UNREACHABLE);
        assertThat(listProblems().getFirst()).startsWith("LOSS The feature store does not answer");
    }

    @Test
    void automaticRollbackIsAProblemForAnHourOrUntilTheNextChange() {
        cluster.addChange("hide", Action.ROLLBACK, NOW.minus(Duration.ofHours(1)), AUTOMATIC_REASON_PREFIX + "old");
        cluster.addChange("like", Action.ROLLBACK, NOW.minusSeconds(900), "by a command");
        cluster.addChange("click", Action.ROLLBACK, NOW.minusSeconds(600), AUTOMATIC_REASON_PREFIX + "it is slow");
        assertThat(listProblems())
                .containsExactly(
                        "WARNING The canary of model click was rolled back automatically 10 min ago: it is slow.");

        cluster.addChange("click", Action.CANARY, NOW, "");
        assertThat(listProblems()).isEmpty();
        assertThat(createOverview().changes()).hasSize(4);
    }

    private Overview createOverview() {
        return Overview.of(
                cluster.createStatus(),
                new TrafficWindow(() -> 0).summarizeTraffic(),
                List.of(),
                cluster.createReport(),
                NOW);
    }

    private List<String> listProblems() {
        return createOverview().problems().stream()
                .map(problem -> problem.severity() + " " + problem.text())
                .toList();
    }
}
