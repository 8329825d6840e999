package io.trimfan.systemtest.simulation;

import static io.trimfan.systemtest.simulation.CandidateFixture.CANDIDATES_PER_REQUEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.leaf.ServingState;
import io.trimfan.root.scoring.ScoreResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Leaves that hold only some of the candidates. The fixture checks every score and every row's age. */
@ExtendWith(QuietLogs.class)
class ResidentSetScenarioTest {
    private static final int CANDIDATE_COUNT = 6_000;

    /** The slot of {@link #stableFeature}. */
    private static final int SLOT_SIZE = 192;

    private static final long HALF_BYTES = CANDIDATE_COUNT * SLOT_SIZE * 6L / 10;
    private static final long WHOLE_BYTES = CANDIDATE_COUNT * SLOT_SIZE * 13L / 10;
    private static final String MODEL = SimulatedCluster.MODELS.getFirst();

    private final ResidentFixture fixture = new ResidentFixture(1, CANDIDATE_COUNT);
    private final SimulatedCluster cluster = fixture.cluster;
    private final List<Long> idByRank = new ArrayList<>(fixture.candidates.candidateIds);
    private final Feature stableFeature = addFeature("stable", 128);

    @AfterEach
    void closeCluster() {
        fixture.candidates.close();
    }

    @Test
    void popularRowsBecomeResidentThroughWritesAShiftAndAFailover() {
        startCluster(HALF_BYTES);
        fixture.scheduleRepeatedly(50, 60_000, () -> cluster.store.writeGroup(getStableLayout(), drawPopularId()));

        assertThat(measureResidentFraction(1_000)).isLessThan(0.75);
        fixture.runCompleteTraffic(12_000);
        assertThat(measureResidentFraction(2_000)).isGreaterThan(0.78);

        Collections.shuffle(idByRank, cluster.random);
        fixture.runCompleteTraffic(3_000);
        double loadedBytes = fixture.candidates.sumLeafCounters("trimfan.leaf.loaded.bytes");
        fixture.killPublisher(fixture.listActivePublishers().getFirst().name, 5_000);
        fixture.runCompleteTraffic(12_000);

        assertThat(measureResidentFraction(2_000)).isGreaterThan(0.75);
        assertThat(fixture.candidates.sumLeafCounters("trimfan.leaf.loaded.bytes"))
                .isEqualTo(loadedBytes);
        assertThat(fixture.countUnavailableRows()).isZero();
        assertThat(countIndexRows()).isBetween(CANDIDATE_COUNT * 45 / 100, CANDIDATE_COUNT * 55 / 100);
    }

    @Test
    void setShrinksForTheColumnsOfACanary() {
        Feature addedFeature = addFeature("added", 64);
        startCluster(HALF_BYTES);
        fixture.runCompleteTraffic(10_000);
        double residentFraction = measureResidentFraction(2_000);
        int rowCount = countIndexRows();

        String version = startCanary(stableFeature, addedFeature);
        for (int second = 0; second < 20; second++) {
            assertThat(measureResidentFraction(1_000)).isGreaterThan(residentFraction - 0.12);
            assertThat(getLeafState("p0-0").error()).isNull();
        }

        assertThat(getLeafState("p0-0").activeModel().getName().version()).isEqualTo(version);
        assertThat(countIndexRows()).isBetween(rowCount / 2, rowCount * 7 / 10);
        assertThat(fixture.countUnavailableRows()).isZero();
    }

    @Test
    void versionThatWouldTakeMostOfTheSetIsRefusedWithTheSizes() {
        Feature largeFeature = addFeature("large", 512);
        startCluster(WHOLE_BYTES);
        String stableVersion = getLeafState("p0-0").activeModel().getName().version();

        var _ = startCanary(largeFeature);
        fixture.runCompleteTraffic(10_000);

        assertThat(getLeafState("p0-0").activeModel().getName().version()).isEqualTo(stableVersion);
        assertThat(getLeafState("p0-0").error()).contains("limit of " + WHOLE_BYTES);
        assertThat(countIndexRows()).isGreaterThanOrEqualTo(CANDIDATE_COUNT);
    }

    @Test
    void oneSmallLeafServesPlainFramesAndLeavesTheSetWhole() {
        startCluster(WHOLE_BYTES);
        cluster.tableBytes = HALF_BYTES;

        fixture.candidates.restartLeaf("p0-0");
        fixture.runCompleteTraffic(10_000);

        assertThat(getLeafState("p0-0").activeModel()).isNotNull();
        assertThat(getLeafState("p0-0").error()).contains("limit of " + HALF_BYTES);
        assertThat(measureResidentFraction(2_000)).isEqualTo(1);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("trimfan.seeds", 3));
    }

    /** Faults fall into the shrinks that canaries cause. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void leavesHoldTheSetAfterRandomFaults(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Feature> addedFeatures = List.of(addFeature("small", 8), addFeature("large", 64));
        startCluster(HALF_BYTES);
        fixture.requestsPerSecond = 20;
        fixture.scheduleRepeatedly(50, 60_000, () -> cluster.store.writeGroup(getStableLayout(), drawPopularId()));

        boolean hasCanary = false;
        for (int step = 0; step < 12; step++) {
            String publisher = ResidentFixture.PUBLISHERS.get(random.nextInt(2));
            String leafId = List.copyOf(cluster.leaves.keySet()).get(random.nextInt(cluster.leaves.size()));
            switch (random.nextInt(7)) {
                case 0, 1 -> {
                    if (hasCanary) {
                        fixture.changeDeployment(() -> cluster.registry.rollBack(MODEL, null));
                    } else {
                        var _ = startCanary(stableFeature, addedFeatures.get(random.nextInt(2)));
                    }
                    hasCanary = !hasCanary;
                }
                case 2, 3 -> fixture.killPublisher(publisher, random.nextInt(100, 4_000));
                case 4 -> fixture.isolateFromPublishers(cluster.getLeafProcess(leafId), random.nextInt(8_000));
                case 5 -> fixture.candidates.restartLeaf(leafId);
                default -> Collections.shuffle(idByRank, random);
            }
            fixture.runTraffic(random.nextInt(5_000));
        }
        fixture.runTraffic(35_000);

        double rejectionCount = fixture.countUnavailableRows();
        assertThat(measureResidentFraction(3_000)).isGreaterThan(0.6);
        assertThat(fixture.countUnavailableRows()).isEqualTo(rejectionCount);
        assertThat(cluster.leaves.keySet()).allSatisfy(leafId -> {
            ServingState state = getLeafState(leafId);
            assertThat(state.error()).isNull();
            assertThat(state.tables().getTables(state.activeModel().getSignature()))
                    .isNotEmpty();
        });
    }

    private GroupLayout getStableLayout() {
        return GroupLayout.of(cluster.registry.getState().catalog().findGroup(Scope.CANDIDATE, stableFeature.group()));
    }

    private Feature addFeature(String name, int byteCount) {
        var group = cluster.registry.addGroup(
                Feature.of(name, Scope.CANDIDATE, ValueType.INT64).withDimension(byteCount / Long.BYTES));
        cluster.store.backfillGroup(group);
        return group.features().getFirst();
    }

    private void startCluster(long tableBytes) {
        cluster.tableBytes = tableBytes;
        Collections.shuffle(idByRank, cluster.random);
        fixture.startPublishers(stableFeature::equals);
        fixture.removeLatencyOutliers();
        fixture.requestsPerSecond = 50;
        fixture.requestFactory = () -> fixture.createRequest(LongStream.generate(this::drawPopularId)
                .limit(CANDIDATES_PER_REQUEST)
                .toArray());
        cluster.events.advanceMillis(10_000);
    }

    private String startCanary(Feature... features) {
        String version = cluster.registry.publishVersion(MODEL, List.of(features)::contains);
        fixture.changeDeployment(() -> cluster.registry.startCanary(MODEL, version, 100));
        return version;
    }

    /** Follows Zipf's law with an exponent of 1. */
    private long drawPopularId() {
        return idByRank.get((int) Math.pow(CANDIDATE_COUNT, cluster.random.nextDouble()));
    }

    private double measureResidentFraction(long millis) {
        List<ScoreResult> results = fixture.runCompleteTraffic(millis);
        return results.stream()
                        .mapToInt(result -> result.snapshot()
                                .candidates()
                                .findRowsWithoutValues()
                                .cardinality())
                        .average()
                        .orElseThrow()
                / CANDIDATES_PER_REQUEST;
    }

    private int countIndexRows() {
        return cluster.roots.getFirst().engine().getIndex().getRowCount();
    }

    private ServingState getLeafState(String leafId) {
        return cluster.leaves.get(leafId).models().getState();
    }
}
