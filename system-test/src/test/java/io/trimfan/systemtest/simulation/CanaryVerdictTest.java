package io.trimfan.systemtest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.StepPolicy;
import io.trimfan.core.canary.StepPolicy.Decision;
import io.trimfan.core.canary.Threshold;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.scoring.ScoreQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs automatic rollouts on two roots, with the default thresholds. The traffic is hard to judge: the most active of 20,000 users
 * sends 7% of the requests, and the user explains most of a score's variance.
 */
@ExtendWith(QuietLogs.class)
class CanaryVerdictTest {
    private static final int ROLLOUT_COUNT = Integer.getInteger("simulation.count", 100);
    private static final String MODEL = "share";
    private static final int USER_COUNT = 20_000;
    private static final int REQUESTS_PER_POLL = 400;
    private static final List<Double> STEPS = Pattern.compile(",")
            .splitAsStream(System.getProperty("simulation.steps", "5,25,50"))
            .map(Double::valueOf)
            .toList();
    private static final StepPolicy POLICY =
            new StepPolicy(Duration.ofSeconds(10), Duration.ofMinutes(10), Threshold.MIN_REQUESTS.getValue(Map.of()));
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Map<String, Object> USER_TERM = Map.of("feature", "hour", "weight", 0.02);
    private static final Map<String, Object> CANDIDATE_TERM = Map.of("feature", "like_count", "weight", 0x1p-32);

    enum Defect {
        NONE,
        NOT_BACKFILLED,
        FIVE_TIMES_SLOWER,
        CONSTANT_SCORES
    }

    /** {@code decision} is that of the last step: {@code ADVANCE} means a promotion. */
    private record Outcome(Decision decision, boolean hasEverPassed, long canaryRequestCount) {}

    @Test
    void identicalModelIsFailedAtMostTwice() {
        assertThat(runRollouts(Defect.NONE))
                .filteredOn(outcome -> outcome.decision != Decision.ADVANCE)
                .hasSizeLessThanOrEqualTo(2 * Math.ceilDiv(ROLLOUT_COUNT, 100));
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void brokenModelNeverPasses(Defect defect) {
        assertThat(runRollouts(defect))
                .isNotEmpty()
                .allMatch(outcome -> outcome.decision == Decision.ROLL_BACK && !outcome.hasEverPassed);
    }

    private static List<Outcome> runRollouts(Defect defect) {
        Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
        Schedules.runSchedules(ROLLOUT_COUNT, seed -> {
            try (SimulatedCluster cluster = new SimulatedCluster(seed, 2)) {
                outcomes.add(runRollout(cluster, defect));
            }
        });
        System.out.printf(
                "%s: canary requests by decision: %s%n",
                defect,
                outcomes.stream()
                        .collect(Collectors.groupingBy(
                                Outcome::decision, Collectors.summarizingLong(Outcome::canaryRequestCount))));
        return List.copyOf(outcomes);
    }

    private static Outcome runRollout(SimulatedCluster cluster, Defect defect) {
        cluster.registry.startCanary(
                MODEL, cluster.registry.publishTerms(MODEL, List.of(USER_TERM, CANDIDATE_TERM)), 100);
        cluster.registry.promoteCanary(MODEL);
        String version = publishCanary(cluster, defect);
        cluster.leaves
                .values()
                .forEach(leaf ->
                        leaf.process().scoringNanos = scoredVersion -> cluster.random.nextLong(100_000, 300_000)
                                * (defect == Defect.FIVE_TIMES_SLOWER && scoredVersion.equals(version) ? 5 : 1));
        // Each rollout has other users, and so another selection.
        long firstUserId = cluster.random.nextLong();
        Outcome outcome = new Outcome(Decision.ADVANCE, false, 0);
        for (int step = 0; step < STEPS.size() && outcome.decision == Decision.ADVANCE; step++) {
            cluster.registry.startUserCanary(MODEL, Canary.selectUsers(version, STEPS.get(step), Canary.Mode.USERS));
            cluster.events.advanceMillis(1000);
            outcome = runStep(cluster, firstUserId, outcome.hasEverPassed, step == STEPS.size() - 1);
        }
        return outcome;
    }

    private static Outcome runStep(
            SimulatedCluster cluster, long firstUserId, boolean hasPassedBefore, boolean isLastStep) {
        Analysis initial = cluster.analyzeCanary(MODEL);
        boolean hasEverPassed = hasPassedBefore;
        for (Duration elapsed = POLL_INTERVAL; ; elapsed = elapsed.plus(POLL_INTERVAL)) {
            for (int index = 0; index < REQUESTS_PER_POLL; index++) {
                sendRequest(cluster, firstUserId + (long) Math.pow(USER_COUNT, cluster.random.nextDouble()));
                cluster.events.advanceMillis(POLL_INTERVAL.toMillis() / REQUESTS_PER_POLL);
            }
            Analysis current = cluster.analyzeCanary(MODEL);
            hasEverPassed |= current.verdict() == Verdict.PASS;
            Decision decision = POLICY.decideStep(initial, current, elapsed, isLastStep);
            if (decision != Decision.WAIT) {
                return new Outcome(decision, hasEverPassed, current.canary().requestCount());
            }
        }
    }

    private static String publishCanary(SimulatedCluster cluster, Defect defect) {
        return cluster.registry.publishTerms(
                MODEL,
                switch (defect) {
                    case NONE, FIVE_TIMES_SLOWER -> List.of(USER_TERM, CANDIDATE_TERM);
                    case NOT_BACKFILLED ->
                        List.of(
                                USER_TERM,
                                CANDIDATE_TERM,
                                Map.of("feature", cluster.registry.addGroup().name(), "weight", 1));
                    case CONSTANT_SCORES -> List.of(Map.of("feature", "hour", "weight", 0));
                });
    }

    private static void sendRequest(SimulatedCluster cluster, long userId) {
        long[] candidateIds =
                cluster.random.longs(4, 0, SimulatedStore.ENTITY_COUNT).toArray();
        Feature hour = cluster.registry.getState().catalog().getUnionSignature().findFeature("hour");
        InlineFeatures.Builder features = new InlineFeatures.Builder(candidateIds.length);
        features.addValues(hour, List.of(new RandomValues(userId, 0).generateValue(hour)));
        ScoreQuery query = new ScoreQuery(
                userId, candidateIds, features.build(), ScoreQuery.DEFAULT_TIMEOUT, List.of(), List.of(MODEL));
        var engine =
                cluster.roots.get(cluster.random.nextInt(cluster.roots.size())).engine();
        var _ = engine.score(query, engine.tryAdmit());
    }
}
