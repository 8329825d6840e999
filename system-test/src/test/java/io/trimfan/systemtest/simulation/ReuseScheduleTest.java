package io.trimfan.systemtest.simulation;

import static io.trimfan.systemtest.simulation.ReuseFixture.CANDIDATES_PER_REQUEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Combines the faults of {@link ReuseScenarioTest} at random, with rollouts, cold-start rows, inline values and debug inputs. */
@ExtendWith(QuietLogs.class)
class ReuseScheduleTest {
    private static final int SCHEDULE_COUNT = Integer.getInteger("simulation.count", 3000) / 50;
    private static final int STEP_COUNT = 12;

    private final Map<String, Double> countByPath = new ConcurrentHashMap<>();

    @Test
    void scoresAreExactAndCompleteInEverySchedule() {
        Schedules.runSchedules(SCHEDULE_COUNT, this::runSchedule);

        if (!Schedules.isReplay()) {
            assertThat(countByPath)
                    .allSatisfy((path, count) -> assertThat(count).as(path).isGreaterThan(SCHEDULE_COUNT / 10.0));
        }
    }

    private void runSchedule(long seed) {
        boolean storeFails = seed % 3 == 0;
        long leafCacheBytes = seed % 2 == 0 ? 128 << 10 : ReuseFixture.LARGE_CACHE_BYTES;
        try (ReuseFixture fixture = new ReuseFixture(seed, 200, ReuseFixture.SMALL_ROOT_CACHE_BYTES, leafCacheBytes)) {
            SimulatedCluster cluster = fixture.cluster;
            addColdStartGroup(fixture);
            if (seed % 5 < 2) {
                fixture.enableChangeFeed();
            }
            fixture.deployVersions(feature -> feature.name().equals("image") || cluster.random.nextBoolean());
            cluster.requestFactory = timeout -> createRequest(fixture, timeout);
            cluster.runTraffic(1500);
            for (int step = 0; step < STEP_COUNT; step++) {
                cluster.events.scheduleAfterMillis(cluster.random.nextInt(200), () -> changeRows(fixture));
                cluster.events.scheduleAfterMillis(cluster.random.nextInt(200), () -> injectFault(fixture, storeFails));
                cluster.runTraffic(250);
            }
            if (!storeFails) {
                assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
            }
            cluster.store.restart();
            cluster.events.advanceMillis(2000);
            assertThat(cluster.runTraffic(200)).isNotEmpty().allMatch(CheckedRequest::isComplete);
            countPaths(fixture);
        }
    }

    /** Adds a group that a tenth of the candidates lack. */
    private static void addColdStartGroup(ReuseFixture fixture) {
        SimulatedCluster cluster = fixture.cluster;
        FeatureGroup group = cluster.registry.addGroup(Feature.of("quality", Scope.CANDIDATE, ValueType.FLOAT32));
        cluster.registry.addColdStartRow(
                new ColdStartRow(group, new RandomValues(1, 0).generateValues(group.features())));
        fixture.candidateIds.stream()
                .filter(id -> id % 10 != 0)
                .forEach(id -> cluster.store.writeGroup(GroupLayout.of(group), id));
    }

    private static CheckedRequest createRequest(ReuseFixture fixture, Duration timeout) {
        SimulatedCluster cluster = fixture.cluster;
        int kind = cluster.random.nextInt(30);
        long[] ids = fixture.drawCandidateIds(kind == 0 ? 5 : CANDIDATES_PER_REQUEST);
        if (kind < 5) {
            ids[kind] = SimulatedStore.ENTITY_COUNT;
        }
        List<Feature> overriddenFeatures =
                kind == 5 ? List.of(cluster.registry.getState().catalog().findFeature("like_count")) : List.of();
        return new CheckedRequest(cluster, timeout, ids, overriddenFeatures, kind == 6);
    }

    private static void changeRows(ReuseFixture fixture) {
        long[] ids = fixture.drawCandidateIds(5);
        switch (fixture.cluster.random.nextInt(4)) {
            case 0 -> fixture.addCollidingCandidates();
            case 1 -> fixture.updateCandidates(ids);
            case 2 -> {
                // Deployments change which of the groups are read.
                List<FeatureGroup> groups = fixture.getCandidateGroups();
                FeatureGroup group = groups.get(fixture.cluster.random.nextInt(groups.size()));
                LongStream.of(fixture.drawCandidateIds(50))
                        .forEach(id -> fixture.cluster.store.writeGroup(GroupLayout.of(group), id));
            }
            default -> {
                fixture.updateCandidates(ids);
                fixture.invalidateCandidates(ids);
            }
        }
    }

    /** Each partition's second replica stays healthy, so only a failure of the store excuses an incomplete response. */
    private static void injectFault(ReuseFixture fixture, boolean storeFails) {
        SimulatedCluster cluster = fixture.cluster;
        RandomGenerator random = cluster.random;
        SimulatedProcess leaf = cluster.getLeafProcess("p%d-0".formatted(random.nextInt(3)));
        switch (random.nextInt(storeFails ? 8 : 6)) {
            case 0 -> fixture.restartLeaf(leaf.name);
            case 1 -> fixture.restartRoot(random.nextInt(cluster.roots.size()));
            case 2 -> leaf.pauseMillis(random.nextInt(1000));
            case 3 -> leaf.links.forEach(link -> link.stallMillis(random.nextInt(100)));
            case 4 -> leaf.corruptNextFrame = true;
            case 5 -> RandomScheduleTest.changeDeployment(cluster);
            case 6 -> cluster.store.available = false;
            default -> cluster.store.restart();
        }
    }

    private void countPaths(ReuseFixture fixture) {
        Map.of(
                        "reused rows", fixture.sumLeafCounters("trimfan.leaf.reused.rows"),
                        "repaired replies", fixture.cluster.sumRootCounters("trimfan.root.repaired.replies"),
                        "hedges", fixture.cluster.sumRootCounters("trimfan.root.hedges"),
                        "evictions in flight", (double) fixture.evictionRaceCount,
                        "reordered reports", (double) fixture.reorderedReportCount,
                        "scored deltas", (double) fixture.scoredDeltaCount,
                        "rejected deltas", (double) fixture.rejectedDeltaCount,
                        "loaded values", fixture.countValueLoads("LOADED"),
                        "changed values", fixture.countValueLoads("CHANGED"),
                        "failed value loads", fixture.countValueLoads("FAILED"))
                .forEach((path, count) -> countByPath.merge(path, count, Double::sum));
    }
}
