package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A rollout step, fault or traffic change during a run. */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Canary.class, name = "canary"),
    @JsonSubTypes.Type(value = Event.Promote.class, name = "promote"),
    @JsonSubTypes.Type(value = Event.Rollback.class, name = "rollback"),
    @JsonSubTypes.Type(value = Event.Kill.class, name = "kill"),
    @JsonSubTypes.Type(value = Event.LoseZone.class, name = "lose_zone"),
    @JsonSubTypes.Type(value = Event.Pause.class, name = "pause"),
    @JsonSubTypes.Type(value = Event.Isolate.class, name = "isolate"),
    @JsonSubTypes.Type(value = Event.Slow.class, name = "slow"),
    @JsonSubTypes.Type(value = Event.Steal.class, name = "steal"),
    @JsonSubTypes.Type(value = Event.Backfill.class, name = "backfill"),
    @JsonSubTypes.Type(value = Event.HotRow.class, name = "hot_row"),
    @JsonSubTypes.Type(value = Event.ShiftPopularity.class, name = "shift_popularity")
})
public sealed interface Event {
    /** Returns the time after the end of the warm-up. */
    double atSeconds();

    /** The kind of process that a fault selects. */
    enum Role {
        ROOT,
        LEAF,
        PUBLISHER,
        REGISTRY,
        FEATURE_STORE;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The disk with which a killed process restarts. {@code STALE} is a copy from the start of the run. */
    enum Disk {
        @JsonProperty("intact")
        INTACT,
        @JsonProperty("empty")
        EMPTY,
        @JsonProperty("stale")
        STALE
    }

    /** A change to one model's deployment. */
    sealed interface Rollout extends Event {
        /** Returns an index into {@link Workload#models}. */
        int model();
    }

    /** A failure of processes. */
    sealed interface Fault extends Event {}

    /** A failure of {@code count} processes of one role, drawn from the seed. */
    sealed interface DrawnFault extends Fault {
        Role role();

        int count();

        /** Returns the partition whose replicas are drawn, or null for at most one replica per partition. */
        @Nullable
        Integer partition();
    }

    /** Feature writes in addition to the traffic's updates. They end with the traffic at the latest. */
    sealed interface Writes extends Event {}

    /** Publishes the model's next version and puts it on {@code percent} of its leaves. */
    record Canary(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonProperty(required = true) int model,
            @JsonProperty(required = true) double percent,
            int addedFeatureCount,
            int removedFeatureCount,
            boolean newFeatures)
            implements Rollout {
        public Canary {
            checkRange("percent", percent, 0, 100);
            checkAtLeast("added_feature_count", addedFeatureCount, 0);
            checkAtLeast("removed_feature_count", removedFeatureCount, 0);
        }
    }

    /** Puts the canary on every leaf. */
    record Promote(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonProperty(required = true) int model) implements Rollout {}

    /** Ends the canary, or with none running, undoes the last promotion. */
    record Rollback(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonProperty(required = true) int model) implements Rollout {}

    /** SIGKILL, then a restart if {@code restartAfterSeconds} is set. */
    record Kill(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonSetter(nulls = Nulls.FAIL) Role role,
            int count,
            @Nullable Integer partition,
            @JsonProperty("restart_after_s") @Nullable Double restartAfterSeconds,
            Disk disk)
            implements DrawnFault {
        public Kill {
            checkAtLeast("restart_after_s", requireNonNullElse(restartAfterSeconds, 0.0), 0);
            disk = requireNonNullElse(disk, Disk.INTACT);
        }
    }

    /** SIGKILL for every node of the zone with index {@code zone}, then a restart if {@code restartAfterSeconds} is set. */
    record LoseZone(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonProperty(required = true) int zone,
            @JsonProperty("restart_after_s") @Nullable Double restartAfterSeconds)
            implements Fault {
        public LoseZone {
            checkAtLeast("restart_after_s", requireNonNullElse(restartAfterSeconds, 0.0), 0);
        }
    }

    /** SIGSTOP, then SIGCONT. */
    record Pause(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonSetter(nulls = Nulls.FAIL) Role role,
            int count,
            @Nullable Integer partition,

            @JsonProperty(value = "duration_s", required = true)
            double durationSeconds)
            implements DrawnFault {
        public Pause {
            checkAtLeast("duration_s", durationSeconds, 0);
        }
    }

    /** Drops traffic, without resets, between the drawn processes and every process of role {@code from}. */
    record Isolate(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonSetter(nulls = Nulls.FAIL) Role role,
            int count,
            @Nullable Integer partition,
            @JsonSetter(nulls = Nulls.FAIL) Role from,

            @JsonProperty(value = "duration_s", required = true)
            double durationSeconds)
            implements DrawnFault {
        public Isolate {
            checkAtLeast("duration_s", durationSeconds, 0);
        }
    }

    /** Delays everything that the drawn processes send. */
    record Slow(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonSetter(nulls = Nulls.FAIL) Role role,
            int count,
            @Nullable Integer partition,

            @JsonProperty(value = "delay_ms", required = true)
            double delayMillis,

            @JsonProperty(value = "duration_s", required = true)
            double durationSeconds)
            implements DrawnFault {
        public Slow {
            checkAtLeast("delay_ms", delayMillis, 0);
            checkAtLeast("duration_s", durationSeconds, 0);
        }
    }

    /**
     * Busy hosts: in each period, other nodes of each role lose a share of their time in short pauses. This is no
     * {@link Fault}, because it relaxes no check.
     */
    record Steal(
            @JsonProperty(value = "at_s", required = true) double atSeconds,

            @JsonProperty(value = "duration_s", required = true)
            double durationSeconds,

            @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
            List<Role> roles,

            @JsonSetter(nulls = Nulls.FAIL) FractionRange nodeFraction,
            @JsonSetter(nulls = Nulls.FAIL) FractionRange timeFraction,

            @JsonProperty(value = "period_s", required = true)
            double periodSeconds,

            @JsonProperty(value = "mean_pause_ms", required = true)
            double meanPauseMillis)
            implements Event {
        public Steal {
            checkAtLeast("duration_s", durationSeconds, 0);
            checkAtLeast("the length of roles", roles.size(), 1);
            checkRange("the min of time_fraction", timeFraction.min(), 0.01, 1);
            checkAtLeast("period_s", periodSeconds, 0.1);
            checkAtLeast("mean_pause_ms", meanPauseMillis, 1);
        }
    }

    /** A uniform distribution. */
    record FractionRange(
            @JsonProperty(required = true) double min,
            @JsonProperty(required = true) double max) {
        public FractionRange {
            checkRange("min", min, 0, 1);
            checkRange("max", max, min, 1);
        }

        public double drawFraction(RandomGenerator random) {
            return min + (max - min) * random.nextDouble();
        }
    }

    /** Adds a group that no model reads to every candidate, or with no new features, rewrites the group that all models read. */
    record Backfill(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonProperty(required = true) double rowsPerSecond,
            int newFeatureCount)
            implements Writes {
        public Backfill {
            checkRange("rows_per_second", rowsPerSecond, 1, 1_000_000);
            checkAtLeast("new_feature_count", newFeatureCount, 0);
        }
    }

    /** Rewrites the most popular candidate repeatedly. */
    record HotRow(
            @JsonProperty(value = "at_s", required = true) double atSeconds,
            @JsonProperty(required = true) double updatesPerSecond,

            @JsonProperty(value = "duration_s", required = true)
            double durationSeconds)
            implements Writes {
        public HotRow {
            checkAtLeast("updates_per_second", updatesPerSecond, 1);
            checkAtLeast("duration_s", durationSeconds, 0);
        }
    }

    /** Draws a new popularity order, which makes every cache cold. */
    record ShiftPopularity(
            @JsonProperty(value = "at_s", required = true) double atSeconds) implements Event {}
}
