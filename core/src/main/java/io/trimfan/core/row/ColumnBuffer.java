package io.trimfan.core.row;

import io.trimfan.core.Bytes;
import io.trimfan.core.Prefetch;
import io.trimfan.core.column.ColumnSource;
import io.trimfan.core.column.PayloadWriter;
import java.util.Arrays;

/** The columns of one group in their payload encoding, in one reusable array. Columns are feature indexes. */
final class ColumnBuffer implements ColumnSource {
    /** A larger range would not stay in the L2 cache. */
    private static final int MAX_PREFETCH_SIZE = 1 << 20;

    // By feature index. A non-nullable feature has presence offset -1.
    private final int[] presenceOffsets;
    private final int[] valueOffsets;
    private final int[] valueSizes;

    private byte[] bytes = new byte[0];
    private int end;
    private int rowCount;

    ColumnBuffer(int featureCount) {
        presenceOffsets = new int[featureCount];
        valueOffsets = new int[featureCount];
        valueSizes = new int[featureCount];
        Arrays.fill(presenceOffsets, -1);
    }

    void reset(int newRowCount) {
        rowCount = newRowCount;
        end = 0;
    }

    /** Returns the offset of {@code size} uninitialized bytes. It may replace the array of {@link #getBytes}. */
    int allocateBytes(long size) {
        int offset = end;
        bytes = Bytes.ensureCapacity(bytes, offset + size);
        end += (int) size;
        // A store that misses the cache delays all later stores, and sequential loads do not.
        Prefetch.loadRange(bytes, offset, Math.min(end, offset + MAX_PREFETCH_SIZE));
        return offset;
    }

    byte[] getBytes() {
        return bytes;
    }

    void setPresence(int featureIndex, int offset) {
        presenceOffsets[featureIndex] = offset;
    }

    void setValues(int featureIndex, int offset, int size) {
        valueOffsets[featureIndex] = offset;
        valueSizes[featureIndex] = size;
    }

    @Override
    public long getValueSize(int[] columns) {
        return ColumnSource.sumSizes(valueSizes, columns);
    }

    @Override
    public void writeColumns(int[] columns, PayloadWriter writer) {
        for (int index : columns) {
            if (presenceOffsets[index] >= 0) {
                writer.appendPresence(bytes, presenceOffsets[index], rowCount);
            }
            writer.appendValues(bytes, valueOffsets[index], valueSizes[index]);
        }
    }
}
