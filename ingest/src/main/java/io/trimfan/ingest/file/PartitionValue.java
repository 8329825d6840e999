package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The column value that a Hive-style directory name, such as {@code day=10}, gives to every row below it.
 *
 * @param text the value, or null for the partition of nulls
 */
record PartitionValue(String column, @Nullable String text) {
    private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

    /** How pandas and fastparquet name the partition of nulls, which are also plausible strings. */
    private static final Set<String> PYTHON_NULL_TEXTS = Set.of("None", "nan", "NaN", "<NA>");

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

    /** Returns the value of a feature, or null. DuckDB up to 1.4 names the partition of nulls {@code NULL}. */
    @Nullable
    String decodeValue(boolean isString, boolean nullable, CsvStrings strings) {
        if (text == null
                || !(text.equalsIgnoreCase("NULL") || (nullable && PYTHON_NULL_TEXTS.contains(text)))
                || (isString && strings == CsvStrings.LITERAL)) {
            return text;
        }
        if (isString && strings == CsvStrings.UNKNOWN) {
            throw invalidArgument(
                    "partition value '%s' of '%s' is ambiguous: pass --csv-strings literal to store it as written, or"
                            + " --csv-strings normalized to read it as null",
                    text, column);
        }
        return null;
    }

    // Unlike in a URL query, a plus sign and a lone percent sign stand for themselves.
    private static String decodeEscapes(String text) {
        return URLDecoder.decode(LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    }
}
