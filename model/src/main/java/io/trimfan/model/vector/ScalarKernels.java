package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.LONG;

import io.trimfan.model.Link;

/** The scalar loops over the rows of a linear model. Like the vector loops, C2 compiles each of them only once. */
final class ScalarKernels {
    private ScalarKernels() {}

    static void fillFloats(long address, int count, float value) {
        for (int index = 0; index < count; index++) {
            ALL.set(FLOAT, address + (long) index * Float.BYTES, value);
        }
    }

    static void applyLink(Link link, long sums, float[] scores, int firstRow, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            scores[firstRow + row] = link.apply(ALL.get(FLOAT, sums + (long) row * Float.BYTES));
        }
    }

    /** This and the next method equal those of {@link LinearKernels}. */
    static void addInt64(long[] addresses, float[] weights, int fromColumn, int toColumn, long sums, int rowCount) {
        for (int column = fromColumn; column < toColumn; column++) {
            for (int row = 0; row < rowCount; row++) {
                long bits = ALL.get(LONG, addresses[column] + (long) row * Long.BYTES);
                long sum = sums + (long) row * Float.BYTES;
                ALL.set(FLOAT, sum, ALL.get(FLOAT, sum) + weights[column] * (float) bits);
            }
        }
    }

    static void addFloat64(long[] addresses, float[] weights, int fromColumn, int toColumn, long sums, int rowCount) {
        for (int column = fromColumn; column < toColumn; column++) {
            for (int row = 0; row < rowCount; row++) {
                long bits = ALL.get(LONG, addresses[column] + (long) row * Long.BYTES);
                long sum = sums + (long) row * Float.BYTES;
                ALL.set(FLOAT, sum, ALL.get(FLOAT, sum) + weights[column] * (float) Double.longBitsToDouble(bits));
            }
        }
    }
}
