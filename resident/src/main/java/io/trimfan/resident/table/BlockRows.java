package io.trimfan.resident.table;

import io.trimfan.core.column.WordLayout;

/** Up to 64 rows of one table, which its {@link RowPart}s read in order. */
final class BlockRows {
    final long[] rows = new long[WordLayout.ROW_COUNT];

    /** By row, the address of the next part of its tail. */
    final long[] cursors = new long[WordLayout.ROW_COUNT];

    int rowCount;

    /** The required bytes of the values in the tails so far that the signature does not read from this table. */
    long unreadBytes;
}
