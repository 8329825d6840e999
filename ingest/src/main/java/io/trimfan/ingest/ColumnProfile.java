package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IntSummaryStatistics;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the values of one column have in common. */
final class ColumnProfile {
    /** Above this, float32 cannot tell consecutive integers apart, which ruins timestamps and counts. */
    private static final double MAX_FLOAT32_MAGNITUDE = 0x1p24;

    private static final long MAX_FLOAT64_INTEGER = 1L << 53;
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
    private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(inity)?");
    private static final Pattern DATE_PREFIX = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

    private static final Pattern NUMBER_WITH_UNIT =
            Pattern.compile("-?\\p{Sc} ?-?[\\d.,]+|-?[\\d.,]+( ?[%\\p{Sc}]| \\p{L}{1,3})");

    private final String name;

    /** The types that files declare, and the type of each value of the other files. */
    private final Set<ValueType> types = EnumSet.noneOf(ValueType.class);

    private final IntSummaryStatistics arrayLengths = new IntSummaryStatistics();
    private boolean isTypeDeclared;
    private long maxIntegerMagnitude;
    private boolean hasFraction;
    private long scalarCount;
    private @Nullable String oversizedInteger;
    private @Nullable Double nonFiniteValue;
    private @Nullable String firstString;
    private boolean hasOnlyDates = true;
    private @Nullable String problem;

    ColumnProfile(String name) {
        this.name = name;
    }

    String getName() {
        return name;
    }

    /** Precedes the values of each file. {@code declaredType} is null if only the values can show the type. */
    void startFile(@Nullable ValueType declaredType) {
        isTypeDeclared = declaredType != null;
        if (declaredType != null) {
            types.add(declaredType);
        }
    }

    /** Records why the column cannot be a feature. */
    void reportProblem(String description) {
        if (problem == null) {
            problem = description;
        }
    }

    void countScalar() {
        scalarCount++;
    }

    void countArray(int length) {
        arrayLengths.accept(length);
        if (length > Feature.MAX_LIST_LENGTH) {
            reportProblem("it has an array of more than %d elements".formatted(Feature.MAX_LIST_LENGTH));
        }
    }

    // A type can never change, so small values do not select int8 or float16.
    void observeLong(long value) {
        maxIntegerMagnitude = Math.max(maxIntegerMagnitude, Math.abs(Math.max(value, -Long.MAX_VALUE)));
        observeType(value == (int) value ? ValueType.INT32 : ValueType.INT64);
    }

    // Any rounding can cross a tree's threshold, even if the value then prints the same, as 0.1 does.
    void observeDouble(double value) {
        if (!Double.isFinite(value)) {
            nonFiniteValue = value;
        }
        boolean isFloat32 = (float) value == value && Math.abs(value) <= MAX_FLOAT32_MAGNITUDE;
        hasFraction |= value != Math.rint(value);
        observeType(isFloat32 ? ValueType.FLOAT32 : ValueType.FLOAT64);
    }

    void observeText(String text) {
        if (Ascii.equalsIgnoreCase(text, "true") || Ascii.equalsIgnoreCase(text, "false")) {
            observeType(ValueType.BOOL);
        } else if (INTEGER.matcher(text).matches()) {
            observeIntegerText(text);
        } else if (INFINITY.matcher(text).matches()) {
            // It has no type, because it is also a plausible word in a column of strings.
            nonFiniteValue = text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        } else {
            // Java also parses suffixes and hexadecimal, such as 7d and 0x1p3, which a load refuses.
            Double real = CharMatcher.anyOf("dDfFxX").matchesAnyOf(text) ? null : Doubles.tryParse(text);
            if (real != null) {
                observeDouble(real);
            } else {
                observeString(text);
            }
        }
    }

    void observeString(String text) {
        firstString = requireNonNullElse(firstString, text);
        hasOnlyDates &= DATE_PREFIX.matcher(text).lookingAt();
        if (text.indexOf('\uFFFD') >= 0) {
            reportProblem("it has a string with U+FFFD or undecodable bytes; save the file as UTF-8");
        }
        if (text.getBytes(UTF_8).length > Feature.MAX_STRING_SIZE) {
            reportProblem("it has a string of more than %d UTF-8 bytes".formatted(Feature.MAX_STRING_SIZE));
        }
    }

    private void observeIntegerText(String text) {
        Long integer = Longs.tryParse(text.startsWith("+") ? text.substring(1) : text);
        if (integer != null) {
            observeLong(integer);
        } else {
            oversizedInteger = text;
        }
    }

    private void observeType(ValueType type) {
        if (!isTypeDeclared) {
            types.add(type);
        }
    }

    /** Returns why the user should check the drafted type, or null. */
    @Nullable
    String findTypeAmbiguity() {
        if (firstString == null) {
            return types.isEmpty() ? "has no values, so check its type" : null;
        }
        return types.isEmpty() && !NUMBER_WITH_UNIT.matcher(firstString).matches()
                ? null
                : "has numbers, but is a string because of the value '%.100s'".formatted(firstString);
    }

    boolean hasIntegerInEveryRow(long rowCount) {
        return scalarCount >= rowCount
                && firstString == null
                && oversizedInteger == null
                && nonFiniteValue == null
                && Set.of(ValueType.INT8, ValueType.INT32, ValueType.INT64).containsAll(types);
    }

    /** Returns a feature that holds every observed value, or throws the reason why there is none. */
    Feature toFeature(Scope scope, String group, long rowCount) {
        if (problem != null) {
            throw invalidArgument("%s", problem);
        }
        boolean isArray = arrayLengths.getCount() > 0;
        if (isArray && scalarCount > 0) {
            throw invalidArgument("it has both scalars and arrays");
        }
        ValueType type = selectType();
        boolean isList = isArray && (arrayLengths.getMin() != arrayLengths.getMax() || arrayLengths.getMax() == 0);
        if (isList && type.isFloatingPoint() && !types.isEmpty()) {
            throw invalidArgument(
                    "its arrays have %d to %d elements, and only arrays of integers may vary in length",
                    arrayLengths.getMin(), arrayLengths.getMax());
        }
        int dimension = isArray && !isList ? arrayLengths.getMax() : 0;
        boolean nullable = scalarCount + arrayLengths.getCount() < rowCount;
        return new Feature(name, scope, isList ? ValueType.INT64 : type, dimension, isList, nullable, group);
    }

    private ValueType selectType() {
        if (firstString != null) {
            if (arrayLengths.getCount() > 0) {
                throw invalidArgument("array element '%.100s' is not a number", firstString);
            }
            if (hasOnlyDates) {
                throw invalidArgument("it has dates, such as '%.100s'", firstString);
            }
            return ValueType.STRING;
        }
        if (nonFiniteValue != null) {
            throw invalidArgument("it has the value %s, which no feature can hold", nonFiniteValue);
        }
        if (oversizedInteger != null) {
            throw invalidArgument("integer %.100s exceeds int64, and float64 would round it", oversizedInteger);
        }
        // pandas writes an integer column with nulls as 3.0, and float32 would round its future values above 2^24.
        if (!isTypeDeclared && !hasFraction && types.equals(Set.of(ValueType.FLOAT32))) {
            return ValueType.FLOAT64;
        }
        if (types.size() <= 1) {
            return types.stream().findFirst().orElse(ValueType.FLOAT32);
        }
        if (types.contains(ValueType.BOOL)) {
            throw invalidArgument("it has both booleans and numbers");
        }
        ValueType widestType = Collections.max(types);
        if (!widestType.isFloatingPoint()) {
            return widestType;
        }
        if (maxIntegerMagnitude > MAX_FLOAT64_INTEGER) {
            throw invalidArgument("it has both floating-point numbers and integers above 2^53, which float64 rounds");
        }
        return widestType == ValueType.FLOAT64 || maxIntegerMagnitude > MAX_FLOAT32_MAGNITUDE
                ? ValueType.FLOAT64
                : ValueType.FLOAT32;
    }
}
