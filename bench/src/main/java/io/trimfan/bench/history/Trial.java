package io.trimfan.bench.history;

import io.trimfan.bench.workload.Workload;
import java.util.List;

/**
 * One finished run of a workload's traffic and events.
 *
 * @param origin the end of the warm-up, in {@link BenchClock} seconds
 * @param outages the periods in which a whole partition, a root or the feature store was out
 */
public record Trial(Workload workload, double origin, History history, List<Interval> faults, List<Interval> outages) {
    /** The promised bound on the age of a superseded row, and on the duration of a rollback. */
    public static final double PROPAGATION_LIMIT_SECONDS = 30;

    /** The nodes' counters are first read this long before the warm-up ends. */
    public static final double MEASUREMENT_LEAD_SECONDS = 0.5;

    /** Returns a copy without the writes, which are large and which only the checker needs. */
    public Trial withoutWrites() {
        return new Trial(
                workload,
                origin,
                new History(List.of(), history.versions(), history.steps(), history.trialCount()),
                faults,
                outages);
    }
}
