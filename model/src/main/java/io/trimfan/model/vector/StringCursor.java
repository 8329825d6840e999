package io.trimfan.model.vector;

import io.trimfan.core.column.ColumnBatch;
import java.lang.foreign.MemorySegment;

/** Converts the strings of one input to category codes, tile after tile, so that no split looks up a string. */
final class StringCursor {
    private final int featureIndex;
    private final StringDictionary dictionary;
    private final byte[] stringBytes;

    /** The code of each non-null value of the current tile, NaN for an unseen category. */
    private final double[] codes;

    private long lengthOffset;
    private long elementOffset;

    StringCursor(int featureIndex, StringDictionary dictionary, int maxValueCount) {
        this.featureIndex = featureIndex;
        this.dictionary = dictionary;
        // The padding lets the hash function read whole words.
        stringBytes = new byte[dictionary.getMaxLength() + Long.BYTES];
        codes = new double[maxValueCount];
    }

    int getFeatureIndex() {
        return featureIndex;
    }

    void moveToFirst(ColumnBatch batch) {
        lengthOffset = batch.getValueOffset(featureIndex);
        elementOffset = batch.getFirstElementOffset(featureIndex);
    }

    /** Converts the next {@code valueCount} non-null strings of the column. */
    void encodeStrings(MemorySegment payload, int valueCount) {
        for (int index = 0; index < valueCount; index++) {
            int length = payload.get(Elements.INT, lengthOffset);
            if (length <= dictionary.getMaxLength()) {
                MemorySegment.copy(payload, Elements.BYTE, elementOffset, stringBytes, 0, length);
                codes[index] = dictionary.encodeBytes(stringBytes, length);
            } else {
                codes[index] = Double.NaN;
            }
            lengthOffset += Integer.BYTES;
            elementOffset += length;
        }
    }

    double getCode(int valueIndex) {
        return codes[valueIndex];
    }
}
