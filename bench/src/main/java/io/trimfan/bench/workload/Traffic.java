package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests and feature updates of a workload. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Traffic(
        @JsonSetter(nulls = Nulls.FAIL) CountRange candidatesPerRequest,
        double candidateZipfExponent,
        double userZipfExponent,
        @JsonProperty("deadline_ms") int deadlineMillis,
        @JsonProperty("warmup_s") double warmupSeconds,

        @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<Phase> phases,

        double featureUpdatesPerSecond,
        double unknownCandidateFraction,
        @Nullable NewCandidates newCandidates) {

    /**
     * Candidates that are created during the traffic, and expire.
     *
     * @param requestFraction the share of requested IDs that name them
     */
    public record NewCandidates(
            @JsonProperty(required = true) double perSecond,
            @JsonProperty(value = "ttl_s", required = true) int ttlSeconds,
            @JsonProperty(required = true) double requestFraction) {
        /** The limit for one trial, with its warm-up. */
        public static final int MAX_COUNT = 1 << 24;

        public NewCandidates {
            checkRange("new_candidates.per_second", perSecond, 1, 100_000);
            checkRange("new_candidates.ttl_s", ttlSeconds, 1, 86_400);
            checkRange("new_candidates.request_fraction", requestFraction, 0, 1);
        }
    }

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
        if (newCandidates != null) {
            double seconds = warmupSeconds
                    + phases.stream().mapToDouble(Phase::durationSeconds).sum();
            checkRange(
                    "the number of new candidates",
                    (long) (newCandidates.perSecond() * seconds),
                    0,
                    NewCandidates.MAX_COUNT - 1);
        }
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
                unknownCandidateFraction,
                newCandidates);
    }
}
