package io.trimfan.bench.history;

import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * One finished run of a workload's traffic and events.
 *
 * @param origin the end of the warm-up, in {@link BenchClock} seconds
 * @param outages the periods in which a whole partition, a root or the feature store was out
 */
public record Trial(Workload workload, double origin, History history, List<Interval> faults, List<Interval> outages) {
    /** The promised bound on the age of a superseded row despite faults, and on the duration of a rollback. */
    public static final double PROPAGATION_LIMIT_SECONDS = 30;

    /** The promised bound on the age of a superseded row without a fault or overload. */
    public static final double ROW_AGE_LIMIT_SECONDS = 2;

    /** The same for the time until a new candidate appears. */
    public static final double ABSENCE_AGE_LIMIT_SECONDS = 1;

    /** The bound on the duration of a promotion, during which every leaf may have to load columns. */
    public static final double PROMOTION_LIMIT_SECONDS = 60;

    /** The nodes' counters are first read this long before the warm-up ends. */
    public static final double MEASUREMENT_LEAD_SECONDS = 0.5;

    public List<Interval> listOverloadPhases() {
        List<Interval> intervals = new ArrayList<>();
        double start = origin;
        for (Traffic.Phase phase : workload.traffic().phases()) {
            if (phase.overload()) {
                intervals.add(new Interval("overload", start, start + phase.durationSeconds()));
            }
            start += phase.durationSeconds();
        }
        return intervals;
    }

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
