package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.ColdStartRow;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreQuery;
import io.trimfan.root.scoring.ScoreResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Combines faults of the publishers, the streams, the other nodes and the store at random, with every kind of write and rollout.
 * {@code -Dsimulation.seed=N} replays one schedule.
 */
@ExtendWith(QuietLogs.class)
class ResidentScheduleTest {
    private static final int SCHEDULE_COUNT = Integer.getInteger("simulation.count", 3000) / 50;
    private static final int CANDIDATE_COUNT = 120;
    private static final int STEP_COUNT = 12;
    private static final int STEP_MILLIS = 1500;

    private static final int AMPLE_SPARE_COUNT = 4096;

    private enum FaultLevel {
        NONE,
        PUBLISHERS,
        /** The store and each partition's second replica keep answering, so every response must still be complete. */
        NODES,
        STORE
    }

    private final Map<String, Integer> scheduleCountByPath = new ConcurrentHashMap<>();

    @Test
    void promisesHoldInEverySchedule() {
        Schedules.runSchedules(
                SCHEDULE_COUNT,
                seed -> new Schedule(seed).run().forEach(path -> scheduleCountByPath.merge(path, 1, Integer::sum)));

        if (!Schedules.isReplay()) {
            assertThat(List.of(
                            "unavailable rows",
                            "value restart",
                            "hedge",
                            "copy",
                            "pause",
                            "resumption",
                            "fork",
                            "restore",
                            "publisher outage",
                            "table too large"))
                    .allSatisfy(path -> assertThat(scheduleCountByPath.getOrDefault(path, 0))
                            .as("schedules with path '%s'", path)
                            .isGreaterThanOrEqualTo(SCHEDULE_COUNT / 20));
        }
    }

    private static final class Schedule {
        private final FaultLevel level;
        private final ResidentFixture fixture;
        private final SimulatedCluster cluster;
        private final SimulatedStore store;
        private final RandomGenerator random;
        private final GroupLayout retiredLayout;
        private final Runnable restoreBackup;
        private final Set<String> paths = new HashSet<>();
        private final Set<SimulatedProcess> pausedLeaves = new HashSet<>();
        private final List<Long> changedIds = new ArrayList<>();

        Schedule(long seed) {
            level = List.of(FaultLevel.values()).get(Math.floorMod(seed, 4));
            fixture = new ResidentFixture(seed, CANDIDATE_COUNT);
            cluster = fixture.cluster;
            store = cluster.store;
            random = cluster.random;
            cluster.canaryMode = List.of(Canary.Mode.values()).get(Math.floorMod(seed, 3));
            cluster.minSpareOrdinalCount = random.nextBoolean() ? random.nextInt(1, 40) : AMPLE_SPARE_COUNT;
            store.reportsChangedGroups = random.nextBoolean();
            addColdStartGroup();
            retiredLayout = GroupLayout.of(cluster.registry.addGroup(
                    "legacy",
                    List.of(
                            Feature.of("legacy_count", Scope.CANDIDATE, ValueType.INT32),
                            Feature.of("retired_count", Scope.CANDIDATE, ValueType.INT32))));
            store.backfillGroup(retiredLayout.getGroup());
            restoreBackup = store.createBackup();
            fixture.requestsPerSecond = 12;
            fixture.requestFactory = this::createRequest;
            fixture.startPublishers(feature -> feature.name().equals("image") || random.nextBoolean());
            if (seed % 5 == 0) {
                limitTableMemory();
            }
        }

        /** Returns the rare paths that the schedule has taken. */
        Set<String> run() {
            for (int step = 0; step < STEP_COUNT; step++) {
                if (random.nextInt(3) == 0) {
                    cluster.events.scheduleAfterMillis(random.nextInt(STEP_MILLIS), this::changeDeployment);
                }
                if (level != FaultLevel.NONE) {
                    cluster.events.scheduleAfterMillis(random.nextInt(STEP_MILLIS), this::injectFault);
                }
                runTrafficWithWrites(STEP_MILLIS);
            }
            if (level != FaultLevel.NONE && random.nextInt(6) == 0) {
                paths.add("publisher outage");
                ResidentFixture.PUBLISHERS.forEach(address -> fixture.killPublisher(address, 60_000));
                runSparseTraffic(60_000);
            }
            if (level != FaultLevel.STORE) {
                ResidentFixture.assertComplete(cluster.results);
            }
            store.restart();
            cluster.events.advanceMillis(10_000);
            int firstIndex = cluster.results.size();
            checkRollback();
            checkIdlePeriodAndResumption();
            ResidentFixture.assertComplete(cluster.results.subList(firstIndex, cluster.results.size()));

            recordPath("unavailable rows", fixture.countUnavailableRows() > 0);
            recordPath("value restart", fixture.countValueRestarts() > 0);
            recordPath("hedge", cluster.sumRootCounters("trimfan.root.hedges") > 0);
            recordPath("copy", !fixture.copiedRows.isEmpty());
            return paths;
        }

        /** Adds a group that a tenth of the candidates lack. */
        private void addColdStartGroup() {
            FeatureGroup group = cluster.registry.addGroup(Feature.of("quality", Scope.CANDIDATE, ValueType.FLOAT32));
            cluster.registry.addColdStartRow(
                    new ColdStartRow(group, new RandomValues(1, 0).generateValues(group.features())));
            fixture.candidates.candidateIds.stream()
                    .filter(id -> id % 10 != 0)
                    .forEach(id -> store.writeGroup(GroupLayout.of(group), id));
        }

        /** Restarts one partition with little more memory than its present table takes. */
        private void limitTableMemory() {
            long tableBytes = cluster.tableBytes;
            cluster.tableBytes = (long) (random.nextDouble(0.5, 2.5)
                    * cluster.leaves
                            .get("p0-0")
                            .meters()
                            .get("trimfan.leaf.table.bytes")
                            .gauge()
                            .value());
            fixture.candidates.restartLeaf("p0-0");
            fixture.candidates.restartLeaf("p0-1");
            cluster.tableBytes = tableBytes;
            cluster.events.advanceMillis(3000);
        }

        private CheckedRequest createRequest() {
            int kind = random.nextInt(30);
            long[] ids = fixture.candidates.drawCandidateIds(kind == 0 ? 4 : 20);
            for (int index = 0; index < Math.min(3, changedIds.size()); index++) {
                ids[index] = changedIds.get(changedIds.size() - 1 - random.nextInt(Math.min(20, changedIds.size())));
            }
            if (kind < 4) {
                // The next new candidate, so that roots have cached its absence.
                ids[3] = fixture.candidates.candidateIds.getLast() + 1;
            }
            List<Feature> overriddenFeatures =
                    kind == 5 ? List.of(cluster.registry.getState().catalog().findFeature("like_count")) : List.of();
            return new CheckedRequest(cluster, ScoreQuery.DEFAULT_TIMEOUT, ids, overriddenFeatures, kind == 6);
        }

        private void runTrafficWithWrites(long millis) {
            fixture.scheduleRepeatedly(150, millis, this::changeRow);
            fixture.scheduleRepeatedly(250, millis, this::recordStates);
            fixture.runTraffic(millis);
        }

        private void runSparseTraffic(long millis) {
            int requestsPerSecond = fixture.requestsPerSecond;
            fixture.requestsPerSecond = 2;
            runTrafficWithWrites(millis);
            fixture.requestsPerSecond = requestsPerSecond;
        }

        private void changeRow() {
            List<Long> candidateIds = fixture.candidates.candidateIds;
            List<FeatureGroup> groups = fixture.candidates.getCandidateGroups();
            GroupLayout layout = GroupLayout.of(groups.get(random.nextInt(groups.size())));
            long id = candidateIds.get(random.nextInt(candidateIds.size()));
            switch (random.nextInt(12)) {
                case 0 -> store.deleteCandidate(id);
                case 1 -> store.writeExpiringGroup(layout, id, random.nextInt(1, 6000));
                case 2 -> store.writeGroupWithout(retiredLayout, id, "retired_count");
                case 3 -> {
                    id = candidateIds.getLast() + 1;
                    candidateIds.add(id);
                    writeEveryGroup(id);
                }
                case 4, 5, 6 -> writeEveryGroup(id);
                default -> store.writeGroup(layout, id);
            }
            changedIds.add(id);
            if (random.nextBoolean()) {
                fixture.acknowledgeWrite(cluster.roots.get(random.nextInt(cluster.roots.size())), id);
            }
        }

        private void writeEveryGroup(long id) {
            fixture.candidates.getCandidateGroups().forEach(group -> store.writeGroup(GroupLayout.of(group), id));
        }

        private void changeDeployment() {
            String model = SimulatedCluster.MODELS.get(random.nextInt(SimulatedCluster.MODELS.size()));
            if (getDeployment(model).canary() == null && random.nextInt(3) == 0) {
                deployDisjointVersion(model);
            } else {
                fixture.changeDeployment(() -> RandomScheduleTest.changeDeployment(cluster));
            }
        }

        /** Deploys a version that shares no candidate feature with the stable one. */
        private void deployDisjointVersion(String model) {
            List<Feature> stableFeatures = cluster.registry
                    .getArtifact(new ModelVersion(model, getDeployment(model).stableVersion()))
                    .getSignature()
                    .getFeatures();
            fixture.deployVersion(model, feature -> !stableFeatures.contains(feature));
        }

        private void injectFault() {
            long millis = random.nextInt(6000);
            fixture.oracle.recordFault(millis);
            String address = ResidentFixture.PUBLISHERS.get(random.nextInt(2));
            SimulatedProcess publisher = cluster.publishers.get(address).process();
            SimulatedProcess leaf = cluster.getLeafProcess("p%d-0".formatted(random.nextInt(3)));
            int rootIndex = random.nextInt(cluster.roots.size());
            int kindCount = switch (level) {
                case NONE, PUBLISHERS -> 10;
                case NODES -> 17;
                case STORE -> 20;
            };
            switch (random.nextInt(kindCount)) {
                case 0 -> fixture.killPublisher(address, millis);
                case 1 -> publisher.pauseMillis(millis);
                case 2 -> publisher.isolateMillis(millis);
                case 3 ->
                    cluster.publishers.values().forEach(other -> other.process().isolateFromPeer(address, millis));
                case 4 ->
                    cluster.forEachProcess(process -> {
                        if (random.nextBoolean()) {
                            process.isolateFromPeer(address, millis);
                        }
                    });
                case 5 -> {
                    publisher.storeReachable = false;
                    cluster.events.scheduleAfterMillis(millis, () -> publisher.storeReachable = true);
                }
                case 6 ->
                    fixture.isolateFromPublishers(cluster.roots.get(rootIndex).process(), millis);
                case 7 -> {
                    fixture.isolateFromPublishers(leaf, millis);
                    if (random.nextBoolean()) {
                        fixture.isolateFromPublishers(cluster.getLeafProcess(leaf.name.replace("-0", "-1")), millis);
                    }
                }
                case 8 -> publisher.links.forEach(link -> link.stallMillis(random.nextInt(1500)));
                case 9 -> publisher.corruptNextFrame = true;
                case 10, 11 -> fixture.candidates.restartLeaf(leaf.name);
                case 12 -> fixture.candidates.restartRoot(rootIndex);
                case 13 -> leaf.pauseMillis(millis / 3);
                case 14 -> leaf.links.forEach(link -> link.stallMillis(random.nextInt(100)));
                case 15 -> leaf.corruptNextFrame = true;
                case 16 -> {
                    paths.add("restore");
                    restoreBackup.run();
                }
                case 17, 18 -> store.available = false;
                default -> store.restart();
            }
            if (!store.available) {
                fixture.oracle.recordFault(STEP_COUNT * STEP_MILLIS + 60_000);
            }
        }

        /** Checks promise 5 for a second rollback in a row, whose target no leaf holds, and just after a restart. */
        private void checkRollback() {
            if (getDeployment("click").canary() != null) {
                fixture.changeDeployment(() -> cluster.registry.rollBack("click", null));
            }
            String target =
                    fixture.deployVersion("click", feature -> feature.name().equals("image") || random.nextBoolean());
            for (int count = 0; count < 2; count++) {
                runTrafficWithWrites(1500);
                deployDisjointVersion("click");
            }
            runTrafficWithWrites(1500);
            if (level != FaultLevel.NONE) {
                fixture.candidates.restartLeaf("p1-0");
            }
            for (int count = 0; count < 2; count++) {
                fixture.changeDeployment(() -> cluster.registry.rollBack(
                        "click", getDeployment("click").previousVersions().getFirst()));
                fixture.runTraffic(random.nextInt(1, 500));
            }
            runSparseTraffic(29_000);

            assertThat(fixture.runTraffic(300))
                    .flatExtracting(ScoreResult::results)
                    .filteredOn(result -> result.model().equals("click"))
                    .filteredOn(result -> !hasKeptEarlierVersion(result))
                    .extracting(PartitionResult::version)
                    .containsOnly(target);
        }

        /** A leaf that could hold the rows of none of the later versions has nothing to roll back. */
        private boolean hasKeptEarlierVersion(PartitionResult result) {
            return getDeployment(result.model()).previousVersions().contains(result.version())
                    && !cluster.leaves
                            .get(result.leafId())
                            .models()
                            .getState()
                            .tables()
                            .errors()
                            .isEmpty();
        }

        /** Writes without requests spend the streams' savings. Afterwards, requests must become resident again unaided. */
        private void checkIdlePeriodAndResumption() {
            fixture.candidates.candidateIds.forEach(this::writeEveryGroup);
            fixture.scheduleUpdates(20, 15_000);
            fixture.scheduleRepeatedly(250, 15_000, this::recordStates);
            cluster.events.advanceMillis(15_000);
            fixture.requestsPerSecond = 30;
            fixture.scheduleRepeatedly(250, 6000, this::recordStates);
            fixture.scheduleUpdates(250, 6000);
            fixture.runTraffic(6000);
            // Frames pay in advance for a backlog of several times the table, at first with 6% of their size.
            for (int second = 0; second < 60 && isResumptionDue(); second++) {
                fixture.runTraffic(1000);
                recordStates();
            }

            assertThat(fixture.listActivePublishers()).hasSize(1);
            assertThat(cluster.roots)
                    .allMatch(root ->
                            root.engine().getIndex().getAgeNanos(root.process().getNanoTime()) < 2e9);
            assertThat(isResumptionDue()).as("a leaf of p1 has a paused stream").isFalse();
        }

        /** With few spare ordinals, most of the changed rows are still waiting for one. */
        private boolean isResumptionDue() {
            return cluster.minSpareOrdinalCount == AMPLE_SPARE_COUNT
                    && (fixture.isStreamPaused("p1-0") || fixture.isStreamPaused("p1-1"));
        }

        private void recordStates() {
            recordPath("fork", fixture.listActivePublishers().size() > 1);
            cluster.leaves.forEach((leafId, leaf) -> {
                if (fixture.isStreamPaused(leafId)) {
                    paths.add("pause");
                    pausedLeaves.add(leaf.process());
                } else {
                    recordPath("resumption", pausedLeaves.remove(leaf.process()));
                }
                recordPath(
                        "table too large",
                        !leaf.models().getState().tables().errors().isEmpty());
            });
        }

        private void recordPath(String path, boolean isTaken) {
            if (isTaken) {
                paths.add(path);
            }
        }

        private Deployment getDeployment(String model) {
            return cluster.registry.getState().deployments().get(model);
        }
    }
}
