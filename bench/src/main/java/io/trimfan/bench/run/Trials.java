package io.trimfan.bench.run;

import io.trimfan.bench.report.Report;
import io.trimfan.bench.workload.Workload;

/** Runs trials on one prepared cluster. */
@FunctionalInterface
public interface Trials {
    /** Runs {@code schedule}, and ends it early once more than {@code maxIncompleteCount} requests are incomplete. */
    Report runTrial(Workload schedule, long maxIncompleteCount);
}
