package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.snapshot.Unscored;
import io.trimfan.core.snapshot.UnscoredReason;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.leaf.LoadedModel;
import io.trimfan.leaf.ModelManager;
import io.trimfan.root.engine.ScoringEngine;
import io.trimfan.root.scoring.MissingPartition;
import io.trimfan.root.scoring.MissingPartition.Reason;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message.DesiredState;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** One fault at a time, with its exact expected outcome. Every response is also checked against the reference. */
@ExtendWith(QuietLogs.class)
class FaultScenarioTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

    @Test
    void lostPartitionIsListedAndReturnsWithinOneSecond() {
        cluster.getLeafProcess("p1-0").crash();
        cluster.getLeafProcess("p1-1").crash();
        assertThat(cluster.runTraffic(3000))
                .extracting(ScoreResult::missingPartitions)
                .containsOnly(List.of(new MissingPartition("p1", Reason.UNAVAILABLE)));

        cluster.startLeaf("p1-1");
        cluster.events.advanceMillis(1000);
        assertThat(cluster.runTraffic(200)).allMatch(CheckedRequest::isComplete);
    }

    @Test
    void connectionAttemptsDoNotGrowWithTheNumberOfLostReplicas() {
        assertThat(countAttemptsDuringOutage(20)).isLessThan(countAttemptsDuringOutage(3) * 5 / 4);
    }

    private static int countAttemptsDuringOutage(int replicaCount) {
        try (SimulatedCluster outage = new SimulatedCluster(1, replicaCount)) {
            outage.leaves.values().forEach(leaf -> leaf.process().crash());
            outage.events.advanceMillis(10_000);
            int initialCount = outage.refusedConnectionCount;
            outage.events.advanceMillis(30_000);
            int attemptCount = outage.refusedConnectionCount - initialCount;

            List.of("p0-2", "p1-2", "p2-2").forEach(outage::startLeaf);
            outage.events.advanceMillis(4000);
            assertThat(outage.runTraffic(200)).isNotEmpty().allMatch(CheckedRequest::isComplete);
            return attemptCount;
        }
    }

    @Test
    void pausedPartitionsAreListedAndNotMistakenForOverload() {
        cluster.leaves.values().forEach(leaf -> leaf.process().pauseMillis(8000));
        assertThat(cluster.runTraffic(7000))
                .flatExtracting(ScoreResult::missingPartitions)
                .extracting(MissingPartition::reason)
                .containsOnly(Reason.DEADLINE_EXCEEDED);
    }

    @Test
    void slowReplicaIsEjectedAndReturns() {
        cluster.enableResidentRows();
        cluster.getLeafProcess("p2-0").sendDelayMillis = 150;
        List<ScoreResult> duringFault = cluster.runTraffic(5000);
        assertThat(duringFault).allMatch(CheckedRequest::isComplete);
        assertThat(countByLeaf(duringFault)).doesNotContainKey("p2-0");
        assertThat(cluster.sumRootCounters("trimfan.root.hedges", "model", "share"))
                .isBetween(1.0, 10.0);

        cluster.getLeafProcess("p2-0").sendDelayMillis = 0;
        assertThat(countByLeaf(cluster.runTraffic(1000))).containsKey("p2-0");
    }

    @Test
    void staleSignatureIsRejectedAndResent() {
        cluster.getLeafProcess("p2-1").crash();
        String stableVersion =
                cluster.registry.getState().deployments().get("share").stableVersion();
        cluster.startCanary("share", 100, true);
        cluster.runTraffic(1000);

        cluster.getLeafProcess("p2-0").isolateMillis(2000);
        cluster.registry.rollBack("share", null);
        cluster.sendRequest(cluster.roots.getFirst(), Duration.ofSeconds(5));
        cluster.events.advanceMillis(5000);

        assertThat(cluster.sumRootCounters("trimfan.root.rejections", "reason", "SIGNATURE_MISMATCH"))
                .isOne();
        assertThat(cluster.sumRootCounters("trimfan.root.resends")).isOne();
        assertThat(cluster.results.getLast()).matches(CheckedRequest::isComplete);
        assertThat(cluster.results.getLast().results().getLast().version()).isEqualTo(stableVersion);
    }

    @Test
    void clockStepDoesNotExpireLaterRequests() {
        cluster.runTraffic(500);
        cluster.leaves.values().forEach(leaf -> leaf.process().advanceClockMillis(1000));
        cluster.runTraffic(1000);
        assertThat(cluster.runTraffic(1000)).allMatch(CheckedRequest::isComplete);
    }

    @Test
    void reassignedPartitionDoesNotAnswerForItsPreviousModel() {
        cluster.getLeafProcess("p1-0").isolateMillis(2000);
        cluster.getLeafProcess("p1-1").isolateMillis(2000);
        CompletableFuture<ScoreResult> result = scoreModel("click", Duration.ofSeconds(8));
        cluster.registry.assignModel("share", List.of("p1"));
        cluster.events.advanceMillis(8000);

        assertThat(result.join().results()).extracting(PartitionResult::model).containsExactly("click");
        assertThat(result.join().missingPartitions()).containsExactly(new MissingPartition("p1", Reason.UNAVAILABLE));
    }

    @Test
    void partitionIsListedWhenItsNewGroupCannotBeFetchedInTime() {
        cluster.getLeafProcess("p1-0").isolateMillis(6500);
        cluster.getLeafProcess("p1-1").isolateMillis(6500);
        CompletableFuture<ScoreResult> result = scoreModel("click", Duration.ofSeconds(8));
        cluster.events.advanceMillis(100);
        cluster.startCanary("click", 100, true);
        cluster.events.advanceMillis(8000);

        assertThat(result.resultNow().missingPartitions())
                .containsExactly(new MissingPartition("p1", Reason.DEADLINE_EXCEEDED));
    }

    @Test
    void neitherSilentLeafNorIdleWorkerRetainsAnsweredRequest() {
        cluster.getLeafProcess("p1-0").pauseMillis(8000);
        cluster.getLeafProcess("p1-1").pauseMillis(8000);
        CompletableFuture<WeakReference<FeatureSnapshot>> snapshot = scoreModel("click", ScoreQuery.DEFAULT_TIMEOUT)
                .thenApply(result -> new WeakReference<>(result.snapshot()));
        cluster.events.advanceMillis(1000);

        await().until(() -> {
            System.gc();
            return snapshot.resultNow().refersTo(null);
        });
    }

    private CompletableFuture<ScoreResult> scoreModel(String model, Duration timeout) {
        ScoringEngine engine = cluster.roots.getFirst().engine();
        return engine.score(
                new ScoreQuery(1, new long[] {1}, InlineFeatures.NONE, timeout, List.of(), List.of(model)),
                engine.tryAdmit());
    }

    @Test
    void artifactRequestedInEarlierEpochTakesNoTraffic() {
        List<CompletableFuture<LoadedModel>> loads = new ArrayList<>();
        ModelManager models = new ModelManager(
                new LeafIdentity(SimulatedRegistry.CLUSTER_ID, "p2", "p2-9"), cluster.getLeafProcess("p2-0"), _ -> {
                    loads.add(new CompletableFuture<>());
                    return loads.getLast();
                });
        ClusterState state = cluster.registry.getState();
        Deployment deployment = state.deployments().get("share");
        models.updateDesiredState(new DesiredState(state.topology(), deployment));
        models.updateDesiredState(new DesiredState(state.topology(), deployment.withEpoch(2)));
        cluster.events.advanceMillis(1);

        ModelVersion name = new ModelVersion("share", deployment.stableVersion());
        loads.getFirst().complete(new LoadedModel(name, cluster.registry.getArtifact(name)));
        cluster.events.advanceMillis(1);
        assertThat(models.getState().activeModel()).isNull();

        loads.getLast().complete(new LoadedModel(name, cluster.registry.getArtifact(name)));
        cluster.events.advanceMillis(1);
        assertThat(models.getState().activeModel()).isSameAs(loads.getLast().join());
    }

    @Test
    void leafWithoutRegistryRollsBackInNewEpoch() {
        String previousVersion =
                cluster.registry.getState().deployments().get("share").stableVersion();
        promoteVersionAndDisconnectLeaves();
        cluster.registry.startEpoch("share");
        assertThat(cluster.runTraffic(1000)).allMatch(CheckedRequest::isComplete);

        cluster.registry.rollBack("share", previousVersion);
        cluster.events.advanceMillis(1000);

        assertShareVersion(previousVersion);
    }

    @Test
    void leafWithoutRegistryStopsScoringUnderReusedName() {
        String previousVersion =
                cluster.registry.getState().deployments().get("share").stableVersion();
        String version = promoteVersionAndDisconnectLeaves();
        cluster.registry.reuseName(new ModelVersion("share", version));
        cluster.registry.startEpoch("share");
        cluster.events.advanceMillis(1000);
        assertShareVersion(previousVersion);

        cluster.leaves.values().forEach(leaf -> leaf.process().registryReachable = true);
        cluster.events.advanceMillis(9000);
        assertShareVersion(version);
    }

    @Test
    void restartedRootPassesOnTheDigestsOfItsLeaves() {
        String version = promoteVersionAndDisconnectLeaves();
        ModelVersion name = new ModelVersion("share", version);
        String lostDigest = cluster.registry.getDigest(name);
        cluster.registry.reuseName(name);
        List<DesiredState> leafStates = new ArrayList<>();

        cluster.restartRoot(0);
        cluster.roots.getFirst().engine().setLeafStateListener(leafStates::add);
        cluster.events.advanceMillis(1000);

        assertThat(leafStates)
                .anyMatch(state -> lostDigest.equals(state.digests().get(version)));
    }

    /** Makes a new version of "share" stable, cuts every leaf off from the registry, and returns the version. */
    private String promoteVersionAndDisconnectLeaves() {
        String version = cluster.startCanary("share", 100, false);
        cluster.registry.promoteCanary("share");
        cluster.events.advanceMillis(2000);
        cluster.leaves.values().forEach(leaf -> leaf.process().registryReachable = false);
        return version;
    }

    private void assertShareVersion(String expectedVersion) {
        assertThat(cluster.runTraffic(500))
                .allMatch(CheckedRequest::isComplete)
                .flatExtracting(ScoreResult::results)
                .filteredOn(result -> result.model().equals("share"))
                .extracting(PartitionResult::version)
                .containsOnly(expectedVersion);
    }

    @Test
    void rootWithoutRegistryServesCanaryOnNewFeatures() {
        cluster.runTraffic(500);
        cluster.roots.forEach(root -> root.process().registryReachable = false);
        String version = cluster.startCanary("click", 100, true);

        List<ScoreResult> results = cluster.runTraffic(1000);
        assertThat(results).allMatch(CheckedRequest::isComplete);
        assertThat(results.getLast().results().getFirst().version()).isEqualTo(version);
    }

    @Test
    void rootWithoutRegistryListsNewPartition() {
        cluster.roots.forEach(root -> root.process().registryReachable = false);
        cluster.registry.deployModel("follow", List.of("p3"));
        cluster.events.advanceMillis(500);
        assertThat(cluster.runTraffic(100))
                .extracting(ScoreResult::missingPartitions)
                .containsOnly(List.of(new MissingPartition("p3", Reason.UNAVAILABLE)));
    }

    @Test
    void corruptArtifactTakesNoTrafficUntilItLoads() {
        String version = cluster.startCanary("share", 100, false);
        cluster.registry.corruptArtifacts.add(new ModelVersion("share", version));
        cluster.getLeafProcess("p2-0").crash();
        cluster.startLeaf("p2-0");

        List<ScoreResult> results = cluster.runTraffic(2000);
        assertThat(results)
                .allMatch(CheckedRequest::isComplete)
                .flatExtracting(ScoreResult::results)
                .noneMatch(result -> result.version().equals(version));
        assertThat(countByLeaf(results)).containsKey("p2-0");
        assertThat(cluster.leaves.get("p2-1").models().getState().error()).contains(version, "the artifact is corrupt");

        cluster.registry.corruptArtifacts.clear();
        cluster.events.advanceMillis(9000);
        assertThat(cluster.runTraffic(100).getLast().results().getLast().version())
                .isEqualTo(version);
        assertThat(cluster.leaves.get("p2-1").models().getState().error()).isNull();
    }

    @Test
    void restartedCanaryLeafRollsBackWithoutRegistry() {
        String canaryVersion = cluster.startCanary("share", 100, false);
        cluster.getLeafProcess("p2-0").crash();
        cluster.getLeafProcess("p2-1").crash();
        cluster.startLeaf("p2-0");
        while (cluster.leaves.get("p2-0").models().getState().activeModel() == null) {
            cluster.events.advanceMillis(1);
        }
        cluster.getLeafProcess("p2-0").registryReachable = false;
        cluster.registry.rollBack("share", null);
        cluster.events.advanceMillis(1000);

        assertThat(cluster.runTraffic(100))
                .allMatch(CheckedRequest::isComplete)
                .flatExtracting(ScoreResult::results)
                .noneMatch(result -> result.version().equals(canaryVersion));
    }

    @Test
    void reusedAddressDoesNotAnswerForAnotherPartition() {
        cluster.getLeafProcess("p0-0").crash();
        cluster.getLeafProcess("p0-1").crash();
        cluster.startLeaf("p1-2", "p0-0");
        assertThat(cluster.runTraffic(2000))
                .extracting(ScoreResult::missingPartitions)
                .containsOnly(List.of(new MissingPartition("p0", Reason.UNAVAILABLE)));
    }

    @Test
    void storeOutageScoresCachedRowsUntilTheyExpire() {
        cluster.runTraffic(10_000);
        cluster.store.available = false;
        assertThat(cluster.runTraffic(1000)).allMatch(CheckedRequest::isComplete);

        cluster.events.advanceMillis(30_000);
        assertThat(cluster.runTraffic(200))
                .flatExtracting(ScoreResult::results)
                .isNotEmpty()
                .allSatisfy(result -> assertThat(result.unscored())
                        .hasSize(result.scores().length)
                        .extracting(Unscored::reason)
                        .containsOnly(UnscoredReason.FETCH_FAILED));
    }

    @Test
    void largeRequestWithoutItsUserListsPartitionsInsteadOfCandidates() {
        cluster.store.available = false;
        cluster.requestFactory = timeout -> new CheckedRequest(cluster, timeout, 3_000);

        assertThat(cluster.runTraffic(100)).isNotEmpty().allSatisfy(result -> {
            assertThat(result.results()).isEmpty();
            assertThat(result.missingPartitions())
                    .extracting(MissingPartition::reason)
                    .containsOnly(Reason.FETCH_FAILED);
        });
    }

    @Test
    void hotRowsAreRefreshedBeforeTheyAreStale() {
        cluster.runTraffic(2000);
        cluster.store.backfillGroup(
                cluster.registry.getState().catalog().getGroups(Scope.CANDIDATE).getFirst());
        assertThat(cluster.runTraffic(35_000)).allMatch(CheckedRequest::isComplete);
    }

    @Test
    void untrimmedPayloadsGiveReferenceScores() {
        cluster.trimming = false;
        cluster.restartRoot(0);
        cluster.restartRoot(1);
        cluster.startCanary("click", 50, true);
        assertThat(cluster.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);
    }

    @Test
    void everyLeafStaysWithinItsByteBoundDespiteStragglers() {
        cluster.runTraffic(60_000);
        assertThat(cluster.sumRootCounters("trimfan.root.hedges")).isPositive();
        assertThat(cluster.leaves.values())
                .extracting(SimulatedCluster.Leaf::meters)
                .allSatisfy(meters -> assertThat(computeByteRatio(meters)).isLessThanOrEqualTo(1.1));
    }

    @Test
    void savingsOfBusyPeriodPayForNoHedgesToNearlyIdleLeaves() {
        cluster.runTraffic(60_000);
        Runnable sendDelayedRequest = () -> {
            cluster.getLeafProcess("p0-0").pauseMillis(12);
            cluster.sendRequest(cluster.roots.getFirst(), ScoreQuery.DEFAULT_TIMEOUT);
        };
        cluster.requestFactory = timeout -> new CheckedRequest(cluster, timeout, 31);
        repeatFor30Seconds(() -> cluster.sendRequest(cluster.roots.getFirst(), ScoreQuery.DEFAULT_TIMEOUT));
        LeafBytes initialBytes = LeafBytes.of(cluster.leaves.get("p0-1"));

        repeatFor30Seconds(sendDelayedRequest);
        LeafBytes bytes = LeafBytes.of(cluster.leaves.get("p0-1")).subtract(initialBytes);
        assertThat(bytes.received() / bytes.required()).isLessThanOrEqualTo(1.1);
        assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
    }

    private void repeatFor30Seconds(Runnable action) {
        for (int second = 0; second < 30; second++) {
            action.run();
            cluster.events.advanceMillis(1000);
        }
    }

    private static double computeByteRatio(MeterRegistry meters) {
        return meters.counter("trimfan.leaf.received.bytes").count()
                / meters.counter("trimfan.leaf.required.bytes").count();
    }

    @Test
    void subsetExtendsWhenItsReplicasFail() {
        SimulatedCluster largeCluster = new SimulatedCluster(1, 12);
        IntStream.range(0, 11)
                .forEach(index ->
                        largeCluster.getLeafProcess("p0-" + (index + 10) % 12).crash());
        largeCluster.events.advanceMillis(1000);
        assertThat(largeCluster.runTraffic(200)).allMatch(CheckedRequest::isComplete);
        // Each of the two roots uses half of an intact partition, with both of its workers.
        assertThat(IntStream.range(0, 12).mapToObj(index -> largeCluster.getLeafProcess("p1-" + index).links))
                .allMatch(links -> links.size() == 2);
    }

    private static Map<String, Long> countByLeaf(List<ScoreResult> results) {
        return results.stream()
                .flatMap(result -> result.results().stream())
                .collect(Collectors.groupingBy(PartitionResult::leafId, Collectors.counting()));
    }

    @Test
    void untrimmedPayloadIsScoredByUserVersion() {
        cluster.trimming = false;
        cluster.restartRoot(0);
        cluster.canaryMode = Canary.Mode.USERS;
        String version = cluster.startCanary("share", 100, true);
        cluster.events.advanceMillis(1000);

        assertThat(cluster.runTraffic(1000))
                .isNotEmpty()
                .allMatch(CheckedRequest::isComplete)
                .allMatch(result -> result.results().getLast().version().equals(version));
    }

    @Test
    void userGetsStableVersionWhileNoLeafCanLoadCanary() {
        String stableVersion =
                cluster.registry.getState().deployments().get("share").stableVersion();
        cluster.canaryMode = Canary.Mode.USERS;
        cluster.registry.corruptArtifacts.add(new ModelVersion("share", cluster.startCanary("share", 100, false)));

        assertThat(cluster.runTraffic(2000))
                .isNotEmpty()
                .allMatch(CheckedRequest::isComplete)
                .allMatch(result -> result.results().getLast().version().equals(stableVersion));
    }

    @Test
    void promotionNeverReturnsSelectedUserToOldVersion() {
        cluster.canaryMode = Canary.Mode.USERS;
        for (int round = 0; round < 10; round++) {
            String version = cluster.startCanary("share", 100, false);
            cluster.events.advanceMillis(2000);
            cluster.results.clear();
            cluster.registry.promoteCanary("share");
            for (int millis = 0; millis < SimulatedRegistry.MAX_WATCH_DELAY_MILLIS; millis++) {
                cluster.roots.forEach(root -> cluster.sendRequest(root, ScoreQuery.DEFAULT_TIMEOUT));
                cluster.events.advanceMillis(1);
            }
            cluster.events.advanceMillis(200);

            assertThat(cluster.results)
                    .extracting(result -> result.results().getLast().version())
                    .containsOnly(version);
        }
    }

    @Test
    void untrimmedResultListsTheCandidatesThatItsOwnVersionCannotScore() {
        cluster.trimming = false;
        cluster.restartRoot(0);
        FeatureGroup group = cluster.registry.addGroup(Feature.of("quality", Scope.CANDIDATE, ValueType.INT32));
        LongStream.range(0, SimulatedStore.ENTITY_COUNT / 2)
                .forEach(id -> cluster.store.writeGroup(GroupLayout.of(group), id));
        for (int rollout = 0; rollout < 10; rollout++) {
            cluster.registry.startCanary("share", cluster.registry.publishVersion("share", group.features()), 100);
            cluster.events.advanceMillis(1000);
            cluster.registry.rollBack(
                    "share",
                    cluster.registry.getState().deployments().get("share").stableVersion());
            for (int millis = 0; millis < 300; millis += 2) {
                cluster.events.scheduleAfterMillis(
                        millis, () -> cluster.sendRequest(cluster.roots.getFirst(), ScoreQuery.DEFAULT_TIMEOUT));
            }
            cluster.events.advanceMillis(1000);
        }

        assertThat(cluster.results)
                .hasSize(1500)
                .allMatch(result -> result.missingPartitions().isEmpty());
    }

    @Test
    void rootWithoutRegistryGetsTheCatalogFromAnyLeafThatHasIt() {
        cluster.forEachProcess(process -> process.registryReachable = process.name.equals("p2-1"));
        Feature feature = Feature.of("quality", Scope.CANDIDATE, ValueType.INT32);
        FeatureGroup group = cluster.registry.addGroup(feature);
        cluster.registry.addColdStartRow(new ColdStartRow(group, Map.of("quality", FeatureValue.ofLongs(feature, 7))));
        cluster.registry.startCanary("share", cluster.registry.publishVersion("share", group.features()), 100);
        cluster.getLeafProcess("p2-0").crash();
        cluster.events.advanceMillis(15_000);

        ScoringEngine engine = cluster.roots.getFirst().engine();
        assertThat(engine.getCatalog().getColdStartRows())
                .extracting(ColdStartRow::group)
                .containsExactly(group);
        assertThat(engine.isCatalogRecent()).isTrue();
        assertThat(cluster.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);

        cluster.getLeafProcess("p2-1").registryReachable = false;
        cluster.events.advanceMillis(8_000);
        assertThat(engine.isCatalogRecent()).isTrue();
        cluster.events.advanceMillis(3_000);
        assertThat(engine.isCatalogRecent()).isFalse();
        assertThat(engine.findFeature("quality")).isNotNull();
    }

    @Test
    void replicaThatFollowedARollbackAnswersInsteadOfOneThatCannot() {
        var _ = rollBackWithoutLeaves(cluster, List.of("p1-1"));

        assertCompleteWithStableVersion(cluster);
    }

    @Test
    void reassignedPartitionDoesNotAnswerWithAVersionThatWasRolledBack() {
        String firstVersion = promoteNewVersion(cluster, "click");
        cluster.getLeafProcess("p1-0").registryReachable = false;
        cluster.getLeafProcess("p1-1").registryReachable = false;
        cluster.registry.assignModel("share", List.of("p1"));
        cluster.events.advanceMillis(2000);
        cluster.registry.rollBack("click", firstVersion);
        cluster.events.advanceMillis(8000);

        assertThat(cluster.runTraffic(1000))
                .extracting(ScoreResult::missingPartitions)
                .containsOnly(List.of(new MissingPartition("p1", Reason.UNAVAILABLE)));
    }

    @Test
    void shadowOfARolledBackVersionDoesNotPutAStaleLeafBackInUse() {
        String staleVersion = rollBackWithoutLeaves(cluster, List.of("p1-1"));
        cluster.registry.startUserCanary("click", Canary.selectUsers(staleVersion, 1, Canary.Mode.SHADOW));
        cluster.events.advanceMillis(8000);

        assertCompleteWithStableVersion(cluster);
    }

    @Test
    void callFailsOverToAStaleLeafIfTheCurrentOnesArePaused() {
        try (SimulatedCluster large = new SimulatedCluster(1, 3)) {
            var _ = rollBackWithoutLeaves(large, List.of("p1-2"));
            large.getLeafProcess("p1-0").pauseMillis(8000);
            large.getLeafProcess("p1-1").pauseMillis(8000);
            large.runTraffic(1000);

            assertThat(large.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);
        }
    }

    @Test
    void shortPauseOfTheCurrentLeafDoesNotFailOverToAStaleOne() {
        String staleVersion = rollBackWithoutLeaves(cluster, List.of("p1-1"));
        cluster.events.advanceMillis(21_000);
        cluster.runTraffic(1000);
        cluster.getLeafProcess("p1-0").pauseMillis(300);

        CompletableFuture<ScoreResult> result = scoreModel("click", Duration.ofSeconds(1));
        cluster.events.advanceMillis(1000);

        assertThat(result.resultNow().results())
                .extracting(PartitionResult::version)
                .hasSize(2)
                .doesNotContain(staleVersion);
    }

    @Test
    void partitionOfStaleLeavesAnswersAtFirstAndIsMissingThirtySecondsAfterTheRollback() {
        var _ = rollBackWithoutLeaves(cluster, List.of("p1-0", "p1-1"));
        cluster.events.advanceMillis(12_000);
        assertThat(cluster.runTraffic(1000)).isNotEmpty().allMatch(CheckedRequest::isComplete);

        cluster.events.advanceMillis(9000);
        assertOnlyP1IsMissing();

        cluster.getLeafProcess("p1-0").registryReachable = true;
        cluster.events.advanceMillis(35_000);
        assertCompleteWithStableVersion(cluster);
    }

    @Test
    void rootThatHearsLateOfARollbackGrantsNoFurtherTime() {
        String firstVersion = promoteNewVersion(cluster, "click");
        cluster.getLeafProcess("p1-0").registryReachable = false;
        cluster.getLeafProcess("p1-1").registryReachable = false;
        cluster.registry.startUserCanary(
                "click", Canary.selectUsers(cluster.registry.publishVersion("click", _ -> true), 5, Canary.Mode.USERS));
        cluster.events.advanceMillis(2000);
        cluster.forEachProcess(process -> process.registryReachable = false);
        cluster.registry.rollBack("click", firstVersion);
        cluster.events.advanceMillis(20_000);

        cluster.forEachProcess(process -> process.registryReachable = !process.name.startsWith("p1-"));
        cluster.registry.notifyWatchers();
        cluster.events.advanceMillis(10_000);

        assertOnlyP1IsMissing();
    }

    @Test
    void restartedRootRefusesTheWithdrawnVersionOfAnUndeployedModel() {
        var _ = rollBackWithoutLeaves(cluster, List.of("p1-0", "p1-1"));
        cluster.registry.assignModel("share", List.of("p0", "p1"));
        cluster.events.advanceMillis(20_000);
        IntStream.range(0, cluster.roots.size()).forEach(cluster::restartRoot);
        cluster.events.advanceMillis(2000);

        assertOnlyP1IsMissing();
    }

    @Test
    void undeployedModelAnswersOnlyDuringTheGracePeriod() {
        cluster.getLeafProcess("p1-0").registryReachable = false;
        cluster.getLeafProcess("p1-1").registryReachable = false;
        cluster.registry.assignModel("share", List.of("p0", "p1"));
        cluster.events.advanceMillis(20_000);
        ScoringEngine engine = cluster.roots.getFirst().engine();
        CompletableFuture<ScoreResult> result = engine.score(
                new ScoreQuery(1, new long[] {1}, InlineFeatures.NONE, Duration.ofSeconds(1), List.of("p1"), List.of()),
                engine.tryAdmit());
        cluster.events.advanceMillis(10_000);

        assertThat(result.resultNow().results())
                .extracting(PartitionResult::model)
                .containsExactly("click");
        assertOnlyP1IsMissing();
    }

    @Test
    void lateReplyOfAWithdrawnVersionIsDiscarded() {
        String firstVersion = promoteNewVersion(cluster, "click");
        String staleVersion =
                cluster.registry.getState().deployments().get("click").stableVersion();
        cluster.roots.forEach(root -> root.process().registryReachable = false);
        cluster.events.advanceMillis(30_000);
        cluster.getLeafProcess("p1-0").sendDelayMillis = 2000;
        cluster.getLeafProcess("p1-1").sendDelayMillis = 2000;
        CompletableFuture<ScoreResult> result = scoreModel("click", Duration.ofSeconds(4));
        cluster.events.advanceMillis(100);

        // The roots cannot tell when this was saved.
        cluster.registry.rollBack("click", firstVersion);
        cluster.events.advanceMillis(4000);

        assertThat(result.resultNow().results())
                .noneMatch(answer ->
                        answer.partition().equals("p1") && answer.version().equals(staleVersion));
    }

    private void assertOnlyP1IsMissing() {
        assertThat(cluster.runTraffic(1000))
                .extracting(ScoreResult::missingPartitions)
                .containsOnly(List.of(new MissingPartition("p1", Reason.UNAVAILABLE)));
    }

    @Test
    void rootLeavesASubsetOfStaleLeaves() {
        try (SimulatedCluster large = new SimulatedCluster(1, 12)) {
            var _ = rollBackWithoutLeaves(
                    large,
                    IntStream.range(0, 11).mapToObj(index -> "p1-" + index).toList());

            assertCompleteWithStableVersion(large);
        }
    }

    @Test
    void rootLeavesASubsetWithThePreviousModel() {
        try (SimulatedCluster large = new SimulatedCluster(1, 12)) {
            IntStream.range(0, 11).forEach(index -> large.getLeafProcess("p1-" + index).registryReachable = false);
            large.registry.assignModel("share", List.of("p1"));
            large.events.advanceMillis(8000);

            assertThat(large.runTraffic(1000))
                    .isNotEmpty()
                    .allMatch(CheckedRequest::isComplete)
                    .flatExtracting(ScoreResult::results)
                    .filteredOn(result -> result.partition().equals("p1"))
                    .extracting(PartitionResult::model)
                    .containsOnly("share");
        }
    }

    @Test
    void failoverFromPausedCanaryLeavesPrefersTheStableVersionToAStaleOne() {
        try (SimulatedCluster large = new SimulatedCluster(1, 4)) {
            String staleVersion = rollBackWithoutLeaves(large, List.of("p1-3"));
            large.getLeafProcess("p1-2").registryReachable = false;
            large.registry.startUserCanary(
                    "click",
                    Canary.selectUsers(large.registry.publishVersion("click", _ -> true), 99, Canary.Mode.USERS));
            large.events.advanceMillis(2000);
            large.getLeafProcess("p1-0").pauseMillis(8000);
            large.getLeafProcess("p1-1").pauseMillis(8000);
            large.runTraffic(1000);

            assertThat(large.runTraffic(1000))
                    .isNotEmpty()
                    .allMatch(CheckedRequest::isComplete)
                    .flatExtracting(ScoreResult::results)
                    .noneMatch(result ->
                            result.model().equals("click") && result.version().equals(staleVersion));
        }
    }

    private static void assertCompleteWithStableVersion(SimulatedCluster cluster) {
        assertThat(cluster.runTraffic(1000))
                .isNotEmpty()
                .allMatch(CheckedRequest::isComplete)
                .flatExtracting(ScoreResult::results)
                .filteredOn(result -> result.model().equals("click"))
                .extracting(PartitionResult::version)
                .containsOnly(
                        cluster.registry.getState().deployments().get("click").stableVersion());
    }

    /** Returns the version of "click" that {@code leafIds} keep, because a canary has displaced their rollback target. */
    private static String rollBackWithoutLeaves(SimulatedCluster cluster, List<String> leafIds) {
        String firstVersion = promoteNewVersion(cluster, "click");
        String staleVersion =
                cluster.registry.getState().deployments().get("click").stableVersion();
        leafIds.forEach(leafId -> cluster.getLeafProcess(leafId).registryReachable = false);
        cluster.registry.startUserCanary(
                "click", Canary.selectUsers(cluster.registry.publishVersion("click", _ -> true), 5, Canary.Mode.USERS));
        cluster.events.advanceMillis(2000);
        cluster.registry.rollBack("click", firstVersion);
        cluster.events.advanceMillis(8000);
        return staleVersion;
    }

    /** Returns the previous stable version. */
    private static String promoteNewVersion(SimulatedCluster cluster, String model) {
        String previousVersion =
                cluster.registry.getState().deployments().get(model).stableVersion();
        cluster.registry.startCanary(model, cluster.registry.publishVersion(model, _ -> true), 100);
        cluster.registry.promoteCanary(model);
        cluster.events.advanceMillis(8000);
        return previousVersion;
    }

    @Test
    void replicaWithTheAssignedModelAnswersInsteadOfOneThatCannotLoadIt() {
        cluster.getLeafProcess("p1-1").registryReachable = false;
        cluster.registry.assignModel("share", List.of("p1"));
        cluster.events.advanceMillis(8000);

        assertThat(cluster.runTraffic(1000))
                .isNotEmpty()
                .flatExtracting(ScoreResult::results)
                .filteredOn(result -> result.partition().equals("p1"))
                .extracting(PartitionResult::model)
                .containsOnly("share");
    }
}
