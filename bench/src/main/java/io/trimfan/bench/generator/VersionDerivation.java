package io.trimfan.bench.generator;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;

/** All that another process needs to generate the model version that {@code canary} published. */
public record VersionDerivation(String version, String stableVersion, Event.Canary canary) {
    /** Returns the name of the group of the canary's new features. */
    @JsonIgnore
    public String getGroupName() {
        return "%s-v%s".formatted(Workload.getModelName(canary.model()), version);
    }
}
