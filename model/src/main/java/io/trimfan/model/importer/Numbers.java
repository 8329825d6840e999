package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Ints;
import io.trimfan.model.Model;

/** Checks on the numbers of a model file. Each {@code description} names the number in the error message. */
final class Numbers {
    private Numbers() {}

    static double checkFinite(double value, String description) {
        if (!Double.isFinite(value)) {
            throw invalidArgument("%s is %s, expected a finite number", description, value);
        }
        return value;
    }

    static int checkIndex(long index, int length, String description) {
        if (index < 0 || index >= length) {
            throw invalidArgument("%s is %d, expected a value in [0, %d)", description, index, length);
        }
        return (int) index;
    }

    static void checkLength(int length, int expectedLength, String description) {
        if (length != expectedLength) {
            throw invalidArgument("%s has %d values, expected %d", description, length, expectedLength);
        }
    }

    /** Returns the number of outputs. XGBoost has {@code num_class=0} for one. */
    static int checkClassCount(int classCount) {
        return Math.max(checkIndex(classCount, Model.MAX_OUTPUT_COUNT + 1, "num_class"), 1);
    }

    static int parseInt(String text, String description) {
        Integer value = Ints.tryParse(text);
        if (value == null) {
            throw invalidArgument("%s is '%.100s', expected an int32", description, text);
        }
        return value;
    }
}
