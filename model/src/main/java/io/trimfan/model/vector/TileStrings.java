package io.trimfan.model.vector;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import java.lang.foreign.MemorySegment;

/** The category codes of one input's strings in a tile, so that no split looks up a string. */
final class TileStrings {
    private final int featureIndex;
    private final StringDictionary dictionary;
    private final byte[] stringBytes;

    /** The code of each non-null value, NaN for an unseen category. */
    private final double[] codes;

    TileStrings(int featureIndex, StringDictionary dictionary, int maxValueCount) {
        this.featureIndex = featureIndex;
        this.dictionary = dictionary;
        // The padding lets the hash function read whole words.
        stringBytes = new byte[dictionary.getMaxLength() + Long.BYTES];
        codes = new double[maxValueCount];
    }

    void encodeStrings(ColumnTile tile) {
        for (int index = 0; index < tile.getValueCount(featureIndex); index++) {
            int length = tile.getListLength(featureIndex, index);
            if (length <= dictionary.getMaxLength()) {
                long address = tile.getListAddress(featureIndex, index);
                MemorySegment.copy(NativeMemory.ALL, JAVA_BYTE, address, stringBytes, 0, length);
                codes[index] = dictionary.encodeBytes(stringBytes, length);
            } else {
                codes[index] = Double.NaN;
            }
        }
    }

    double getCode(int valueIndex) {
        return codes[valueIndex];
    }
}
