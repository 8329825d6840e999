package io.trimfan.core.canary;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;

/** A limit that a canary's verdict applies. A deployment stores those that differ from the default. */
public enum Threshold {
    MIN_REQUESTS(300, 1, 1e12, "Requests that each version needs for a pass."),
    MAX_UNSCORED_INCREASE(0.01, 0, 1, "Rise of the share of unscored candidates."),
    MAX_FAILURE_INCREASE(0.01, 0, 1, "Rise of the share of calls that fail or time out."),
    MAX_LATENCY_RATIO(2, 1, 1e6, "Factor on the median and p99 latency."),
    LATENCY_TOLERANCE_MS(2, 0, 1e6, "Added to the limits on latency."),
    MAX_SCORING_TIME_RATIO(2, 1, 1e6, "Factor on the median time that the model takes on a leaf."),
    SCORING_TIME_TOLERANCE_MS(0.05, 0, 1e6, "Added to the limit on scoring time."),
    MAX_SCORE_DISTANCE(0.25, 0, 1, "Kolmogorov-Smirnov distance between the score distributions."),
    MAX_CONSTANT_INCREASE(0.1, 0, 1, "Rise of the share of results whose scores are all equal."),
    MIN_RANK_CORRELATION(0, -1, 1, "A shadow's mean Spearman correlation with the stable version."),
    MIN_TOP_K_OVERLAP(0, 0, 1, "A shadow's mean share of the stable version's top 10.");

    private final double defaultValue;
    private final double minValue;
    private final double maxValue;
    private final String description;

    Threshold(double defaultValue, double minValue, double maxValue, String description) {
        this.defaultValue = defaultValue;
        this.minValue = minValue;
        this.maxValue = maxValue;
        this.description = description;
    }

    /** Throws unless {@code name} is a threshold and {@code value} is in its range. */
    public static void checkValue(String name, double value) {
        Threshold threshold = Arrays.stream(values())
                .filter(each -> each.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> invalidArgument(
                        "threshold '%.100s' does not exist; the thresholds are %s", name, Arrays.toString(values())));
        if (!(value >= threshold.minValue && value <= threshold.maxValue)) {
            throw invalidArgument(
                    "%s=%s must be between %s and %s", name, value, threshold.minValue, threshold.maxValue);
        }
    }

    public double getValue(Map<String, Double> thresholds) {
        return thresholds.getOrDefault(toString(), defaultValue);
    }

    public String getDescription() {
        return description;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
