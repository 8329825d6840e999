package io.trimfan.bench.workload;

import static io.trimfan.core.TrimfanException.invalidArgument;

/** Range checks whose messages name the workload key. */
final class Ranges {
    private Ranges() {}

    static void checkAtLeast(String key, Number value, Number minimum) {
        if (value.doubleValue() < minimum.doubleValue()) {
            throw invalidArgument("%s=%s, expected at least %s", key, value, minimum);
        }
    }

    static void checkRange(String key, Number value, Number minimum, Number maximum) {
        if (value.doubleValue() < minimum.doubleValue() || value.doubleValue() > maximum.doubleValue()) {
            throw invalidArgument("%s=%s, expected %s to %s", key, value, minimum, maximum);
        }
    }
}
