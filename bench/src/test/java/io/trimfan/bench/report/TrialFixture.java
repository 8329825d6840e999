package io.trimfan.bench.report;

import io.trimfan.bench.check.Outcome;
import io.trimfan.bench.check.Tally;
import io.trimfan.bench.history.History;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.host.HostUsage;
import io.trimfan.bench.monitor.Measurements;
import io.trimfan.bench.monitor.Measurements.LeafInterval;
import io.trimfan.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A flawless trial on one partition with two leaves, which a test then modifies. Its origin is time 0. */
public final class TrialFixture {
    static final long REQUIRED_BYTES = 10_000;

    public final Tally tally = Tally.createEmpty();
    final List<LeafInterval> leafIntervals = new ArrayList<>();
    final List<RolloutStep> steps = new ArrayList<>();
    final List<RolloutOutcome> rollouts = new ArrayList<>();
    final List<Interval> faults = new ArrayList<>();
    final List<Interval> outages = new ArrayList<>();
    final Map<String, Double> counters = new HashMap<>();
    final Map<Integer, Double> sentBytesBySecond = new HashMap<>();
    final Map<Integer, Double> responseCountBySecond = new HashMap<>();
    final Map<String, Measurements.LeafLoad> loadByLeaf = new HashMap<>();
    final List<HostUsage> hosts = new ArrayList<>();
    private final Workload workload;

    public TrialFixture(Workload workload) {
        this.workload = workload;
        double rate = workload.traffic().phases().getFirst().requestsPerSecond();
        double duration = workload.traffic().getDurationSeconds();
        long requestCount = (long) (rate * duration);
        for (long index = 0; index < requestCount; index++) {
            tally.outcomes().add(new Outcome(index / rate, 0, 5, Outcome.Kind.COMPLETE, REQUIRED_BYTES, 0));
        }
        tally.requiredBytesByPartition().put("p0", requestCount * REQUIRED_BYTES);
        double bytesPerSecond = rate / 2 * REQUIRED_BYTES;
        for (String leafId : List.of("p0-0", "p0-1")) {
            tally.scoreCountByLeaf().put(leafId, requestCount / 2);
            for (int second = 0; second < duration; second++) {
                leafIntervals.add(new LeafInterval(
                        leafId, "p0", false, second, second + 1, bytesPerSecond, bytesPerSecond, rate / 2));
            }
        }
    }

    /** Changes the kind of the requests scheduled in {@code [start, end)}. */
    public void setOutcomes(double start, double end, Outcome.Kind kind) {
        setOutcomes(start, end, kind, kind == Outcome.Kind.LATE || kind == Outcome.Kind.TIMED_OUT ? 500 : 5);
    }

    void setOutcomes(double start, double end, Outcome.Kind kind, float latencyMillis) {
        tally.outcomes()
                .replaceAll(outcome -> outcome.scheduledAt() >= start && outcome.scheduledAt() < end
                        ? new Outcome(outcome.scheduledAt(), 0, latencyMillis, kind, REQUIRED_BYTES, 0)
                        : outcome);
    }

    public Report buildReport() {
        Trial trial = new Trial(workload, 0, new History(List.of(), List.of(), steps, 1), faults, outages);
        Measurements measurements = new Measurements(
                0,
                counters,
                Map.of(),
                0,
                leafIntervals,
                Set.of(),
                sentBytesBySecond,
                responseCountBySecond,
                List.of(),
                loadByLeaf);
        return ReportBuilder.buildReport(
                new Observation(
                        trial, "SQLite", 1, null, measurements, rollouts, Map.of(), hosts, List.of(), List.of()),
                tally,
                true);
    }
}
