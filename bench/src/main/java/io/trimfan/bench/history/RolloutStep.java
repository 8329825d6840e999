package io.trimfan.bench.history;

import io.trimfan.core.deployment.Deployment;

/**
 * An acknowledged change of one model's deployment, with times in {@link BenchClock} seconds.
 *
 * @param firstAttemptAt the earliest time at which the change can have taken effect
 * @param lastAttempt the command that succeeded, which is a retry if the registry was down
 */
public record RolloutStep(Deployment deployment, boolean rollback, double firstAttemptAt, Interval lastAttempt) {}
