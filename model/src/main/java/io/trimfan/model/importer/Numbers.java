package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Ints;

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

    static void checkSingleOutput(int outputCount, String description) {
        if (outputCount > 1) {
            throw invalidArgument(
                    "model has %d outputs per row (%s=%d), but a score is one number: multi-class and multi-output"
                            + " models are not supported; train one model per output",
                    outputCount, description, outputCount);
        }
    }

    static int parseInt(String text, String description) {
        Integer value = Ints.tryParse(text);
        if (value == null) {
            throw invalidArgument("%s is '%.100s', expected an int32", description, text);
        }
        return value;
    }
}
