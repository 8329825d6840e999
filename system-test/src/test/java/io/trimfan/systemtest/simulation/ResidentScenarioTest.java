package io.trimfan.systemtest.simulation;

import static io.trimfan.systemtest.simulation.CandidateFixture.CANDIDATES_PER_REQUEST;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One way at a time in which a root's index and a leaf's tables disagree, or a stream fails. Every response is checked. */
@ExtendWith(QuietLogs.class)
class ResidentScenarioTest {
    private static final int CANDIDATE_COUNT = 300;
    /** Longer than a leaf waits for a publisher, after which it serves plain frames. */
    private static final long CONNECT_TIMEOUT_MILLIS = 6000;

    enum PublisherFault {
        KILL,
        PAUSE,
        ISOLATION,
        /** Both become active, and each keeps its subscribers. */
        FORK,
        STORE_LOSS
    }

    private final ResidentFixture fixture = new ResidentFixture(1, CANDIDATE_COUNT);
    private final CandidateFixture candidates = fixture.candidates;
    private final SimulatedCluster cluster = fixture.cluster;

    @Test
    void firstRequestsAreAnsweredInOneExchangeAndFetchNoValues() {
        startCluster();

        assertThat(cluster.results).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertThat(cluster.sumRootCounters("trimfan.root.rejections")).isZero();
        assertFewBytes();
    }

    @Test
    void plainFramesOfOneModelDoNotMakeRequestsForAnotherFetchValues() {
        startCluster();
        fixture.deployVersion("share", ResidentScenarioTest::isSmallerThanOrdinal);
        cluster.events.advanceMillis(2000);

        for (int round = 0; round < 10; round++) {
            assertThat(ResidentFixture.isResident(scoreModel("share"))).isFalse();
            assertThat(fetchedNoValues(scoreModel("click"))).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LEAVES", "USERS"})
    void plainFramesOfACanaryDoNotMakeRequestsForTheStableVersionFetchValues(Canary.Mode mode) {
        startCluster();
        String version = cluster.registry.publishVersion("share", ResidentScenarioTest::isSmallerThanOrdinal);
        if (mode == Canary.Mode.LEAVES) {
            cluster.registry.startCanary("share", version, 50);
        } else {
            cluster.registry.startUserCanary("share", Canary.selectUsers(version, 50, mode));
        }
        cluster.events.advanceMillis(20_000);

        Map<Boolean, List<ScoreResult>> resultsByIsCanary = fixture.runCompleteTraffic(2000).stream()
                .collect(partitioningBy(
                        result -> result.results().getLast().version().equals(version)));

        assertThat(resultsByIsCanary.get(true)).hasSizeGreaterThan(30).noneMatch(ResidentFixture::isResident);
        // A request that has selected the canary's leaf selects the other one if the load changes during its fetch.
        assertThat(resultsByIsCanary.get(false))
                .hasSizeGreaterThan(30)
                .filteredOn(result -> !fetchedNoValues(result))
                .hasSizeLessThanOrEqualTo(
                        mode == Canary.Mode.LEAVES
                                ? resultsByIsCanary.get(false).size() / 10
                                : 0);
    }

    @Test
    void reusedOrdinalIsNotMistakenForTheRowThatALaggingRootNames() {
        cluster.minSpareOrdinalCount = 1;
        startCluster();
        fixture.isolateFromPublishers(cluster.roots.getFirst().process(), 20_000);
        fixture.scheduleUpdates(100, 10_000);
        fixture.runCompleteTraffic(10_000);
        double restartCount = fixture.countValueRestarts();
        cluster.events.advanceMillis(1000);

        ScoreResult result = fixture.scoreRequest(fixture.createRequest(candidates.drawCandidateIds(100)));

        assertThat(result).matches(CheckedRequest::isComplete);
        assertThat(fixture.countValueRestarts()).isEqualTo(restartCount + 1);
    }

    @Test
    void laggingRootNamesSupersededRowsWithoutRejections() {
        startCluster();
        fixture.isolateFromPublishers(cluster.roots.getFirst().process(), 10_000);
        fixture.scheduleUpdates(20, 10_000);

        assertThat(fixture.runCompleteTraffic(10_000)).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertThat(fixture.countUnavailableRows()).isZero();
    }

    @Test
    void laggingReplicaIsAvoidedWithoutAFetch() {
        startCluster();
        fixture.isolateFromPublishers(cluster.getLeafProcess("p2-0"), 5000);
        fixture.scheduleUpdates(20, 5000);

        assertThat(fixture.runCompleteTraffic(5000)).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertThat(fixture.countUnavailableRows()).isZero();

        cluster.events.advanceMillis(5000);
        assertThat(listLeafIds(fixture.runCompleteTraffic(500))).contains("p2-0");
    }

    @Test
    void stalledLinksAndOwnWritesLoseNoRequest() {
        startCluster();

        for (int round = 0; round < 20; round++) {
            long[] ids = candidates.drawCandidateIds(CANDIDATES_PER_REQUEST);
            candidates.updateCandidates(ids);
            LongStream.of(ids).forEach(id -> fixture.acknowledgeWrite(cluster.roots.getFirst(), id));
            cluster.leaves.values().stream()
                    .flatMap(leaf -> leaf.process().links.stream())
                    .forEach(link -> link.stallMillis(cluster.random.nextInt(10)));
            for (int count = 0; count < 4; count++) {
                fixture.sendRequest(cluster.roots.getFirst(), fixture.requestFactory.get());
            }
            cluster.events.advanceMillis(200);
        }

        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
        assertThat(fixture.countUnavailableRows()).isZero();
        fixture.runCompleteTraffic(2000);
        assertFewBytes();
    }

    @Test
    void restartedLeavesTakeOnlyResidentFrames() {
        startCluster();
        restartPartition();

        assertThat(fixture.runCompleteTraffic(500)).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertFewBytes();
    }

    /** The index of this many rows takes several frames. */
    @Test
    void rollbacksInARowToDisjointVersionsStayResidentAfterARestart() {
        List<Feature> features = Stream.of("first", "second", "third")
                .map(name -> Feature.of(name, Scope.CANDIDATE, ValueType.INT64).withDimension(40))
                .toList();
        cluster.store.backfillGroup(cluster.registry.addGroup("vectors", features));
        startCluster();
        List<String> versions = features.stream()
                .map(feature ->
                        fixture.deployVersion("click", other -> other.name().equals(feature.name())))
                .toList();
        cluster.events.advanceMillis(3000);
        List.of("p0-0", "p0-1", "p1-0", "p1-1").forEach(candidates::restartLeaf);
        cluster.events.advanceMillis(1500);
        fixture.relayedRows.clear();
        fixture.scheduleUpdates(50, 4000);

        fixture.changeDeployment(() -> cluster.registry.rollBack("click", versions.get(1)));
        List<ScoreResult> results = new ArrayList<>(fixture.runCompleteTraffic(200));
        fixture.changeDeployment(() -> cluster.registry.rollBack("click", versions.get(0)));
        results.addAll(fixture.runCompleteTraffic(4000));

        assertThat(results).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertThat(results.getLast().results().getFirst().version()).isEqualTo(versions.get(0));
        assertThat(fixture.relayedRows.elementSet()).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void restartedRootsNameEveryRowOnceTheirIndexHasLoaded() {
        ResidentFixture large = new ResidentFixture(1, 20_000);
        large.startPublishers(
                feature -> feature.name().equals("tag_ids") || feature.name().endsWith("_count"));

        for (int index = 0; index < large.cluster.roots.size(); index++) {
            large.candidates.restartRoot(index);
            ScoringEngine engine = large.cluster.roots.get(index).engine();
            for (int millis = 0; millis < 2000 && !engine.getIndex().isLoaded(); millis++) {
                large.cluster.events.advanceMillis(1);
            }
            assertThat(engine.getIndex().getRowCount()).isEqualTo(20_000 + SimulatedStore.ENTITY_COUNT);
        }

        assertThat(large.runCompleteTraffic(500)).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertThat(large.countUnavailableRows()).isZero();
    }

    @Test
    void leafWhoseModelReadsNoCandidateFeatureWaitsForNoPublisher() {
        fixture.startPublishers(feature -> feature.scope() != Scope.CANDIDATE);
        cluster.publishers.values().forEach(publisher -> publisher.process().pauseMillis(10_000));

        restartPartition();

        fixture.runCompleteTraffic(200);
    }

    @Test
    void leafAndRootThatStartWhileThePublishersAreSilentUsePlainFrames() {
        startCluster();
        cluster.publishers.values().forEach(publisher -> publisher.process().pauseMillis(10_000));
        candidates.restartRoot(0);
        restartPartition();
        cluster.events.advanceMillis(CONNECT_TIMEOUT_MILLIS - 1000);

        assertThat(fixture.runCompleteTraffic(500)).noneMatch(ResidentFixture::isResident);

        cluster.events.advanceMillis(10_000);
        assertThat(fixture.runCompleteTraffic(500)).allMatch(ResidentScenarioTest::fetchedNoValues);
    }

    @Test
    void rowsThatNoReplicaHasAreFetchedWithoutARestart() {
        startCluster();
        makeLeavesLag("p2-0", "p2-1");

        assertThat(scoreRandomCandidates()).matches(CheckedRequest::isComplete);
        assertThat(fixture.countValueRestarts()).isZero();
    }

    @Test
    void laggingPartitionMakesRequestsFetchOnlyTheChangedRowsAndSendThemToNoOther() {
        startCluster();
        List.of("p2-0", "p2-1").forEach(id -> fixture.isolateFromPublishers(cluster.getLeafProcess(id), 60_000));
        List<Long> changedIds = candidates.candidateIds.subList(0, CANDIDATE_COUNT / 3);
        changedIds.forEach(candidates::updateCandidates);
        cluster.events.advanceMillis(1000);
        LeafBytes initialBytes = LeafBytes.of(cluster.leaves.get("p0-0"));

        assertThat(fixture.runCompleteTraffic(2000)).allSatisfy(result -> {
            FetchedRows rows = result.snapshot().candidates();
            for (int index = 0; index < rows.getCount(); index++) {
                assertThat(rows.findRowsWithoutValues().get(index))
                        .isNotEqualTo(changedIds.contains(rows.ids()[index]));
            }
        });
        assertThat(fixture.countUnavailableRows()).isZero();
        LeafBytes bytes = LeafBytes.of(cluster.leaves.get("p0-0")).subtract(initialBytes);
        assertThat(bytes.received() / bytes.required()).isLessThan(0.1);
    }

    /** Their batches arrive at regular intervals, so only a rejection shows that they lag. */
    @Test
    void leavesWithADelayedStreamRejectOnlyTheFirstFrames() {
        startCluster();
        List.of("p2-0", "p2-1").forEach(id -> cluster.getLeafProcess(id).streamDelayMillis = 700);
        cluster.events.advanceMillis(8000);
        fixture.scheduleUpdates(10, 5000);

        List<ScoreResult> results = fixture.runCompleteTraffic(5000);

        assertThat(fixture.countUnavailableRows()).isBetween(1.0, 10.0);
        assertThat(results)
                .filteredOn(result -> !ResidentFixture.isResident(result))
                .hasSizeLessThan(10);
    }

    @Test
    void failoverToALaggingLeafCompletesWithFetchedValues() {
        startCluster();
        makeLeavesLag("p2-1");
        cluster.getLeafProcess("p2-0").pauseMillis(5000);

        assertThat(fixture.runCompleteTraffic(300)).noneMatch(ResidentFixture::isResident);
    }

    /** The first request finds that the leaves lag, and the later ones expect it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsWhoseValuesCannotLoadFailOnlyThePartitionThatLacksThem(boolean hasTables) {
        startCluster();
        if (hasTables) {
            makeLeavesLag("p2-0", "p2-1");
        } else {
            restartWithoutTables("p2-0", "p2-1");
        }
        long[] cachedIds = candidates.drawCandidateIds(CANDIDATES_PER_REQUEST / 2);
        fixture.scoreRequest(new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, cachedIds, List.of(), true));
        cluster.events.advanceMillis(500);
        cluster.store.areCandidatesStalled = true;

        for (int count = 0; count < 3; count++) {
            long[] ids = candidates.drawCandidateIds(CANDIDATES_PER_REQUEST);
            System.arraycopy(cachedIds, 0, ids, 0, cachedIds.length);
            ScoreResult result = fixture.scoreRequest(fixture.createRequest(ids));

            assertThat(result.missingPartitions()).isEmpty();
            assertThat(result.results())
                    .map(partition -> partition.unscored().isEmpty())
                    .containsExactly(true, true, false);
            assertThat(result.results().getLast().unscored())
                    .allMatch(unscored -> unscored.index() >= cachedIds.length)
                    .extracting(Unscored::reason)
                    .containsOnly(UnscoredReason.FETCH_FAILED);
        }
    }

    @Test
    void leavesThatRestartInAnOutageOfTheStoreScoreEveryRow() {
        startCluster();
        cluster.store.areCandidatesStalled = true;
        restartPartition();

        assertThat(fixture.runCompleteTraffic(1000)).allMatch(ResidentScenarioTest::fetchedNoValues);
    }

    /** Only a request that selects the paused leaf fetches no values for the other one, so this takes several pauses. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failoverInAnOutageGoesToAReplicaThatLacksRows(boolean hasTables) {
        startCluster();
        for (int count = 0; count < 6; count++) {
            cluster.store.restart();
            fixture.runCompleteTraffic(2000);
            if (hasTables) {
                makeLeavesLag("p2-1");
            } else {
                restartWithoutTables("p2-1");
            }
            cluster.store.available = false;
            cluster.getLeafProcess("p2-0").pauseMillis(1000);

            for (int index = 0; index < 5; index++) {
                assertThat(scoreRandomCandidates().missingPartitions()).isEmpty();
            }
            cluster.events.advanceMillis(1000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shortPauseInAnOutageFailsNoRowThatThePausedLeafHolds(boolean hasOtherReplicaLoaded) {
        startCluster();
        for (int count = 0; count < 6; count++) {
            cluster.store.areCandidatesStalled = false;
            cluster.store.restart();
            if (hasOtherReplicaLoaded) {
                candidates.restartLeaf("p2-1");
            } else {
                restartWithoutTables("p2-1");
            }
            fixture.runCompleteTraffic(2000);
            cluster.store.areCandidatesStalled = true;
            cluster.getLeafProcess("p2-0").pauseMillis(45);

            assertThat(scoreRandomCandidates()).matches(CheckedRequest::isComplete);
        }
    }

    /** The fetch waits for the stalled shard, which would leave no time to start again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledShardFailsOnlyItsOwnCandidatesWhenLeavesLackRows(boolean hasTables) {
        startCluster();
        if (hasTables) {
            makeLeavesLag("p2-0", "p2-1");
        } else {
            restartWithoutTables("p2-0", "p2-1");
        }
        cluster.store.isOddShardStalled = true;
        cluster.forEachProcess(process -> process.sendDelayMillis = 2);
        fixture.requestFactory = () -> {
            long[] ids = candidates.drawCandidateIds(CANDIDATES_PER_REQUEST);
            // No index has this ID.
            ids[0] = 999;
            return fixture.createRequest(ids);
        };

        assertThat(fixture.runTraffic(3000)).isNotEmpty().allSatisfy(result -> {
            assertThat(result.missingPartitions()).isEmpty();
            assertThat(result.results())
                    .flatExtracting(PartitionResult::unscored)
                    .allMatch(unscored -> result.snapshot().candidates().ids()[unscored.index()] % 2 == 1);
        });
    }

    @Test
    void requestWhoseUserCannotBeFetchedLoadsNoValues() {
        startCluster();
        long[] userIds = LongStream.range(0, SimulatedStore.ENTITY_COUNT).toArray();
        cluster.roots.getFirst().engine().invalidateRows(Scope.USER, userIds);
        cluster.store.stalled = true;

        ScoreResult result = scoreRandomCandidates();

        assertThat(result.results())
                .hasSize(3)
                .flatExtracting(PartitionResult::unscored)
                .hasSize(3 * CANDIDATES_PER_REQUEST);
        assertThat(result).matches(ResidentScenarioTest::fetchedNoValues);
    }

    @ParameterizedTest
    @EnumSource
    void failureOfTheActivePublisherLosesNoResponseAndReloadsNoTable(PublisherFault fault) {
        startCluster();
        fixture.requestsPerSecond = 20;
        for (int round = 0; round < 2; round++) {
            SimulatedProcess active = fixture.listActivePublishers().getFirst();
            fixture.streamedRows.clear();
            fixture.oracle.recordFault(8000);
            switch (fault) {
                case KILL -> fixture.killPublisher(active.name, 8000);
                case PAUSE -> active.pauseMillis(8000);
                case ISOLATION -> active.isolateMillis(8000);
                case FORK -> ResidentFixture.PUBLISHERS.forEach(address -> active.isolateFromPeer(address, 8000));
                case STORE_LOSS -> {
                    active.storeReachable = false;
                    cluster.events.scheduleAfterMillis(8000, () -> active.storeReachable = true);
                }
            }
            int updateCount = 64;
            fixture.scheduleUpdates(250, 250L * updateCount);

            fixture.runCompleteTraffic(7000);
            assertThat(fixture.listActivePublishers()).anyMatch(publisher -> !publisher.equals(active));
            fixture.runCompleteTraffic(9000);

            assertThat(fixture.runCompleteTraffic(2000)).allMatch(ResidentScenarioTest::fetchedNoValues);
            assertThat(fixture.listActivePublishers()).hasSize(1);
            assertThat(fixture.streamedRows.entrySet()).allMatch(entry -> entry.getCount() <= 2 * updateCount);
        }
    }

    @Test
    void requestsOutliveAllPublishersAndBecomeResidentAgain() {
        startCluster();
        fixture.requestsPerSecond = 10;
        ResidentFixture.PUBLISHERS.forEach(address -> fixture.killPublisher(address, 60_000));
        fixture.scheduleUpdates(100, 75_000);

        assertThat(fixture.runCompleteTraffic(25_000)).allMatch(ResidentScenarioTest::fetchedNoValues);
        fixture.runCompleteTraffic(5000);
        assertThat(fixture.runCompleteTraffic(29_000)).noneMatch(ResidentFixture::isResident);
        fixture.runCompleteTraffic(10_000);
        assertThat(fixture.runCompleteTraffic(5000)).allMatch(ResidentScenarioTest::fetchedNoValues);
    }

    /** Minutes of this traffic would not pay for the tables. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeTablesLoadAgainOnlyIfAllRootsRestartWithAllPublishers(boolean restartsRoots) {
        ResidentFixture large = new ResidentFixture(1, 20_000);
        large.startPublishers(
                feature -> feature.name().equals("tag_ids") || feature.name().endsWith("_count"));
        large.requestsPerSecond = 10;
        ResidentFixture.PUBLISHERS.forEach(address -> large.killPublisher(address, 30_000));
        if (restartsRoots) {
            IntStream.range(0, large.cluster.roots.size()).forEach(large.candidates::restartRoot);
        }
        large.streamedRows.clear();
        large.runCompleteTraffic(38_000);

        assertThat(large.runCompleteTraffic(2000)).allMatch(ResidentFixture::isResident);
        assertThat(large.streamedRows.isEmpty()).isEqualTo(!restartsRoots);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backfillOfAnUnreadGroupSendsNoValuesToAnyLeaf(boolean reportsChangedGroups) {
        cluster.store.reportsChangedGroups = reportsChangedGroups;
        startCluster();
        fixture.streamedRows.clear();

        cluster.store.backfillGroup(cluster.registry.addGroup());
        fixture.runCompleteTraffic(2500);
        candidates.restartRoot(0);
        fixture.runCompleteTraffic(2500);

        assertThat(fixture.streamedRows).isEmpty();
        assertThat(cluster.leaves.keySet()).allMatch(leafId -> fixture.copiedRows.count(leafId) >= CANDIDATE_COUNT);
        assertFewBytes();
    }

    @Test
    void groupOfOneModelSendsNoValuesToTheLeavesOfAnother() {
        startCluster();
        FeatureGroup group = cluster.registry.addGroup(Feature.of("quality", Scope.CANDIDATE, ValueType.INT32));
        cluster.store.backfillGroup(group);
        fixture.deployVersion("share", _ -> true);
        fixture.runCompleteTraffic(3000);
        fixture.streamedRows.clear();

        cluster.store.backfillGroup(group);
        fixture.runCompleteTraffic(2500);

        assertThat(fixture.streamedRows.elementSet()).containsOnly("p2-0", "p2-1");
        assertThat(fixture.streamedRows.count("p2-0")).isGreaterThanOrEqualTo(CANDIDATE_COUNT);
    }

    @Test
    void hotRowDelaysNoRequestAndIsSentAFewTimesPerSecond() {
        startCluster();
        fixture.streamedRows.clear();
        fixture.scheduleRepeatedly(10, 4000, () -> candidates.updateCandidates(candidates.candidateIds.getFirst()));

        assertThat(fixture.runCompleteTraffic(4000)).allMatch(ResidentScenarioTest::fetchedNoValues);
        assertThat(fixture.streamedRows.count("p2-0")).isBetween(4, 30);
    }

    @Test
    void rowsStayResidentThroughBackfillsAndRestartsOfRoots() {
        startCluster();

        for (int round = 0; round < 10; round++) {
            cluster.store.backfillGroup(candidates.getDefaultLayout().getGroup());
            candidates.restartRoot(round % 2);
            fixture.runCompleteTraffic(1000);
        }

        LeafBytes bytes = LeafBytes.of(cluster.leaves.get("p2-0"));
        assertThat(bytes.received() / bytes.required()).isLessThan(0.7);
    }

    private void startCluster() {
        fixture.startPublishers(_ -> true);
        fixture.removeLatencyOutliers();
        fixture.requestsPerSecond = 60;
        fixture.runCompleteTraffic(1000);
        // Both roots then have every user's row.
        for (SimulatedCluster.Root root : cluster.roots) {
            for (int count = 0; count < 150; count++) {
                fixture.sendRequest(root, fixture.createRequest(candidates.drawCandidateIds(1)));
                cluster.events.advanceMillis(5);
            }
        }
        cluster.events.advanceMillis(500);
    }

    private void restartPartition() {
        candidates.restartLeaf("p2-0");
        candidates.restartLeaf("p2-1");
        cluster.events.advanceMillis(1000);
    }

    private void restartWithoutTables(String... leafIds) {
        for (String leafId : leafIds) {
            candidates.restartLeaf(leafId);
            fixture.isolateFromPublishers(cluster.getLeafProcess(leafId), 60_000);
        }
        cluster.events.advanceMillis(CONNECT_TIMEOUT_MILLIS);
    }

    /** Lets the roots name revisions of every row that the leaves have not received. */
    private void makeLeavesLag(String... leafIds) {
        for (String leafId : leafIds) {
            fixture.isolateFromPublishers(cluster.getLeafProcess(leafId), 60_000);
        }
        candidates.candidateIds.forEach(candidates::updateCandidates);
        cluster.events.advanceMillis(1000);
    }

    private ScoreResult scoreRandomCandidates() {
        return fixture.scoreRequest(fixture.requestFactory.get());
    }

    private ScoreResult scoreModel(String model) {
        ScoreQuery all = fixture.requestFactory.get().getQuery();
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

    /** Ordinals, user features and pair features are 0.07 of the required bytes. */
    private void assertFewBytes() {
        double receivedBytes = candidates.sumLeafCounters("trimfan.leaf.received.bytes");
        double requiredBytes = candidates.sumLeafCounters("trimfan.leaf.required.bytes");
        fixture.runCompleteTraffic(500);
        assertThat((candidates.sumLeafCounters("trimfan.leaf.received.bytes") - receivedBytes)
                        / (candidates.sumLeafCounters("trimfan.leaf.required.bytes") - requiredBytes))
                .isLessThan(0.1);
    }

    private static boolean isSmallerThanOrdinal(Feature feature) {
        return feature.name().equals("ctr");
    }

    private static boolean fetchedNoValues(ScoreResult result) {
        return result.snapshot().candidates().findRowsWithoutValues().cardinality()
                == result.snapshot().getCandidateCount();
    }

    private static List<String> listLeafIds(List<ScoreResult> results) {
        return results.stream()
                .flatMap(result -> result.results().stream())
                .map(PartitionResult::leafId)
                .toList();
    }
}
