package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import io.trimfan.core.value.NullTexts;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to read the CSV fields of string features. A file does not show whether {@code NA} is null or the code of
 * Namibia, or whether a space after the separator is padding, and a model treats each reading as another category.
 */
public enum CsvStrings {
    /** Outer whitespace is part of the string, and {@code NA} is a string. */
    LITERAL,
    /** Outer whitespace is removed, and {@code NA} is null, as in a numeric column. */
    NORMALIZED,
    /** A field for which the two readings differ is refused. */
    UNKNOWN;

    private static final Set<String> NAN_TEXTS = Set.of("NaN", "nan");
    private static final Set<String> UNAMBIGUOUS_NULL_TEXTS = Set.of("", "\\N");

    /** As PostgreSQL, MySQL and ClickHouse write them in tab-separated text. */
    private static final Pattern BACKSLASH_ESCAPE = Pattern.compile("\\\\[\\\\'0bfnrtv]");

    /** Returns the string that the untrimmed {@code field} stands for, or null. */
    @Nullable
    String decodeField(String field, char separator, boolean nullable, String columnName) {
        String literal = UNAMBIGUOUS_NULL_TEXTS.contains(field) ? null : field;
        if (this == LITERAL || literal == null) {
            return literal;
        }
        String trimmed = CharMatcher.whitespace().trimFrom(field);
        boolean meansNull = NullTexts.CSV.contains(trimmed) || NAN_TEXTS.contains(trimmed);
        if (this == NORMALIZED) {
            return meansNull ? null : trimmed;
        }
        if (!trimmed.equals(field) || (meansNull && nullable)) {
            throw invalidArgument(
                    "value '%.100s' of '%s' is ambiguous: pass --csv-strings literal to store it as written, or"
                            + " --csv-strings normalized to %s",
                    field, columnName, meansNull ? "read it as null" : "remove its outer whitespace");
        }
        if (separator == '\t' && BACKSLASH_ESCAPE.matcher(field).find()) {
            throw invalidArgument(
                    "value '%.100s' of '%s' may have backslash escapes, which are not decoded: export the table in CSV format, or pass --csv-strings literal to store it as written",
                    field, columnName);
        }
        return field;
    }
}
