package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonValue;
import io.trimfan.core.Json;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How the inputs of a graph read features. An input without an entry reads the feature of its name. */
record InputMapping(Map<String, Entry> inputs) {
    static final InputMapping EMPTY = new InputMapping(Map.of());

    /** One end of an ID list. */
    enum Side {
        START,
        END;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * The mapping of one input. Numbers are held as text, so that an ID never passes through a double.
     *
     * @param feature the feature that fills the input, if its name differs
     * @param features one scalar feature, or vector element {@code NAME.INDEX}, for each element of the input
     * @param nullValues by name in {@code features}, in preference to {@code nullValue}
     * @param length the dimension of an axis after the first that the graph leaves dynamic
     * @param padSide where a short list gets {@code padValue}
     * @param truncateSide where a long list loses IDs
     */
    record Entry(
            @Nullable String feature,
            @Nullable List<String> features,
            @Nullable String nullValue,
            @Nullable Map<String, String> nullValues,
            @Nullable Integer length,
            @Nullable String padValue,
            @Nullable Side padSide,
            @Nullable Side truncateSide) {
        static final Entry EMPTY = new Entry(null, null, null, null, null, null, null, null);

        Entry {
            if (feature != null && features != null) {
                throw invalidArgument("'feature' and 'features' exclude each other");
            }
            if (features != null && features.contains(null)) {
                throw invalidArgument("'features' has a null, expected names");
            }
            if (nullValues != null) {
                for (String name : nullValues.keySet()) {
                    if (features == null || !features.contains(name)) {
                        throw invalidArgument("'null_values' names '%.300s', which is not in 'features'", name);
                    }
                }
            }
        }

        @Nullable
        String findNullValue(String featureName) {
            return nullValues == null ? nullValue : nullValues.getOrDefault(featureName, nullValue);
        }

        boolean hasListSettings() {
            return padValue != null || padSide != null || truncateSide != null;
        }
    }

    InputMapping {
        if (inputs == null || inputs.values().stream().anyMatch(Objects::isNull)) {
            throw invalidArgument("the key 'inputs' must hold an object with one object per input");
        }
    }

    static InputMapping parse(byte[] json) {
        return Json.parse(json, InputMapping.class, "input mapping");
    }
}
