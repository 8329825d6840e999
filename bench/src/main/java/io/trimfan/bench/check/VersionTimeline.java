package io.trimfan.bench.check;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.Trial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides which version a leaf could have been running during a request. Immutable. */
final class VersionTimeline {
    private final ListMultimap<String, RolloutStep> stepsByModel;
    private final List<Interval> faults;

    VersionTimeline(List<RolloutStep> steps, List<Interval> faults) {
        stepsByModel = Multimaps.index(steps, step -> step.deployment().model());
        this.faults = faults.stream()
                .sorted(Comparator.comparingDouble(Interval::start))
                .toList();
    }

    /**
     * Whether a deployment selected the result's version for its leaf before {@code receivedAt}, and was not replaced
     * more than 30 s, or by a promotion 60 s, before {@code sentAt}. A fault can delay the loading of a version, so it restarts that time.
     * Rollbacks get no such allowance: see {@link #findPendingRollback}.
     */
    boolean isAllowed(PartitionResult result, double sentAt, double receivedAt) {
        List<RolloutStep> laterSteps = findLaterSteps(result, receivedAt);
        if (laterSteps == null || laterSteps.isEmpty()) {
            return laterSteps != null;
        }
        RolloutStep replacement = laterSteps.getFirst();
        double limit = !replacement.rollback() && replacement.deployment().canary() == null
                ? Trial.PROMOTION_LIMIT_SECONDS
                : Trial.PROPAGATION_LIMIT_SECONDS;
        double deadline = replacement.lastAttempt().end() + limit;
        for (Interval fault : faults) {
            if (fault.start() <= deadline) {
                deadline = Math.max(deadline, fault.end() + limit);
            }
        }
        return sentAt <= deadline;
    }

    /** Returns the rollback that started before {@code receivedAt} and had not reached the result's leaf. */
    Optional<RolloutStep> findPendingRollback(PartitionResult result, double receivedAt) {
        List<RolloutStep> laterSteps = findLaterSteps(result, receivedAt);
        return laterSteps == null
                ? Optional.empty()
                : laterSteps.stream().filter(RolloutStep::rollback).findFirst();
    }

    /** Returns the started steps after the last one that selected the result's version, or null if none did. */
    private @Nullable List<RolloutStep> findLaterSteps(PartitionResult result, double receivedAt) {
        List<RolloutStep> laterSteps = new ArrayList<>();
        for (RolloutStep step : stepsByModel.get(result.getModel()).reversed()) {
            if (step.firstAttemptAt() <= receivedAt) {
                if (step.deployment().selectVersion(result.getLeafId()).equals(result.getVersion())) {
                    return laterSteps.reversed();
                }
                laterSteps.add(step);
            }
        }
        return null;
    }
}
