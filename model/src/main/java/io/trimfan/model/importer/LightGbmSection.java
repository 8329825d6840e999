package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The {@code key=value} lines of the header, or of one tree, of a LightGBM model. Arrays are space-separated. */
final class LightGbmSection {
    private static final Splitter TOKEN_SPLITTER = Splitter.on(' ').omitEmptyStrings();
    private static final int MAX_KEY_COUNT = 100;

    private final Map<String, String> valueByKey = new HashMap<>();

    /** A line without {@code =} is a flag, which has an empty value. */
    void addLine(String line) {
        String[] parts = line.split("=", 2);
        if (valueByKey.put(parts[0], parts.length == 2 ? parts[1] : "") != null) {
            throw invalidArgument("LightGBM model repeats the key '%.100s'", parts[0]);
        }
        if (valueByKey.size() > MAX_KEY_COUNT) {
            throw invalidArgument("LightGBM model has a section with more than %d keys", MAX_KEY_COUNT);
        }
    }

    boolean hasKey(String key) {
        return valueByKey.containsKey(key);
    }

    String getString(String key) {
        String value = valueByKey.get(key);
        if (value == null) {
            throw invalidArgument("LightGBM model lacks the key '%s'", key);
        }
        return value;
    }

    int getInt(String key) {
        return Numbers.parseInt(getString(key), key);
    }

    List<String> getStrings(String key) {
        return streamTokens(key).toList();
    }

    int[] getInts(String key, int expectedLength) {
        int[] values = streamTokens(key)
                .mapToInt(token -> Numbers.parseInt(token, key))
                .toArray();
        Numbers.checkLength(values.length, expectedLength, key);
        return values;
    }

    /** Returns values that may be infinite, but are not NaN. */
    double[] getDoubles(String key, int expectedLength) {
        double[] values =
                streamTokens(key).mapToDouble(token -> parseDouble(token, key)).toArray();
        Numbers.checkLength(values.length, expectedLength, key);
        return values;
    }

    static double parseDouble(String text, String description) {
        Double value = Doubles.tryParse(text.replace("inf", "Infinity"));
        if (value == null || value.isNaN()) {
            throw invalidArgument("%s is '%.100s', expected a number", description, text);
        }
        return value;
    }

    private Stream<String> streamTokens(String key) {
        return TOKEN_SPLITTER.splitToStream(getString(key));
    }
}
