package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.regex.Pattern;

/** The decimal mark of a CSV file. The other mark would be a thousands separator, which is never accepted. */
public enum DecimalMark {
    POINT,
    COMMA,
    /** No option and no value has shown the mark, so {@code 25.000} could be 25 or 25000. */
    UNKNOWN;

    private static final Pattern DECIMAL_NUMBER = Pattern.compile("[+-]?\\d*[.,]\\d+([eE][+-]?\\d+)?");
    private static final Pattern GROUPED_INTEGER = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final CharMatcher NUMBER_CHARACTERS = CharMatcher.anyOf("0123456789+-.,eE");

    /** Returns the mark that {@code fields} show. Without any evidence, a comma as the separator implies a point. */
    static DecimalMark detectMark(List<String> fields, char separator) {
        List<String> decimals = fields.stream()
                .filter(field -> DECIMAL_NUMBER.matcher(field).matches()
                        && !GROUPED_INTEGER.matcher(field).matches())
                .toList();
        if (decimals.stream().anyMatch(field -> field.contains(","))) {
            return COMMA;
        }
        return decimals.isEmpty() && separator != ',' ? UNKNOWN : POINT;
    }

    /** Returns {@code text} with a decimal point. Refuses a number that may have a thousands separator. */
    String normalizeNumber(String text, String columnName) {
        if (text.indexOf(this == COMMA ? '.' : ',') >= 0 && NUMBER_CHARACTERS.matchesAllOf(text)) {
            throw createAmbiguityError(
                    text,
                    columnName,
                    this == COMMA
                            ? "the file uses decimal commas; use one decimal mark and no thousands separators"
                            : "pass --decimal-comma if the comma is the decimal mark, or remove thousands separators");
        }
        if (this == UNKNOWN
                && text.indexOf('.') >= 0
                && GROUPED_INTEGER.matcher(text).matches()) {
            throw createAmbiguityError(
                    text,
                    columnName,
                    "pass --decimal-point if the point is the decimal mark, or remove thousands separators");
        }
        return this == COMMA ? text.replace(',', '.') : text;
    }

    private static RuntimeException createAmbiguityError(String text, String columnName, String resolution) {
        return invalidArgument("value '%.100s' of '%s' is ambiguous: %s", text, columnName, resolution);
    }
}
