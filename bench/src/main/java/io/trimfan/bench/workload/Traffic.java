package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;

/** The requests and feature updates of a workload. */
public record Traffic(
        @JsonSetter(nulls = Nulls.FAIL) CountRange candidatesPerRequest,
        double candidateZipfExponent,
        double userZipfExponent,
        @JsonProperty("deadline_ms") int deadlineMillis,
        @JsonProperty("warmup_s") double warmupSeconds,

        @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<Phase> phases,

        double featureUpdatesPerSecond,
        double unknownCandidateFraction) {

    /** An inclusive range. */
    public record CountRange(int min, int max) {
        public CountRange {
            checkAtLeast("candidates_per_request.min", min, 1);
            checkAtLeast("candidates_per_request.max", max, min);
        }
    }

    /**
     * A period of Poisson arrivals.
     *
     * @param requestsPerSecond the rate over all roots
     * @param overload whether refusals are acceptable
     */
    public record Phase(
            @JsonProperty(value = "duration_s", required = true)
            double durationSeconds,

            @JsonProperty(required = true) double requestsPerSecond,
            boolean overload) {
        public Phase {
            checkAtLeast("duration_s", durationSeconds, 0);
            checkAtLeast("requests_per_second", requestsPerSecond, 0);
        }
    }

    public Traffic {
        checkAtLeast("candidate_zipf_exponent", candidateZipfExponent, 0);
        checkAtLeast("user_zipf_exponent", userZipfExponent, 0);
        checkAtLeast("deadline_ms", deadlineMillis, 1);
        checkAtLeast("warmup_s", warmupSeconds, 0);
        checkAtLeast("the length of phases", phases.size(), 1);
        checkAtLeast("feature_updates_per_second", featureUpdatesPerSecond, 0);
        checkRange("unknown_candidate_fraction", unknownCandidateFraction, 0, 1);
    }

    /** Returns the length of all phases, without the warm-up. */
    @JsonIgnore
    public double getDurationSeconds() {
        return phases.stream().mapToDouble(Phase::durationSeconds).sum();
    }

    /** Returns this traffic without what follows {@code seconds} after the warm-up. */
    public Traffic truncate(double seconds) {
        if (seconds >= getDurationSeconds()) {
            return this;
        }
        List<Phase> kept = new ArrayList<>();
        double start = 0;
        for (Phase phase : phases) {
            if (start <= seconds) {
                double duration = Math.min(phase.durationSeconds(), seconds - start);
                kept.add(new Phase(duration, phase.requestsPerSecond(), phase.overload()));
            }
            start += phase.durationSeconds();
        }
        return withPhases(warmupSeconds, kept);
    }

    public Traffic withPhases(double newWarmupSeconds, List<Phase> newPhases) {
        return new Traffic(
                candidatesPerRequest,
                candidateZipfExponent,
                userZipfExponent,
                deadlineMillis,
                newWarmupSeconds,
                newPhases,
                featureUpdatesPerSecond,
                unknownCandidateFraction);
    }
}
