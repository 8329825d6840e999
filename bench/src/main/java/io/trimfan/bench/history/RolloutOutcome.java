package io.trimfan.bench.history;

import io.trimfan.bench.workload.Event;
import org.jspecify.annotations.Nullable;

/**
 * What became of one rollout event, with times in {@link BenchClock} seconds.
 *
 * @param backfillSeconds how long a canary's new features delayed its command
 * @param convergedAt when every online leaf of the model first reported its version to the registry, or null if the
 *     model's next step or the end of the traffic came first
 */
public record RolloutOutcome(
        Event.Rollout event,
        RolloutStep step,
        double backfillSeconds,
        @Nullable Double convergedAt) {
    public RolloutOutcome withConvergence(double time) {
        return new RolloutOutcome(event, step, backfillSeconds, time);
    }
}
