package io.trimfan.reuse.leaf;

import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import java.util.Arrays;
import java.util.List;

/** The presence bits of the payload that is being assembled, and where its candidate columns go. Not thread-safe. */
final class CandidateColumns {
    // By column. The parts fill valueSizes, from which assignOffsets derives valueOffsets.
    final long[] valueSizes;
    final int[] valueOffsets;

    /** The presence bits of all scopes, and a spare word. */
    long[] presenceWords = new long[0];

    /** By column, the number of nullable candidate columns before it. */
    private final int[] nullableIndexes;

    private int firstBit;
    private int rowCount;

    CandidateColumns(List<Feature> features) {
        valueSizes = new long[features.size()];
        valueOffsets = new int[features.size()];
        nullableIndexes = new int[features.size()];
        for (int column = 1; column < features.size(); column++) {
            nullableIndexes[column] =
                    nullableIndexes[column - 1] + (features.get(column - 1).nullable() ? 1 : 0);
        }
    }

    /** Clears {@code bitCount} presence bits, of which the candidate columns' start at {@code firstCandidateBit}. */
    void reset(int newRowCount, int firstCandidateBit, long bitCount) {
        rowCount = newRowCount;
        firstBit = firstCandidateBit;
        int wordCount = Bytes.checkSize(bitCount / Byte.SIZE + 2 * Long.BYTES) / Long.BYTES;
        presenceWords = Longs.ensureCapacity(presenceWords, wordCount, wordCount / 4);
        Arrays.fill(presenceWords, 0, wordCount, 0);
    }

    /** Returns the index of a nullable column's first presence bit. */
    int getFirstBit(int column) {
        return firstBit + nullableIndexes[column] * rowCount;
    }

    void setBit(int bit) {
        presenceWords[bit >>> 6] |= 1L << bit;
    }

    /** Copies the presence bits {@code [fromBit, toBit)} of {@code source} to {@code targetBit}. */
    void copyBits(long[] source, int fromBit, int toBit, int targetBit) {
        for (int bit = fromBit; bit < toBit; ) {
            int count = Math.min(Long.SIZE - bit % Long.SIZE, toBit - bit);
            long bits = (source[bit >>> 6] >>> bit) & Bytes.getLowMask(count);
            int target = targetBit + bit - fromBit;
            presenceWords[target >>> 6] |= bits << target;
            presenceWords[(target >>> 6) + 1] |= Bytes.getShiftedOut(bits, target % Long.SIZE);
            bit += count;
        }
    }

    /** Places the columns back to back from {@code start}, and returns their end. */
    int assignOffsets(long start) {
        long offset = start;
        for (int column = 0; column < valueSizes.length; column++) {
            valueOffsets[column] = (int) offset;
            offset += valueSizes[column];
        }
        return Bytes.checkSize(offset);
    }
}
