package io.trimfan.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The column value that a Hive-style directory name, such as {@code day=10}, gives to every row below it.
 *
 * @param text the value, or null for the partition of nulls
 */
record PartitionValue(String column, @Nullable String text) {
    private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern LITERAL_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

    /** Returns null if {@code directoryName} is not a partition. */
    static @Nullable PartitionValue parse(String directoryName) {
        int index = directoryName.indexOf('=');
        if (index <= 0) {
            return null;
        }
        String text = directoryName.substring(index + 1);
        return new PartitionValue(
                decodeEscapes(directoryName.substring(0, index)), text.equals(NULL_TEXT) ? null : decodeEscapes(text));
    }

    // Unlike in a URL query, a plus sign and a lone percent sign stand for themselves.
    private static String decodeEscapes(String text) {
        return URLDecoder.decode(LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    }
}
