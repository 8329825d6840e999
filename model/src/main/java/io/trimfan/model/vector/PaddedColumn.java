package io.trimfan.model.vector;

import java.lang.foreign.MemorySegment;

/**
 * The location of a column that a kernel may read past its end, so that it needs no scalar tail loop. That is the
 * payload itself, except for its last columns and those of a heap segment, which are copied.
 */
final class PaddedColumn {
    /** Fits a column of 1,024 rows, so that a new scorer's first batch takes no branch that C2 has omitted. */
    static final int INITIAL_SIZE = (1024 + LinearKernels.PADDING_COUNT) * Long.BYTES;

    private MemorySegment copy = NativeSegments.allocateAligned(INITIAL_SIZE);
    private long offset;

    /** Returns a segment in which {@code paddedSize} bytes at {@link #getOffset} are readable. */
    MemorySegment selectColumn(MemorySegment payload, long columnOffset, long paddedSize) {
        if (paddedSize <= payload.byteSize() - columnOffset && NativeSegments.TYPE.isInstance(payload)) {
            offset = columnOffset;
            return payload;
        }
        return copyColumn(payload, columnOffset, paddedSize);
    }

    long getOffset() {
        return offset;
    }

    private MemorySegment copyColumn(MemorySegment payload, long columnOffset, long paddedSize) {
        if (copy.byteSize() < paddedSize) {
            copy = NativeSegments.allocateAligned(paddedSize * 2);
        }
        MemorySegment.copy(payload, columnOffset, copy, 0, Math.min(paddedSize, payload.byteSize() - columnOffset));
        offset = 0;
        return copy;
    }
}
