package io.trimfan.core.canary;

import java.time.Duration;
import java.util.Set;

/**
 * Decides when one step of an automatic rollout ends.
 *
 * @param minRequestCount the requests that the canary must get during the step, so that earlier steps alone cannot pass it
 */
public record StepPolicy(Duration minDuration, Duration timeout, double minRequestCount) {
    /** At a small share, these are often beyond their limits by chance. */
    private static final Set<String> NOISY_CHECKS = Set.of(Checks.SCORE_DISTANCE, Checks.LATENCY_P99);

    /** What a rollout does next. */
    public enum Decision {
        WAIT,
        ADVANCE,
        ROLL_BACK,
        /** The step has timed out without a verdict. */
        STOP
    }

    /**
     * Only the last step needs a pass. An earlier one may have too few users for that, however long it runs.
     *
     * @param initial the analysis at the step's start, {@code elapsed} ago
     */
    public Decision decideStep(Analysis initial, Analysis current, Duration elapsed, boolean isLastStep) {
        if (current.verdict() == Verdict.FAIL) {
            return Decision.ROLL_BACK;
        }
        if (elapsed.compareTo(minDuration) < 0) {
            return Decision.WAIT;
        }
        // Under 5 users there is no verdict, however many of their requests get no score.
        if (current.hasScoredNothing()
                && (current.canary().requestCount() >= Analysis.MIN_FAIL_REQUEST_COUNT
                        || elapsed.compareTo(timeout) >= 0)) {
            return Decision.ROLL_BACK;
        }
        boolean isAcceptable = isLastStep
                ? current.verdict() == Verdict.PASS
                : current.objections().isEmpty() && current.checks().stream().allMatch(StepPolicy::isPromising);
        if (isAcceptable && current.canary().requestCount() - initial.canary().requestCount() >= minRequestCount) {
            return Decision.ADVANCE;
        }
        return elapsed.compareTo(timeout) < 0 ? Decision.WAIT : Decision.STOP;
    }

    private static boolean isPromising(Check check) {
        return check.canary() != null
                && check.limit() != null
                && (check.canary() <= check.limit() || NOISY_CHECKS.contains(check.name()));
    }
}
