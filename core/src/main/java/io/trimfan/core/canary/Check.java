package io.trimfan.core.canary;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/**
 * One figure of a canary, compared with its limit. A value is null without observations.
 *
 * @param output the output that the figure describes, if the model has several
 * @param stable null also for a figure that compares the two versions
 * @param threshold the threshold from which {@code limit} follows
 */
public record Check(
        String name,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String output,
        Verdict verdict,
        @Nullable Double stable,
        @Nullable Double canary,
        @Nullable Double limit,
        String threshold) {
    static Check of(String name, Verdict verdict, double stable, double canary, double limit, Threshold threshold) {
        return new Check(
                name, null, verdict, toNullable(stable), toNullable(canary), toNullable(limit), threshold.toString());
    }

    Check withOutput(@Nullable String newOutput) {
        return new Check(name, newOutput, verdict, stable, canary, limit, threshold);
    }

    public String formatName() {
        return output == null ? name : name + " of " + output;
    }

    /** Returns 3 significant digits without an exponent, or a dash for null. */
    public static String formatValue(@Nullable Double value) {
        return value == null
                ? "-"
                : new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
    }

    /** JSON has no NaN. */
    static @Nullable Double toNullable(double value) {
        return Double.isNaN(value) ? null : value;
    }

    String describeReason() {
        if (canary == null || limit == null) {
            return formatName() + " has no observations";
        }
        return "%s is %s%s, %s the limit of %s (%s)"
                .formatted(
                        formatName(),
                        formatValue(canary),
                        stable == null ? "" : " against the stable version's " + formatValue(stable),
                        verdict == Verdict.FAIL ? "beyond" : "and more traffic must show whether it is within",
                        formatValue(limit),
                        threshold);
    }
}
