package io.trimfan.reuse.leaf;

import java.lang.foreign.MemorySegment;

/**
 * One contiguous part of a cached row, and the payload columns that it becomes. An instance has scratch memory, and is not
 * thread-safe.
 */
sealed interface RowPart permits FixedPart, SparsePart, VariablePart {
    /** Appends this part of the converter's current group, which is well-formed. */
    void convertRow(RowConverter converter);

    /**
     * Reads this part of each row at {@code cursors[row]}, and advances that address past it. Records the presence bits and the
     * value sizes of its columns.
     */
    void measureColumns(long[] cursors, int rowCount, CandidateColumns columns);

    /** Writes the values of the rows that were measured last, which must not have moved. */
    void writeColumns(MemorySegment payload, CandidateColumns columns);

    /** Returns the size of the scratch memory that grows with the number of values. */
    default long getRetainedSize() {
        return 0;
    }
}
