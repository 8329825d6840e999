package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import java.lang.foreign.MemorySegment;

/** The scalar loops over the rows of a linear model. Like the vector loops, C2 compiles each of them only once. */
final class ScalarKernels {
    private ScalarKernels() {}

    static void fillFloats(MemorySegment target, int count, float value) {
        for (int index = 0; index < count; index++) {
            target.setAtIndex(Elements.FLOAT, index, value);
        }
    }

    /** Computes {@code sums[row] += weight * column[row]}, as do the next two methods. */
    static void addInt32(MemorySegment column, long offset, float weight, MemorySegment sums, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int value = column.get(Elements.INT, offset + (long) row * Integer.BYTES);
            sums.setAtIndex(Elements.FLOAT, row, sums.getAtIndex(Elements.FLOAT, row) + weight * (float) value);
        }
    }

    static void addInt64(MemorySegment column, long offset, float weight, MemorySegment sums, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long value = column.get(Elements.LONG, offset + (long) row * Long.BYTES);
            sums.setAtIndex(Elements.FLOAT, row, sums.getAtIndex(Elements.FLOAT, row) + weight * (float) value);
        }
    }

    static void addFloat64(MemorySegment column, long offset, float weight, MemorySegment sums, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            double value = Double.longBitsToDouble(column.get(Elements.LONG, offset + (long) row * Double.BYTES));
            sums.setAtIndex(Elements.FLOAT, row, sums.getAtIndex(Elements.FLOAT, row) + weight * (float) value);
        }
    }

    /** Adds the bucket weights of each row's ID list to its sum. */
    static void addLists(ColumnBatch batch, LinearTerm term, BucketWeights weights, MemorySegment sums) {
        MemorySegment payload = batch.getSegment();
        long lengthOffset = batch.getValueOffset(term.featureIndex);
        long idOffset = batch.getFirstElementOffset(term.featureIndex);
        long presence = 0;
        for (int row = 0; row < batch.getRowCount(); row++) {
            if (row % Long.SIZE == 0) {
                presence = batch.getPresenceWord(term.featureIndex, row / Long.SIZE);
            }
            float sum = sums.getAtIndex(Elements.FLOAT, row);
            if ((presence & (1L << row)) == 0) {
                sum += term.nullValue;
            } else {
                int length = payload.get(Elements.INT, lengthOffset);
                sum = weights.addList(payload, idOffset, length, sum);
                lengthOffset += Integer.BYTES;
                idOffset += (long) length * Long.BYTES;
            }
            sums.setAtIndex(Elements.FLOAT, row, sum);
        }
    }
}
