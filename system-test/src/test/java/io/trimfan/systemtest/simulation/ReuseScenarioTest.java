package io.trimfan.systemtest.simulation;

import static io.trimfan.systemtest.simulation.ReuseFixture.CANDIDATES_PER_REQUEST;
import static io.trimfan.systemtest.simulation.ReuseFixture.LARGE_CACHE_BYTES;
import static io.trimfan.systemtest.simulation.ReuseFixture.SMALL_ROOT_CACHE_BYTES;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.reuse.CacheReport;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One way at a time in which a root's belief about a leaf's cache is wrong. Every score is checked against the reference. */
@ExtendWith(QuietLogs.class)
class ReuseScenarioTest {
    private static final int CANDIDATE_COUNT = 300;

    @AutoClose
    private ReuseFixture fixture;

    private SimulatedCluster cluster;

    @Test
    void warmClusterAnswersInOneExchangeAndFetchesNoValues() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        double missingCount = fixture.countMissingRowAnswers();
        double loadCount = fixture.countValueLoads("LOADED");

        List<ScoreResult> results = runCompleteTraffic(1000);

        assertThat(fixture.countMissingRowAnswers()).isEqualTo(missingCount);
        assertThat(fixture.countValueLoads("LOADED")).isEqualTo(loadCount);
        assertThat(results)
                .noneMatch(result ->
                        result.snapshot().candidates().findRowsWithoutValues().isEmpty());
    }

    @Test
    void plainFramesOfOneModelDoNotMakeRequestsForAnotherFetchValues() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        Feature narrow = cluster.registry.getState().catalog().getFeatures().stream()
                .filter(feature -> feature.scope() == Scope.CANDIDATE && feature.isScalar())
                .findFirst()
                .orElseThrow();
        cluster.registry.promoteCanary("share");
        cluster.registry.startCanary("share", cluster.registry.publishVersion("share", narrow::equals), 100);
        cluster.events.advanceMillis(2000);
        var _ = scoreModel("share");

        for (int round = 0; round < 10; round++) {
            assertThat(scoreModel("share")
                            .snapshot()
                            .candidates()
                            .findRowsWithoutValues()
                            .isEmpty())
                    .isTrue();
            assertThat(scoreModel("click")
                            .snapshot()
                            .candidates()
                            .findRowsWithoutValues()
                            .isEmpty())
                    .isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource(
            value = Canary.Mode.class,
            names = {"LEAVES", "USERS"})
    void plainFramesOfACanaryDoNotMakeRequestsForTheStableVersionFetchValues(Canary.Mode mode) {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        cluster.registry.promoteCanary("share");
        String version = cluster.registry.publishVersion(
                "share", feature -> feature.name().equals("like_count"));
        if (mode == Canary.Mode.LEAVES) {
            cluster.registry.startCanary("share", version, 50);
        } else {
            cluster.registry.startUserCanary("share", Canary.selectUsers(version, 50, mode));
        }
        runCompleteTraffic(20_000);

        Map<Boolean, List<ScoreResult>> resultsByIsCanary = runCompleteTraffic(2000).stream()
                .collect(partitioningBy(
                        result -> result.results().getLast().version().equals(version)));

        assertThat(resultsByIsCanary.get(true))
                .hasSizeGreaterThan(30)
                .allMatch(result ->
                        result.snapshot().candidates().findRowsWithoutValues().isEmpty());
        // A request that has selected the canary's leaf selects the other one if the load changes during its fetch.
        assertThat(resultsByIsCanary.get(false))
                .hasSizeGreaterThan(30)
                .filteredOn(result ->
                        result.snapshot().candidates().findRowsWithoutValues().isEmpty())
                .hasSizeLessThanOrEqualTo(
                        mode == Canary.Mode.LEAVES
                                ? resultsByIsCanary.get(false).size() / 10
                                : 0);
    }

    @Test
    void collidingRowIsNotMistakenForCachedOne() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        long[] ids = fixture.drawCandidateIds(CANDIDATES_PER_REQUEST);
        long[] collidingIds = fixture.addCollidingCandidates();
        long cachedId = collidingIds[0];
        ids[0] = cachedId;
        for (int count = 0; count < 20; count++) {
            assertThat(scoreCandidates(ids)).matches(CheckedRequest::isComplete);
        }
        ids[0] = collidingIds[1];
        double missingCount = fixture.countMissingRowAnswers();

        assertThat(scoreCandidates(ids)).matches(CheckedRequest::isComplete);
        assertThat(fixture.countMissingRowAnswers()).isEqualTo(missingCount + 3);

        ids[1] = cachedId;
        assertThat(scoreCandidates(ids)).matches(CheckedRequest::isComplete);
        assertThat(fixture.countMissingRowAnswers()).isEqualTo(missingCount + 6);
    }

    @Test
    void rowsThatAnotherRootEvictedAreSentAgain() {
        startWarmCluster(LARGE_CACHE_BYTES, 128 << 10);

        assertThat(fixture.evictionRaceCount).isGreaterThan(20);
        assertThat(cluster.sumRootCounters("trimfan.root.repaired.replies")).isGreaterThan(20);
    }

    @Test
    void reorderedReportsLeaveMirrorsCorrect() {
        startWarmCluster(LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
        for (int round = 0; round < 20; round++) {
            long[] ids = fixture.drawCandidateIds(CANDIDATES_PER_REQUEST);
            fixture.updateCandidates(ids);
            fixture.invalidateCandidates(ids);
            cluster.leaves.values().stream()
                    .flatMap(leaf -> leaf.process().links.stream())
                    .forEach(link -> link.stallMillis(cluster.random.nextInt(10)));
            for (int count = 0; count < 4; count++) {
                cluster.sendRequest(cluster.roots.getFirst(), ScoreQuery.DEFAULT_TIMEOUT);
            }
            cluster.events.advanceMillis(200);
        }
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
        assertThat(fixture.reorderedReportCount).isGreaterThan(10);
        assertFewBytesAfter(2000);
    }

    @Test
    void restartedLeafGetsRowsWhoseValuesTheRootHadDropped() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        double loadCount = fixture.countValueLoads("LOADED");
        restartPartition();

        runCompleteTraffic(500);

        assertThat(fixture.countValueLoads("LOADED")).isGreaterThan(loadCount);
        assertFewBytesAfter(2000);
    }

    @Test
    void restartedRootLearnsWhatLeavesHold() {
        startWarmCluster(LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
        double missingCount = fixture.countMissingRowAnswers();
        fixture.restartRoot(0);
        fixture.restartRoot(1);
        cluster.events.advanceMillis(500);

        // Sending each row to each leaf once would take 0.4 of the required bytes of this period.
        assertThat(measureByteRatio(1000)).isLessThan(0.3);
        assertThat(fixture.countMissingRowAnswers()).isEqualTo(missingCount);
    }

    @Test
    void rootReadsSeveralJournalPagesBeforeItsFirstRequest() {
        fixture = new ReuseFixture(1, CacheReport.MAX_CHANGE_COUNT + 500, 16 << 20, 16 << 20);
        cluster = fixture.cluster;
        fixture.deployVersions(_ -> true);
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        while (cluster.leaves.keySet().stream()
                .anyMatch(leafId -> fixture.insertedHashesByLeaf.get(leafId).size() < fixture.candidateIds.size())) {
            Lists.partition(fixture.candidateIds, 2400)
                    .forEach(ids ->
                            assertThat(scoreCandidates(Longs.toArray(ids))).matches(CheckedRequest::isComplete));
        }
        for (int index = 0; index < cluster.roots.size(); index++) {
            assertThat(restartAndReadJournals(index, fixture.insertedHashesByLeaf::clear, 200))
                    .isCompleted();
            assertThat(fixture.insertedHashesByLeaf.size())
                    .isEqualTo(cluster.leaves.size() * fixture.candidateIds.size());
        }
        double reusedRowCount = fixture.sumLeafCounters("trimfan.leaf.reused.rows");
        double missingCount = fixture.countMissingRowAnswers();

        assertThat(measureByteRatio(50)).isLessThan(0.15);
        assertThat(fixture.sumLeafCounters("trimfan.leaf.reused.rows")).isGreaterThan(reusedRowCount);
        assertThat(fixture.countMissingRowAnswers()).isEqualTo(missingCount);
    }

    @Test
    void readOfJournalsSkipsModelsWithoutCandidateFeatures() {
        fixture = new ReuseFixture(1, CANDIDATE_COUNT, LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
        cluster = fixture.cluster;
        fixture.deployVersions(feature -> feature.scope() != Scope.CANDIDATE);
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        Runnable pauseLeaves = () -> cluster.leaves
                .keySet()
                .forEach(leafId -> cluster.getLeafProcess(leafId).pauseMillis(500));

        assertThat(restartAndReadJournals(0, pauseLeaves, 50)).isCompleted();
    }

    @Test
    void readOfJournalsEndsAtItsTimeoutIfALeafIsSilent() {
        startWarmCluster(LARGE_CACHE_BYTES, LARGE_CACHE_BYTES);
        SimulatedProcess leaf =
                cluster.getLeafProcess(cluster.leaves.keySet().iterator().next());

        CompletableFuture<Void> read = restartAndReadJournals(0, () -> leaf.pauseMillis(5000), 900);

        assertThat(read).isNotDone();
        cluster.events.advanceMillis(200);
        assertThat(read).isCompleted();
    }

    @Test
    void rowThatChangesBeforeItsValuesLoadRestartsRequest() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        updateAllCandidates();
        restartPartition();

        assertThat(scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST)))
                .matches(CheckedRequest::isComplete);
        assertThat(fixture.countValueLoads("CHANGED")).isOne();
    }

    @Test
    void hedgeToColdLeafCompletesAlthoughItsRowsHaveChanged() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        updateAllCandidates();
        fixture.restartLeaf("p2-1");
        cluster.events.advanceMillis(1000);
        cluster.getLeafProcess("p2-0").pauseMillis(5000);

        runCompleteTraffic(300);

        assertThat(fixture.countValueLoads("CHANGED")).isPositive();
    }

    @Test
    void rowsWhoseValuesCannotLoadAreListed() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        restartPartition();
        cluster.store.areCandidatesStalled = true;

        ScoreResult result = scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST));

        assertThat(fixture.countValueLoads("FAILED")).isOne();
        assertThat(result.missingPartitions()).isEmpty();
        assertThat(result.results().getLast().unscored())
                .hasSizeBetween(1, CANDIDATES_PER_REQUEST - 1)
                .extracting(Unscored::reason)
                .containsOnly(UnscoredReason.FETCH_FAILED);
    }

    /** The first request finds that the leaf is empty, and the later ones expect it. */
    @Test
    @ExpectedToFail("K172: a response has one snapshot, so a row whose values one leaf lacks is unscored for all")
    void rowsWhoseValuesCannotLoadFailOnlyTheVersionWhoseLeafLacksThem() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        restartPartition();
        cluster.store.areCandidatesStalled = true;

        for (int count = 0; count < 3; count++) {
            ScoreResult result = scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST));

            // The root's small tables lack the revisions or keys of a few candidates, and the values of most.
            assertThat(result.results())
                    .map(partition -> partition.unscored().size() > CANDIDATES_PER_REQUEST / 4)
                    .containsExactly(false, false, true);
        }
    }

    @Test
    void failoverInAnOutageScoresTheRowsWhoseValuesTheRootHas() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        fixture.restartLeaf("p2-1");
        cluster.events.advanceMillis(1000);
        cluster.store.available = false;
        cluster.getLeafProcess("p2-0").pauseMillis(5000);

        for (int count = 0; count < 5; count++) {
            assertThat(scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST))
                            .missingPartitions())
                    .isEmpty();
        }
    }

    /** Only a request that selects the paused leaf fetches no values for the restarted one, so this takes several pauses. */
    @Test
    void failoverInAnOutageGoesToAReplicaThatLacksRows() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        for (int count = 0; count < 6; count++) {
            cluster.store.available = true;
            runCompleteTraffic(2000);
            fixture.restartLeaf("p2-1");
            cluster.events.advanceMillis(1000);
            cluster.store.available = false;
            cluster.getLeafProcess("p2-0").pauseMillis(300);

            assertThat(scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST))
                            .missingPartitions())
                    .isEmpty();
            cluster.events.advanceMillis(1000);
        }
    }

    @Test
    @ExpectedToFail("K330: a failover excludes the rows that its replica lacks while the first attempt is pending")
    void shortPauseInAnOutageFailsNoRowThatThePausedLeafHolds() {
        int expectedCount = countUnscoredInLastOutage(/* pauseMillis= */ 0);
        assertThat(expectedCount).isLessThan(CANDIDATES_PER_REQUEST);
        fixture.close();

        assertThat(countUnscoredInLastOutage(/* pauseMillis= */ 45)).isEqualTo(expectedCount);
    }

    /** The first fetch waits for the stalled shard, which leaves no time to start again once a leaf lacks one of its rows. */
    @ParameterizedTest
    @ValueSource(ints = {64, 96, 128})
    void stalledShardFailsOnlyItsOwnCandidatesWhenLeavesEvictRows(int leafCacheKilobytes) {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, leafCacheKilobytes << 10);
        stallOddShard();

        assertOnlyOddCandidatesFail(cluster.runTraffic(3000));
    }

    @Test
    void stalledShardFailsOnlyItsOwnCandidatesWhenLeavesHaveRestarted() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        restartPartition();
        stallOddShard();
        long[] ids = fixture.drawCandidateIds(CANDIDATES_PER_REQUEST);
        ids[0] |= 1;
        fixture.invalidateCandidates(ids[0]);

        assertOnlyOddCandidatesFail(List.of(scoreCandidates(ids)));
        assertThat(fixture.countValueLoads("FAILED")).isPositive();
    }

    private void stallOddShard() {
        cluster.store.isOddShardStalled = true;
        cluster.forEachProcess(process -> process.sendDelayMillis = 2);
    }

    private static void assertOnlyOddCandidatesFail(List<ScoreResult> results) {
        assertThat(results).isNotEmpty().allSatisfy(result -> {
            assertThat(result.missingPartitions()).isEmpty();
            assertThat(result.results())
                    .flatExtracting(PartitionResult::unscored)
                    .allMatch(unscored -> result.snapshot().candidates().ids()[unscored.index()] % 2 == 1);
        });
    }

    @Test
    void requestWhoseUserCannotBeFetchedLoadsNoValues() {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        long[] userIds = LongStream.range(0, SimulatedStore.ENTITY_COUNT).toArray();
        cluster.roots.getFirst().engine().invalidateRows(Scope.USER, userIds);
        cluster.store.stalled = true;

        ScoreResult result = scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST));

        assertThat(result.results())
                .hasSize(3)
                .flatExtracting(PartitionResult::unscored)
                .hasSize(3 * CANDIDATES_PER_REQUEST);
        assertThat(fixture.countValueLoads("FAILED")).isZero();
    }

    private void startWarmCluster(long rootCacheBytes, long leafCacheBytes) {
        fixture = new ReuseFixture(1, CANDIDATE_COUNT, rootCacheBytes, leafCacheBytes);
        cluster = fixture.cluster;
        fixture.deployVersions(_ -> true);
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        runCompleteTraffic(6000);
    }

    private ScoreResult scoreModel(String model) {
        ScoreQuery all =
                cluster.requestFactory.apply(ScoreQuery.DEFAULT_TIMEOUT).getQuery();
        ScoringEngine engine = cluster.roots.getFirst().engine();
        CompletableFuture<ScoreResult> result = engine.score(
                new ScoreQuery(
                        all.userId(),
                        all.candidateIds(),
                        all.features(),
                        all.timeout(),
                        List.of(),
                        List.of(model),
                        List.of(),
                        false),
                engine.tryAdmit());
        cluster.events.advanceMillis(all.timeout().toMillis());
        assertThat(result.resultNow()).matches(CheckedRequest::isComplete);
        return result.resultNow();
    }

    private CompletableFuture<Void> restartAndReadJournals(int rootIndex, Runnable beforeRead, long elapsedMillis) {
        fixture.restartRoot(rootIndex);
        cluster.events.advanceMillis(500);
        beforeRead.run();
        CompletableFuture<Void> read = cluster.roots.get(rootIndex).engine().readLeafJournals(Duration.ofSeconds(1));
        cluster.events.advanceMillis(elapsedMillis);
        return read;
    }

    /** The earlier outages have no pause, since it would change the later random draws. The sixth request goes to p2-0. */
    private int countUnscoredInLastOutage(long pauseMillis) {
        startWarmCluster(SMALL_ROOT_CACHE_BYTES, LARGE_CACHE_BYTES);
        int outageCount = 6;
        int unscoredCount = 0;
        for (int count = 1; count <= outageCount; count++) {
            cluster.store.available = true;
            runCompleteTraffic(2000);
            fixture.restartLeaf("p2-1");
            cluster.events.advanceMillis(1000);
            cluster.store.available = false;
            if (count == outageCount) {
                cluster.getLeafProcess("p2-0").pauseMillis(pauseMillis);
            }
            ScoreResult result = scoreCandidates(fixture.drawCandidateIds(CANDIDATES_PER_REQUEST));
            unscoredCount = result.results().getFirst().unscored().size();
            cluster.events.advanceMillis(1000);
        }
        return unscoredCount;
    }

    private void restartPartition() {
        fixture.restartLeaf("p2-0");
        fixture.restartLeaf("p2-1");
        cluster.events.advanceMillis(1000);
    }

    private void updateAllCandidates() {
        fixture.candidateIds.forEach(fixture::updateCandidates);
    }

    private ScoreResult scoreCandidates(long[] ids) {
        cluster.requestFactory = timeout -> new CheckedRequest(cluster, timeout, ids.clone(), List.of(), false);
        cluster.sendRequest(cluster.roots.getFirst(), ScoreQuery.DEFAULT_TIMEOUT);
        cluster.events.advanceMillis(ScoreQuery.DEFAULT_TIMEOUT.toMillis());
        return cluster.results.getLast();
    }

    @CanIgnoreReturnValue
    private List<ScoreResult> runCompleteTraffic(long millis) {
        List<ScoreResult> results = cluster.runTraffic(millis);
        assertThat(results).isNotEmpty().allMatch(CheckedRequest::isComplete);
        return results;
    }

    /** Hashes, user features and pair features are 0.07 of the required bytes, and a small root forgets some rows. */
    private void assertFewBytesAfter(long millis) {
        runCompleteTraffic(millis);
        assertThat(measureByteRatio(500)).isLessThan(0.15);
    }

    private double measureByteRatio(long millis) {
        double receivedBytes = fixture.sumLeafCounters("trimfan.leaf.received.bytes");
        double requiredBytes = fixture.sumLeafCounters("trimfan.leaf.required.bytes");
        runCompleteTraffic(millis);
        return (fixture.sumLeafCounters("trimfan.leaf.received.bytes") - receivedBytes)
                / (fixture.sumLeafCounters("trimfan.leaf.required.bytes") - requiredBytes);
    }
}
