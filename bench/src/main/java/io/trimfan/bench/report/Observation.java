package io.trimfan.bench.report;

import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.monitor.Measurements;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything known about a trial apart from its responses.
 *
 * @param featureStore the kind of store, for the reader of the report
 * @param errors the events that could not be carried out, which fail the run
 */
public record Observation(
        Trial trial,
        String featureStore,
        int rootCount,
        @Nullable Startup startup,
        Measurements measurements,
        List<RolloutOutcome> rollouts,
        List<String> errors) {}
