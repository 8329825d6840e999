package io.trimfan.bench.driver;

import io.trimfan.bench.workload.Workload;

/**
 * One driver's share of a trial: {@code 1 / driverCount} of the workload's rate times its {@link RateShare}, with requests of its own.
 *
 * @param trialIndex distinguishes the request sequences of successive trials on one cluster
 * @param maxIncompleteCount the driver ends the trial early once more requests than this are known to be incomplete
 */
public record DrivePlan(Workload workload, int trialIndex, int driverIndex, int driverCount, long maxIncompleteCount) {
    /** Creates a plan that runs to its end. */
    public DrivePlan(Workload workload, int trialIndex, int driverIndex, int driverCount) {
        this(workload, trialIndex, driverIndex, driverCount, Long.MAX_VALUE);
    }

    public DrivePlan withMaxIncompleteCount(long count) {
        return new DrivePlan(workload, trialIndex, driverIndex, driverCount, count);
    }
}
