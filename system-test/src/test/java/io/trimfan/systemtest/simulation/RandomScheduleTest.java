package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.transport.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks the five promises over thousands of random schedules of rollouts and faults. A failure names its seed, and
 * {@code -Dsimulation.seed=N} replays exactly that schedule.
 */
@ExtendWith(QuietLogs.class)
class RandomScheduleTest {
    private static final int SCHEDULE_COUNT = Integer.getInteger("simulation.count", 3000);
    private static final int STEP_COUNT = 5;
    /** Shares no factor with the intervals of the fault levels and replica counts, so it samples all of them. */
    private static final int STEADY_STATE_SEED_INTERVAL = 43;

    private enum FaultLevel {
        NONE,
        /** Only each partition's first replica fails, so every response must still be complete. */
        ONE_REPLICA,
        ANY_NODE
    }

    @Test
    void promisesHoldInEverySchedule() {
        Schedules.runSchedules(SCHEDULE_COUNT, RandomScheduleTest::runSchedule);
    }

    @ParameterizedTest
    @EnumSource(names = {"USERS", "SHADOW"})
    void promisesHoldWithCanariesByUser(Canary.Mode mode) {
        Schedules.runSchedules(SCHEDULE_COUNT / 3, seed -> runSchedule(seed, mode));
    }

    @Test
    void seedDeterminesSchedule() {
        for (long seed = 0; seed < 9; seed++) {
            assertThat(describeResults(runSchedule(seed))).isNotEmpty().isEqualTo(describeResults(runSchedule(seed)));
        }
    }

    @CanIgnoreReturnValue
    private static List<ScoreResult> runSchedule(long seed) {
        return runSchedule(seed, Canary.Mode.LEAVES);
    }

    @CanIgnoreReturnValue
    private static List<ScoreResult> runSchedule(long seed, Canary.Mode mode) {
        FaultLevel level = FaultLevel.values()[Math.floorMod(seed, 3)];
        try (SimulatedCluster cluster = new SimulatedCluster(seed, seed % 10 == 0 ? 5 : 2)) {
            cluster.canaryMode = mode;
            runFaults(cluster, level);
            repairFaults(cluster);
            if (mode != Canary.Mode.LEAVES) {
                checkUserVersions(cluster, seed % STEADY_STATE_SEED_INTERVAL == 0);
            }
            checkRollback(cluster);
            if (seed % STEADY_STATE_SEED_INTERVAL == 0) {
                checkSteadyState(cluster);
            }
            return cluster.results;
        }
    }

    private static void runFaults(SimulatedCluster cluster, FaultLevel level) {
        for (int step = 0; step < STEP_COUNT; step++) {
            cluster.events.scheduleAfterMillis(cluster.random.nextInt(200), () -> changeDeployment(cluster));
            FeatureGroup group =
                    cluster.registry.getState().catalog().findGroup(Scope.CANDIDATE, Feature.DEFAULT_GROUP);
            cluster.store.writeGroup(GroupLayout.of(group), cluster.random.nextInt(SimulatedStore.ENTITY_COUNT));
            if (level != FaultLevel.NONE) {
                cluster.events.scheduleAfterMillis(
                        cluster.random.nextInt(200),
                        () -> injectLeafFault(
                                cluster, level == FaultLevel.ONE_REPLICA ? 0 : cluster.random.nextInt(2)));
            }
            if (level == FaultLevel.ANY_NODE) {
                cluster.events.scheduleAfterMillis(cluster.random.nextInt(200), () -> injectOtherFault(cluster));
                cluster.sendRequest(cluster.roots.getFirst(), Duration.ofSeconds(4));
            }
            cluster.runTraffic(300);
        }
        if (level != FaultLevel.ANY_NODE) {
            assertThat(cluster.results).allMatch(CheckedRequest::isComplete);
        }
        if (level == FaultLevel.NONE) {
            assertThat(cluster.sumRootCounters("trimfan.root.rejections")).isZero();
        }
    }

    static void changeDeployment(SimulatedCluster cluster) {
        RandomGenerator random = cluster.random;
        String model = SimulatedCluster.MODELS.get(random.nextInt(SimulatedCluster.MODELS.size()));
        Deployment deployment = cluster.registry.getState().deployments().get(model);
        if (deployment.canary() != null && random.nextBoolean()) {
            cluster.registry.promoteCanary(model);
        } else if (deployment.canary() != null) {
            cluster.registry.rollBack(model, null);
        } else if (!deployment.previousVersions().isEmpty() && random.nextBoolean()) {
            cluster.registry.rollBack(model, deployment.previousVersions().getFirst());
        } else {
            cluster.startCanary(model, random.nextInt(1, 101), random.nextInt(3) == 0);
        }
    }

    private static void injectLeafFault(SimulatedCluster cluster, int replicaIndex) {
        RandomGenerator random = cluster.random;
        SimulatedProcess leaf = cluster.getLeafProcess("p%d-%d".formatted(random.nextInt(3), replicaIndex));
        if (leaf.crashed) {
            return;
        }
        switch (random.nextInt(6)) {
            case 0 -> leaf.pauseMillis(random.nextInt(2000));
            case 1 -> leaf.isolateMillis(random.nextInt(2000));
            case 2 -> leaf.sendDelayMillis = random.nextBoolean() ? 150 : 1500;
            case 3 -> leaf.corruptNextFrame = true;
            case 4 -> leaf.registryReachable = false;
            default -> {
                leaf.crash();
                cluster.events.scheduleAfterMillis(random.nextInt(1000), () -> cluster.startLeaf(leaf.name));
            }
        }
    }

    private static void injectOtherFault(SimulatedCluster cluster) {
        int rootIndex = cluster.random.nextInt(cluster.roots.size());
        SimulatedProcess root = cluster.roots.get(rootIndex).process();
        switch (cluster.random.nextInt(6)) {
            case 0 -> cluster.restartRoot(rootIndex);
            case 1 -> root.registryReachable = false;
            case 2 -> root.corruptNextFrame = true;
            case 3 -> root.isolateMillis(cluster.random.nextInt(2000));
            case 4 -> cluster.store.available = false;
            default -> injectLeafFault(cluster, 1);
        }
    }

    private static void repairFaults(SimulatedCluster cluster) {
        cluster.forEachProcess(process -> {
            process.sendDelayMillis = 0;
            process.registryReachable = true;
            process.corruptNextFrame = false;
        });
        cluster.store.restart();
        cluster.registry.notifyWatchers();
        cluster.events.advanceMillis(5000);
    }

    /** Checks that users stay on their versions through hedges and failovers, also at a root that learns of the canary from leaves. */
    private static void checkUserVersions(SimulatedCluster cluster, boolean checksSteadyState) {
        cluster.roots.getLast().process().registryReachable = false;
        if (cluster.registry.getState().deployments().get("click").canary() == null) {
            cluster.startCanary("click", 50, false);
        }
        cluster.events.advanceMillis(10_000);
        if (checksSteadyState) {
            checkSteadyState(cluster);
        }
        cluster.events.scheduleAfterMillis(cluster.random.nextInt(100), () -> injectLeafFault(cluster, 0));
        List<ScoreResult> results = cluster.runTraffic(600);
        checkVersions(cluster, results);
        assertThat(results).allMatch(CheckedRequest::isComplete);
        repairFaults(cluster);
    }

    /** Checks promises 4 and 5, with a rollback that only one root hears of from the registry. */
    private static void checkRollback(SimulatedCluster cluster) {
        if (cluster.registry.getState().deployments().get("click").canary() == null) {
            cluster.startCanary("click", 100, false);
            cluster.events.advanceMillis(1000);
        }
        cluster.roots.getLast().process().registryReachable = false;
        cluster.leaves.values().forEach(leaf -> leaf.process().registryReachable = false);
        cluster.registry.rollBack("click", null);
        assertThat(cluster.runTraffic(SimulatedRegistry.MAX_WATCH_DELAY_MILLIS)).allMatch(CheckedRequest::isComplete);

        // A window this short cannot average out a saved-up hedge or trial of row reuse, so it gives cause for neither.
        cluster.hasLargeRequests = false;
        cluster.forEachProcess(process -> process.hasLatencyOutliers = false);
        checkVersionsAndBytes(cluster, 200);
    }

    /** Checks promise 4 with stragglers and row reuse, on whatever budgets and caches the schedule has left. */
    private static void checkSteadyState(SimulatedCluster cluster) {
        cluster.hasLargeRequests = true;
        cluster.forEachProcess(process -> process.hasLatencyOutliers = true);
        checkVersionsAndBytes(cluster, 30_000);
    }

    private static void checkVersionsAndBytes(SimulatedCluster cluster, long millis) {
        Map<String, LeafBytes> initialBytes = Map.copyOf(Maps.transformValues(cluster.leaves, LeafBytes::of));
        // Responses do not name a shadow's calls, whose bytes are required too.
        Multiset<String> routedCalls = HashMultiset.create();
        cluster.leaves.forEach((leafId, leaf) -> leaf.process().messageObserver = (_, message) -> {
            if (message instanceof Message.ScoreRequest request
                    && (request.requiredBytes() > 0 || request.payload().getSize() == 0)) {
                routedCalls.add(leafId);
            }
        });
        List<ScoreResult> results = cluster.runTraffic(millis);
        assertThat(results).allMatch(CheckedRequest::isComplete);

        checkVersions(cluster, results);

        double excessBytes = 0;
        for (String leafId : cluster.leaves.keySet()) {
            LeafBytes bytes = LeafBytes.of(cluster.leaves.get(leafId)).subtract(initialBytes.get(leafId));
            excessBytes += bytes.received() - 1.1 * bytes.required();
            // The bound applies from a mean of 1 KB, which requests with no scorable candidate can undercut.
            if (bytes.required() >= 1000.0 * routedCalls.count(leafId)) {
                assertThat(bytes.received())
                        .as("bytes to %s in %d ms", leafId, millis)
                        .isLessThanOrEqualTo(1.1 * bytes.required());
            }
        }
        assertThat(excessBytes).as("bytes above the bound, over all leaves").isNotPositive();
    }

    private static void checkVersions(SimulatedCluster cluster, List<ScoreResult> results) {
        Map<String, Deployment> deployments = cluster.registry.getState().deployments();
        assertThat(results).isNotEmpty();
        for (ScoreResult response : results) {
            for (PartitionResult result : response.results()) {
                Deployment deployment = deployments.get(result.model());
                Canary canary = deployment.canary();
                long userHash = Canary.hashUser(
                        result.model(), response.snapshot().user().ids()[0]);
                assertThat(result.version())
                        .isEqualTo(
                                canary != null && canary.mode() == Canary.Mode.USERS && canary.includesUser(userHash)
                                        ? canary.version()
                                        : deployment.selectVersion(result.leafId()));
            }
        }
    }

    private static List<String> describeResults(List<ScoreResult> results) {
        return results.stream()
                .flatMap(result -> result.results().stream())
                .map(result -> result.leafId() + result.version() + Arrays.toString(result.scores()))
                .toList();
    }
}
