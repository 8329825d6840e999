package io.trimfan.root.canary;

import io.trimfan.core.canary.Sample;
import io.trimfan.core.canary.Sample.Sum;
import io.trimfan.core.canary.Samples;
import io.trimfan.core.canary.ScoreComparison;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Canary.Mode;
import io.trimfan.root.scoring.PartitionResult;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One request's part in one model's canary, which all of the model's partitions share. Only the request's worker accesses it. */
public final class CanaryAssignment {
    private static final int SAMPLED_SCORE_COUNT = 4;

    /** Comparing a pair sorts its scores, so a request observes at most this many of a model's outputs. */
    private static final int MAX_OBSERVED_OUTPUT_COUNT = 8;

    private final RunningCanary running;
    private final Samples bucket;
    private final long requestId;
    private final boolean includesUser;
    private final boolean samplesScores;
    private boolean isShadow;
    private boolean hasStableCall;
    private boolean hasCanaryCall;

    /** The stable version's result, until a shadow's has been compared with it. */
    private @Nullable PartitionResult stableResult;

    CanaryAssignment(RunningCanary running, long userId, long requestId) {
        this.running = running;
        this.requestId = requestId;
        Canary canary = running.canary();
        long userHash = canary.selectsUsers() ? Canary.hashUser(running.model(), userId) : 0;
        includesUser = canary.includesUser(userHash);
        // Only in this mode do the versions see different users. The selection reads the hash's high bits, and the
        // bucket its low ones.
        boolean splitsUsers = canary.mode() == Mode.USERS;
        bucket = running.buckets()
                .get(Math.floorMod(
                        (int) (splitsUsers ? userHash : requestId),
                        running.buckets().size()));
        samplesScores = !splitsUsers || running.users().selectRequest(userHash);
    }

    /** Returns the version that calls should use, or null for each leaf's active version. */
    public @Nullable String getUserVersion() {
        return isShadow || (includesUser && running.canary().mode() == Mode.USERS)
                ? running.canary().version()
                : null;
    }

    /** Whether the canary should score the request too, once its response is complete. */
    public boolean needsShadow() {
        return includesUser && running.canary().mode() == Mode.SHADOW;
    }

    /** Makes all later calls those of the shadow. */
    public void startShadow() {
        isShadow = true;
    }

    public boolean isShadow() {
        return isShadow;
    }

    public void recordSkippedCall() {
        synchronized (bucket) {
            bucket.canary().addToSum(Sum.SKIPPED_CALLS, 1);
        }
    }

    /** Charges a call to the version of its first attempt, so that a hedge or failover does not hide a slow or failing canary. */
    public void recordCall(CallOutcome outcome) {
        String version = outcome.firstVersion();
        String canaryVersion = running.canary().version();
        if (canaryVersion.equals(version)) {
            recordVersionCall(bucket.canary(), outcome, !hasCanaryCall);
            hasCanaryCall = true;
            comparePair(outcome.result());
        } else if (getUserVersion() != null) {
            recordSkippedCall();
        } else if (running.stableVersion().equals(version)
                && (needsShadow() || running.canary().mode() != Mode.SHADOW)) {
            recordVersionCall(bucket.stable(), outcome, !hasStableCall);
            hasStableCall = true;
            if (needsShadow() && outcome.result() != null) {
                stableResult = outcome.result();
            }
        }
    }

    private void recordVersionCall(Sample sample, CallOutcome outcome, boolean isFirstCall) {
        PartitionResult result = outcome.result();
        synchronized (bucket) {
            sample.addToSum(Sum.REQUESTS, isFirstCall ? 1 : 0);
            sample.addToSum(Sum.CALLS, 1);
            sample.addToSum(Sum.FAILED_CALLS, outcome.hasFailed() ? 1 : 0);
            if (result != null) {
                sample.latencyMs().addValue(outcome.latencyNanos() / 1e6f);
                if (result.version().equals(outcome.firstVersion())) {
                    recordResult(sample, result, outcome.scoringNanos());
                }
            }
        }
    }

    private void recordResult(Sample sample, PartitionResult result, int scoringNanos) {
        float[] scores = result.scores();
        int scoredCount = scores.length - result.unscored().size();
        sample.addToSum(Sum.CANDIDATES, scores.length);
        sample.addToSum(Sum.UNSCORED_CANDIDATES, result.unscored().size());
        if (scoredCount == 0) {
            return;
        }
        if (scoringNanos > 0) {
            sample.scoringMs().addValue(scoringNanos / 1e6f);
        }
        if (result.outputs().isEmpty()) {
            recordScores(sample, scores, scoredCount);
        }
        // Every output is added, so that a report lists them in the model's order.
        result.outputs().keySet().forEach(sample::getOrAddOutput);
        forEachObservedOutput(
                result,
                (output, outputScores) -> recordScores(sample.getOrAddOutput(output), outputScores, scoredCount));
    }

    private void forEachObservedOutput(PartitionResult result, BiConsumer<String, float[]> action) {
        int outputCount = result.outputs().size();
        long position = requestId >>> Short.SIZE;
        for (Map.Entry<String, float[]> entry : result.outputs().entrySet()) {
            if (position++ % outputCount < MAX_OBSERVED_OUTPUT_COUNT) {
                action.accept(entry.getKey(), entry.getValue());
            }
        }
    }

    private void recordScores(Sample sample, float[] scores, int scoredCount) {
        if (scoredCount > 1) {
            sample.addToSum(Sum.RANKINGS, 1);
            sample.addToSum(Sum.CONSTANT_RANKINGS, isConstant(scores) ? 1 : 0);
        }
        // Evenly spaced from a random offset, because callers often sort their candidates.
        int offset = Math.floorMod(requestId >> Integer.SIZE, scores.length);
        for (int index = 0; samplesScores && index < SAMPLED_SCORE_COUNT; index++) {
            float score = scores[(offset + index * scores.length / SAMPLED_SCORE_COUNT) % scores.length];
            if (!Float.isNaN(score)) {
                sample.addScore(score);
            }
        }
    }

    /** A version gives the same scores on each partition, so one pair per request suffices. */
    private void comparePair(@Nullable PartitionResult result) {
        PartitionResult stable = stableResult;
        if (stable == null
                || result == null
                || !result.version().equals(running.canary().version())) {
            return;
        }
        stableResult = null;
        if (result.outputs().isEmpty()) {
            recordPair(null, stable.findScores(null), result.scores());
        }
        forEachObservedOutput(result, (output, scores) -> recordPair(output, stable.findScores(output), scores));
    }

    private void recordPair(@Nullable String output, float @Nullable [] stableScores, float[] canaryScores) {
        ScoreComparison comparison =
                stableScores == null ? null : ScoreComparison.compareScores(stableScores, canaryScores);
        if (comparison != null) {
            synchronized (bucket) {
                Sample sample =
                        output == null ? bucket.canary() : bucket.canary().getOrAddOutput(output);
                sample.addToSum(Sum.PAIRS, 1);
                sample.addToSum(Sum.RANK_CORRELATION, comparison.rankCorrelation());
                sample.addToSum(Sum.TOP_K_OVERLAP, comparison.topKOverlap());
                sample.addToSum(Sum.SCORE_DIFFERENCE, comparison.meanDifference());
            }
        }
    }

    private static boolean isConstant(float[] scores) {
        float firstScore = Float.NaN;
        for (float score : scores) {
            if (Float.isNaN(firstScore)) {
                firstScore = score;
            } else if (score != firstScore && !Float.isNaN(score)) {
                return false;
            }
        }
        return true;
    }
}
