package io.trimfan.model.vector;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.FLOAT;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.LONG;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.trimfan.core.column.WordLayout;
import io.trimfan.model.OutputLink;

/** The scalar loops over the rows of a tile or a block. Like the vector loops, C2 compiles each of them only once. */
final class ScalarKernels {
    private ScalarKernels() {}

    static void fillFloats(long address, int count, float value) {
        for (int index = 0; index < count; index++) {
            ALL.set(FLOAT, address + (long) index * Float.BYTES, value);
        }
    }

    static void applyLink(OutputLink link, long sums, float[] scores, int firstRow, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            scores[firstRow + row] = link.apply(ALL.get(FLOAT, sums + (long) row * Float.BYTES));
        }
    }

    /** Equals {@link WordKernels#addLeaves} for float64, whose vectors would take as many instructions. */
    static void addLeaves(long masks, int[] subtrees, int from, int to, long leafValues, double[] sums) {
        long nextMasks = masks;
        for (int subtree = from; subtree < to; subtree += WordKernels.SUBTREE_LENGTH) {
            long column = boundAddress(nextMasks);
            long values = boundAddress(leafValues + 2L * subtrees[subtree] * MaskTrees.LEAF_TABLE_SIZE);
            for (int row = 0; row < WordLayout.ROW_COUNT; row++) {
                long leaf = Integer.numberOfTrailingZeros(ALL.get(INT, column + (long) row * Integer.BYTES));
                sums[row] += ALL.get(JAVA_DOUBLE_UNALIGNED, values + (leaf & (Integer.SIZE - 1)) * Double.BYTES);
            }
            nextMasks += WordLayout.COLUMN_SIZE;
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
