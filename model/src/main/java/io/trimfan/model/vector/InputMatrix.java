package io.trimfan.model.vector;

import io.trimfan.model.tree.Precision;
import java.util.Arrays;

/**
 * The decoded inputs of one tile, column-major. A missing value is an infinity that every threshold sends in the
 * split's default direction, so an input has one column per direction in use. All other values are clamped to finite.
 */
final class InputMatrix {
    static final int MAX_ROW_COUNT = 128;

    /** The offset of a column that is negative infinity in every row. */
    static final int NEGATIVE_INFINITY_OFFSET = 0;

    // One extra cache line, so that the values of a row are not all in the same cache sets.
    private static final int COLUMN_STRIDE = MAX_ROW_COUNT + 8;

    /** The offset of each column. It does not change once a matrix uses it. */
    static final class Layout {
        private final InputColumn[] inputs;
        private final int[] missingLeftOffsets;
        private final int[] missingRightOffsets;
        private int size = COLUMN_STRIDE;

        Layout(InputColumn[] inputs) {
            this.inputs = inputs;
            missingLeftOffsets = new int[inputs.length];
            missingRightOffsets = new int[inputs.length];
        }

        InputColumn[] getInputs() {
            return inputs;
        }

        /** Adds a column unless it exists, and returns its offset. */
        int addColumn(int inputIndex, boolean missingGoesLeft) {

            int[] offsets =
                    missingGoesLeft || !inputs[inputIndex].canBeMissing() ? missingLeftOffsets : missingRightOffsets;
            if (offsets[inputIndex] == 0) {
                offsets[inputIndex] = size;
                size = Math.addExact(size, COLUMN_STRIDE);
            }
            return offsets[inputIndex];
        }
    }

    private final Layout layout;
    private final Precision precision;
    private final double[] values;

    InputMatrix(Layout layout, Precision precision) {
        this.layout = layout;
        this.precision = precision;
        values = new double[layout.size];
        Arrays.fill(values, NEGATIVE_INFINITY_OFFSET, COLUMN_STRIDE, Double.NEGATIVE_INFINITY);
    }

    void decodeTile(TileInputs tile) {
        for (int inputIndex = 0; inputIndex < layout.inputs.length; inputIndex++) {
            InputColumn input = layout.inputs[inputIndex];
            if (layout.missingLeftOffsets[inputIndex] != 0) {
                decodeColumn(tile, input, layout.missingLeftOffsets[inputIndex], Double.NEGATIVE_INFINITY);
            }
            if (layout.missingRightOffsets[inputIndex] != 0) {
                decodeColumn(tile, input, layout.missingRightOffsets[inputIndex], Double.POSITIVE_INFINITY);
            }
        }
    }

    double getValue(int columnOffset, int row) {
        return values[columnOffset + row];
    }

    /** Returns a value as the reference scorer reads it: NaN if it is missing, and not clamped. */
    double getExactValue(int columnOffset, int row) {
        double value = getValue(columnOffset, row);
        // Only a float32 input can be infinite, and rounding restores it.
        return Double.isInfinite(value) ? Double.NaN : precision.roundDouble(value);
    }

    /** Like {@link #getExactValue}. Requires the input's column in which missing values go left. */
    double getInputValue(int inputIndex, int row) {
        return getExactValue(layout.missingLeftOffsets[inputIndex], row);
    }

    private void decodeColumn(TileInputs tile, InputColumn input, int columnOffset, double missingValue) {
        int decodedEnd = columnOffset + tile.decodeColumn(input, values, columnOffset);
        for (int index = columnOffset; index < decodedEnd; index++) {
            values[index] = encodeValue(values[index], missingValue);
        }
        Arrays.fill(values, decodedEnd, columnOffset + tile.getRowCount(), values[columnOffset]);
    }

    private static double encodeValue(double value, double missingValue) {
        if (Double.isFinite(value)) {
            return value;
        }
        return Double.isNaN(value) ? missingValue : Math.copySign(Double.MAX_VALUE, value);
    }
}
