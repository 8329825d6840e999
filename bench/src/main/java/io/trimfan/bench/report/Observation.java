package io.trimfan.bench.report;

import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.StealPeriod;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.host.HostUsage;
import io.trimfan.bench.monitor.Measurements;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything known about a trial apart from its responses.
 *
 * @param featureStore the kind of store, for the reader of the report
 * @param hosts empty unless the machines have monitors
 * @param errors the events that could not be carried out, which fail the run
 */
public record Observation(
        Trial trial,
        String featureStore,
        int rootCount,
        @Nullable Startup startup,
        Measurements measurements,
        List<RolloutOutcome> rollouts,
        Map<String, Double> convergenceSecondsByLeaf,
        List<HostUsage> hosts,
        List<StealPeriod> steals,
        List<String> errors) {
    public Observation withoutWrites() {
        return new Observation(
                trial.withoutWrites(),
                featureStore,
                rootCount,
                startup,
                measurements,
                rollouts,
                convergenceSecondsByLeaf,
                hosts,
                steals,
                errors);
    }
}
