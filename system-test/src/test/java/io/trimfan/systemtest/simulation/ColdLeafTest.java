package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.systemtest.simulation.OpenLoopClient.Outcome;
import io.trimfan.systemtest.simulation.SimulatedUplink.Discipline;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Leaves that must load a signature's rows, behind a root's link that normal traffic fills to 60%. */
@ExtendWith(QuietLogs.class)
class ColdLeafTest {
    private static final int REQUESTS_PER_SECOND = 300;

    @AutoClose
    private final CandidateFixture fixture = new CandidateFixture(1, 500, 16 << 20);

    private final SimulatedCluster cluster = fixture.cluster;
    private final OpenLoopClient client = new OpenLoopClient(cluster);
    private double normalRequestBytes;

    @BeforeEach
    void warmUpLeaves() {
        client.requestFactory = cluster.requestFactory;
        client.addPartitions(Discipline.FAIR);
        forEachModel(model -> {
            startCanary(model, "view_count", "ctr");
            cluster.registry.promoteCanary(model);
        });
        cluster.enableResidentRows();
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        client.offerLoad(REQUESTS_PER_SECOND, 1);
        normalRequestBytes = client.limitLink(REQUESTS_PER_SECOND * 10 / 6);
    }

    @Test
    void simultaneousRolloutsOfAllModelsLoseNoRequest() {
        forEachModel(model -> startCanary(model, "like_count"));

        assertEverySecondIsCompleteWithin(1.1, 3);
    }

    @Test
    void simultaneousRolloutsOfANewGroupLoseNoRequest() {
        cluster.store.backfillGroup(cluster.registry.addGroup());
        forEachModel(this::startCanary);

        assertEverySecondIsCompleteWithin(1.3, 3);
    }

    @Test
    void restartOfOneReplicaOfEveryPartitionLosesNoRequest() {
        for (int index = 0; index < OpenLoopClient.PARTITION_COUNT; index++) {
            fixture.restartLeaf("p" + index + "-0");
        }

        assertEverySecondIsCompleteWithin(1.3, 6);
        assertThat(cluster.leaves
                        .get("p0-0")
                        .meters()
                        .counter("trimfan.leaf.reused.rows")
                        .count())
                .isPositive();
    }

    private void startCanary(String model, String... omittedFeatures) {
        String version = cluster.registry.publishVersion(
                model, feature -> !Set.of(omittedFeatures).contains(feature.name()));
        cluster.registry.startCanary(model, version, 100);
    }

    private void forEachModel(Consumer<String> action) {
        new TreeSet<>(cluster.registry.getState().deployments().keySet()).forEach(action);
    }

    private void assertEverySecondIsCompleteWithin(double maxByteRatio, int seconds) {
        SimulatedUplink uplink = cluster.roots.getFirst().process().uplink;
        List<Outcome> outcomes = new ArrayList<>();
        List<Double> byteRatios = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            long initialBytes = uplink.sentBytes;
            outcomes.add(client.offerLoad(REQUESTS_PER_SECOND, 1));
            byteRatios.add((uplink.sentBytes - initialBytes) / normalRequestBytes / outcomes.getLast().sentCount);
        }
        cluster.events.advanceMillis(client.timeout.toMillis());
        List<Integer> lostCounts = outcomes.stream()
                .map(outcome -> outcome.sentCount - outcome.completeCount)
                .toList();
        System.out.printf("byteRatios=%s lostCounts=%s%n", byteRatios, lostCounts);

        assertThat(lostCounts).as("incomplete requests by second").containsOnly(0);
        assertThat(byteRatios).as("bytes per request over normal, by second").allMatch(ratio -> ratio < maxByteRatio);
    }
}
