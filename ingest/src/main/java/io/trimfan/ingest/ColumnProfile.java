package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.ValueType;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IntSummaryStatistics;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the values of one column have in common. */
final class ColumnProfile {
    /** Above this, float32 cannot tell consecutive integers apart, which ruins timestamps and counts. */
    private static final double MAX_FLOAT32_MAGNITUDE = 0x1p24;

    private final String name;
    private final Set<ValueType> declaredTypes = EnumSet.noneOf(ValueType.class);
    private final Set<ValueType> observedTypes = EnumSet.noneOf(ValueType.class);
    private final IntSummaryStatistics arrayLengths = new IntSummaryStatistics();
    private long scalarCount;
    private @Nullable String problem;

    ColumnProfile(String name) {
        this.name = name;
    }

    String getName() {
        return name;
    }

    void declareType(ValueType type) {
        declaredTypes.add(type);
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
    }

    // A type can never change, so small values do not select int8 or float16.
    void observeLong(long value) {
        observedTypes.add(value == (int) value ? ValueType.INT32 : ValueType.INT64);
    }

    void observeDouble(double value) {
        observedTypes.add(Math.abs(value) <= MAX_FLOAT32_MAGNITUDE ? ValueType.FLOAT32 : ValueType.FLOAT64);
    }

    void observeText(String text) {
        if (Ascii.equalsIgnoreCase(text, "true") || Ascii.equalsIgnoreCase(text, "false")) {
            observedTypes.add(ValueType.BOOL);
            return;
        }
        Long integer = Longs.tryParse(text);
        Double real = integer == null ? Doubles.tryParse(text) : null;
        if (integer != null) {
            observeLong(integer);
        } else if (real != null) {
            observeDouble(real);
        } else if (problem == null) {
            reportProblem("value '%.100s' is not a number".formatted(text));
        }
    }

    boolean isTypeUnknown() {
        return declaredTypes.isEmpty() && observedTypes.isEmpty();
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
        if (isList && type.isFloatingPoint() && !isTypeUnknown()) {
            throw invalidArgument(
                    "its arrays have %d to %d elements, and only arrays of integers may vary in length",
                    arrayLengths.getMin(), arrayLengths.getMax());
        }
        int dimension = isArray && !isList ? arrayLengths.getMax() : 0;
        boolean nullable = scalarCount + arrayLengths.getCount() < rowCount;
        return new Feature(name, scope, isList ? ValueType.INT64 : type, dimension, isList, nullable, group);
    }

    private ValueType selectType() {
        if (declaredTypes.size() == 1) {
            return Collections.max(declaredTypes);
        }
        if (observedTypes.contains(ValueType.BOOL) && observedTypes.size() > 1) {
            throw invalidArgument("it has both booleans and numbers");
        }
        if (observedTypes.contains(ValueType.INT64) && observedTypes.contains(ValueType.FLOAT32)) {
            return ValueType.FLOAT64;
        }
        return observedTypes.isEmpty() ? ValueType.FLOAT32 : Collections.max(observedTypes);
    }
}
