package io.trimfan.resident.table;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;

/** Converted rows, back to back, whose tails all follow their headers. Reusable; not thread-safe. */
final class RowBuffer {
    private byte[] bytes = new byte[0];

    /** The offset of each row, and the end of the last. */
    private int[] offsets = new int[1];

    private int rowCount;

    void clear() {
        rowCount = 0;
    }

    /** Returns the array, with room for a row of {@code maxSize} bytes at {@link #getSize}, and padding. */
    byte[] reserveRow(long maxSize) {
        bytes = Bytes.ensureCapacity(bytes, getSize() + maxSize + RowLayout.PADDING_SIZE);
        return bytes;
    }

    void finishRow(int endOffset) {
        offsets = Ints.ensureCapacity(offsets, rowCount + 2, rowCount);
        offsets[++rowCount] = endOffset;
    }

    byte[] getBytes() {
        return bytes;
    }

    int getSize() {
        return offsets[rowCount];
    }

    int getRowOffset(int row) {
        return offsets[row];
    }

    int getRowSize(int row) {
        return offsets[row + 1] - offsets[row];
    }
}
