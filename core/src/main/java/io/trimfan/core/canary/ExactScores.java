package io.trimfan.core.canary;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.primitives.Floats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** A uniform sample of scores, which shows how they are distributed within a bin of a {@link Histogram}. Not thread-safe. */
public final class ExactScores {
    /** For each version and bucket of a root. */
    private static final int RESERVOIR_SIZE = 64;

    /** The sample of one reservoir. Weights are integers, so that a subtraction is exact. */
    record Part(long weight, List<Float> scores) {}

    private final List<Part> mergedParts = new ArrayList<>();
    private final float[] reservoir = new float[RESERVOIR_SIZE];
    private final SplittableRandom random = new SplittableRandom(1);
    private long addedCount;

    ExactScores() {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    ExactScores(List<Part> parts) {
        mergedParts.addAll(parts);
    }

    void addScore(float score) {
        long index = addedCount < RESERVOIR_SIZE ? addedCount : random.nextLong(addedCount + 1);
        if (index < RESERVOIR_SIZE) {
            reservoir[(int) index] = score;
        }
        addedCount++;
    }

    /** Adds {@code other} if {@code sign} is 1, and subtracts it if it is -1. */
    void addScores(ExactScores other, int sign) {
        other.listParts().forEach(part -> mergedParts.add(new Part(sign * part.weight, part.scores)));
    }

    @JsonValue
    List<Part> listParts() {
        List<Part> parts = new ArrayList<>(mergedParts);
        if (addedCount > 0) {
            parts.add(new Part(Math.max(addedCount, RESERVOIR_SIZE), Floats.asList(Arrays.copyOf(reservoir, (int)
                    Math.min(addedCount, RESERVOIR_SIZE)))));
        }
        return parts;
    }
}
