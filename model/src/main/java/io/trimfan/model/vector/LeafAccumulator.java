package io.trimfan.model.vector;

import static io.trimfan.model.vector.Species.INT_LANE_COUNT;
import static io.trimfan.model.vector.Species.LONG_LANE_COUNT;

import io.trimfan.model.tree.Precision;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The running sums of a tile's rows. It buffers leaves of one tree until their values fill a vector, and adds them in
 * one pass. Rows in none of the buffered leaves add lane 0, which is -0.0: the only addend that changes no sum.
 */
final class LeafAccumulator {
    private static final int[] FLOAT_SUM_INDEXES = IntStream.range(0, RowSets.MAX_ROW_COUNT)
            .map(RowSetKernels::getFloatSumIndex)
            .toArray();
    private static final int[] DOUBLE_SUM_INDEXES = IntStream.range(0, RowSets.MAX_ROW_COUNT)
            .map(RowSetKernels::getDoubleSumIndex)
            .toArray();

    private final RowSets rowSets;
    private final boolean float32;
    private final int maxLeafCount;
    private final int[] rowSetByCode = new int[INT_LANE_COUNT];
    private final int[] floatBitsByCode = new int[INT_LANE_COUNT];
    private final long[] doubleBitsByCode = new long[INT_LANE_COUNT];
    private final long[] codes = new long[RowSets.WORD_COUNT * RowSetKernels.CODE_SIZE];
    private final float[] floatSums = new float[RowSets.MAX_ROW_COUNT];
    private final double[] doubleSums = new double[RowSets.MAX_ROW_COUNT];
    private int wordCount;
    private int leafCount;

    LeafAccumulator(RowSets rowSets, Precision precision) {
        this.rowSets = rowSets;
        float32 = precision == Precision.FLOAT32;
        maxLeafCount = getLeavesPerPass(precision);
        floatBitsByCode[0] = Float.floatToRawIntBits(-0.0f);
        doubleBitsByCode[0] = Double.doubleToRawLongBits(-0.0);
    }

    static int getLeavesPerPass(Precision precision) {
        return (precision == Precision.FLOAT32 ? INT_LANE_COUNT : LONG_LANE_COUNT) - 1;
    }

    void resetSums(double baseScore, int rowCount) {
        wordCount = Math.ceilDiv(rowCount, Species.BIT_SIZE) * LONG_LANE_COUNT;
        leafCount = 0;
        if (float32) {
            Arrays.fill(floatSums, (float) baseScore);
        } else {
            Arrays.fill(doubleSums, baseScore);
        }
    }

    /** Adds {@code value} to the rows of {@code rowSet}, which must not change before {@link #flushLeaves}. */
    void addLeaf(int rowSet, double value) {
        if (leafCount == maxLeafCount) {
            flushLeaves();
        }
        int code = ++leafCount;
        rowSetByCode[code] = rowSet;
        floatBitsByCode[code] = Float.floatToRawIntBits((float) value);
        doubleBitsByCode[code] = Double.doubleToRawLongBits(value);
    }

    /** Adds the buffered leaves. It must be called after each tree, because leaves of different trees overlap. */
    void flushLeaves() {
        RowSetKernels.encodeLeaves(rowSets.getWords(), rowSetByCode, leafCount, codes, wordCount);
        if (float32) {
            RowSetKernels.addFloats(codes, floatBitsByCode, floatSums, wordCount);
        } else {
            RowSetKernels.addDoubles(codes, doubleBitsByCode, doubleSums, wordCount);
        }
        leafCount = 0;
    }

    void copySums(double[] sums, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            sums[row] = float32 ? floatSums[FLOAT_SUM_INDEXES[row]] : doubleSums[DOUBLE_SUM_INDEXES[row]];
        }
    }
}
