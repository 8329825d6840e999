package io.trimfan.root.trace;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.ImmutableLongArray;
import io.trimfan.root.scoring.ScoreResult;
import io.trimfan.root.scoring.Timeline;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The consecutive stages of one answered request. All times are {@link System#nanoTime}.
 *
 * @param startNanos when the call's headers arrived
 * @param bodyNanos when its body had arrived
 * @param endNanos when the response was encoded
 * @param endTime the wall-clock time of {@code endNanos}
 */
public record RequestTiming(long startNanos, long bodyNanos, Timeline engine, long endNanos, Instant endTime) {
    /** The names of {@link #listStages}. */
    public static final List<String> STAGE_NAMES = List.of("upload", "queue", "fetch", "send", "leaf", "respond");

    public record Stage(String name, long startNanos, long endNanos) {}

    /** Returns the value of the {@code server-timing} header (W3C Server Timing). */
    public String formatHeader(ScoreResult result) {
        StringBuilder header = new StringBuilder(192);
        for (Stage stage : listStages()) {
            header.append(stage.name()).append(";dur=").append(toMillis(stage.endNanos() - stage.startNanos()));
            if (stage.name().equals("leaf")) {
                // Names of partitions and leaves contain no quote or backslash.
                header.append(";desc=\"").append(findSlowestLeaf(result)).append('"');
            }
            header.append(", ");
        }
        return header.append("total;dur=")
                .append(toMillis(endNanos - startNanos))
                .append(", start;desc=\"")
                .append(ChronoUnit.MICROS.between(Instant.EPOCH, toTime(startNanos)))
                .append('"')
                .toString();
    }

    public List<Stage> listStages() {
        return List.of(
                new Stage("upload", startNanos, bodyNanos),
                new Stage("queue", bodyNanos, engine.fetchNanos()),
                new Stage("fetch", engine.fetchNanos(), engine.fanOutNanos()),
                new Stage("send", engine.fanOutNanos(), engine.lastSendNanos()),
                new Stage("leaf", engine.lastSendNanos(), engine.endNanos()),
                new Stage("respond", engine.endNanos(), endNanos));
    }

    Instant toTime(long nanos) {
        return endTime.minusNanos(endNanos - nanos);
    }

    /** Returns any partition that did not answer, or else the leaf that answered last. */
    private String findSlowestLeaf(ScoreResult result) {
        if (!result.missingPartitions().isEmpty()) {
            // A slow root misses them all, and always naming the first would blame that one.
            int index = Math.floorMod(
                    result.requestId().hashCode(), result.missingPartitions().size());
            return result.missingPartitions().get(index).partition();
        }
        ImmutableLongArray answerNanos = engine.answerNanos();
        int slowest = 0;
        for (int index = 1; index < answerNanos.length(); index++) {
            slowest = answerNanos.get(index) - answerNanos.get(slowest) > 0 ? index : slowest;
        }
        return answerNanos.isEmpty() ? "" : result.results().get(slowest).leafId();
    }

    private static double toMillis(long nanos) {
        return NANOSECONDS.toMicros(Math.max(0, nanos)) / 1000.0;
    }
}
