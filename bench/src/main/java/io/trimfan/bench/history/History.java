package io.trimfan.bench.history;

import io.trimfan.bench.generator.VersionDerivation;
import java.util.List;

/** Every change that the benchmark has made to a cluster's data and models. Each list is in order of submission. */
public record History(
        List<RowWrite> writes, List<VersionDerivation> versions, List<RolloutStep> steps, int trialCount) {
    public static final History EMPTY = new History(List.of(), List.of(), List.of(), 0);
}
