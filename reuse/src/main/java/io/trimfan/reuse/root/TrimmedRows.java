package io.trimfan.reuse.root;

import com.google.common.primitives.Ints;
import io.trimfan.core.Bytes;
import java.util.Arrays;

/**
 * The user, context and pair columns of one projection, then the inline form of the rows that have been trimmed so far. It is reused
 * for the next projection, and so stays in the CPU cache. Not thread-safe.
 */
final class TrimmedRows {
    private static final int MAX_RETAINED_SIZE = 4 << 20;

    byte[] bytes = new byte[0];
    int end;

    // By row. A size of 0 marks a row that has not been trimmed.
    int[] offsets = new int[0];
    int[] sizes = new int[0];

    void reset(int rowCount) {
        end = 0;
        offsets = Ints.ensureCapacity(offsets, rowCount, rowCount / 4);
        sizes = Ints.ensureCapacity(sizes, rowCount, rowCount / 4);
        Arrays.fill(sizes, 0, rowCount, 0);
    }

    void reserveBytes(long size) {
        bytes = Bytes.ensureCapacity(bytes, end + size);
    }

    void releaseExcess() {
        if (bytes.length > MAX_RETAINED_SIZE) {
            bytes = new byte[0];
        }
    }
}
