package io.trimfan.core.reuse;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import java.util.Arrays;

/** The keys of one payload's rows, and those of its trimmed rows that are available so far. Reusable scratch memory. */
final class RowBatch {
    int rowCount;

    /** On the root, the encoded columns of the user, context and pair features. */
    byte[] plainColumns = new byte[0];

    /** The keys in their wire format. */
    byte[] keys = new byte[0];

    /** Trimmed rows in any order, in {@code [0, end)}. */
    byte[] bytes = new byte[0];

    int end;

    // By row. A row that is not available has size 0.
    int[] offsets = new int[0];
    int[] sizes = new int[0];

    // By row, for the cache's use during one payload.
    long[] hashes = new long[0];
    int[] locations = new int[0];

    /** Of the latest block of rows. It tells the cache how much of the next block to prefetch. */
    int meanRowSize;

    void reset(int newRowCount) {
        rowCount = newRowCount;
        end = 0;
        keys = Bytes.ensureCapacity(keys, getKeySize());
        offsets = Ints.ensureCapacity(offsets, rowCount, 0);
        sizes = Ints.ensureCapacity(sizes, rowCount, 0);
        hashes = Longs.ensureCapacity(hashes, rowCount, 0);
        locations = Ints.ensureCapacity(locations, rowCount, 0);
        Arrays.fill(sizes, 0, rowCount, 0);
    }

    long getRetainedSize() {
        return (long) plainColumns.length + keys.length + bytes.length;
    }

    int getKeySize() {
        return rowCount * ReuseFormat.KEY_SIZE;
    }

    long getEntityId(int row) {
        return Bytes.getLong(keys, row * ReuseFormat.KEY_SIZE);
    }

    long getRevision(int row) {
        return Bytes.getLong(keys, row * ReuseFormat.KEY_SIZE + Long.BYTES);
    }

    void setKey(int row, long entityId, long revision) {
        Bytes.setLong(keys, row * ReuseFormat.KEY_SIZE, entityId);
        Bytes.setLong(keys, row * ReuseFormat.KEY_SIZE + Long.BYTES, revision);
    }

    boolean isAvailable(int row) {
        return sizes[row] != 0;
    }

    /** Makes room for {@code size} bytes at {@link #end}. */
    void reserveBytes(long size) {
        if (end + size > bytes.length) {
            bytes = Bytes.ensureCapacity(bytes, end + size);
        }
    }

    /** Records that {@code row} has been written at {@link #end}. */
    void commitRow(int row, int size) {
        offsets[row] = end;
        sizes[row] = size;
        end += size;
    }
}
