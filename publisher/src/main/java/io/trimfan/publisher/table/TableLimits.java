package io.trimfan.publisher.table;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;

/**
 * How large a table may become.
 *
 * @param maxBytes the memory for rows and their metadata
 * @param minSpareOrdinalCount the superseded rows that a table may keep beyond a tenth of its current ones
 */
public record TableLimits(long maxBytes, int minSpareOrdinalCount) {
    /** Keeps 32 s of 2,000 updates per second, however small the table. */
    public static final int DEFAULT_MIN_SPARE_ORDINAL_COUNT = 1 << 16;

    /** Keeps 3 s of 20,000 updates and as many admissions per second. */
    private static final int MAX_RESERVED_ORDINAL_COUNT = 1 << 17;

    private static final int RESERVED_DIVISOR = 11;

    /** Returns the size of a resident set within {@code ordinalLimit} ordinals. The others are for superseded rows. */
    public static int computeRowLimit(int ordinalLimit) {
        return ordinalLimit - Math.min(MAX_RESERVED_ORDINAL_COUNT, Math.ceilDiv(ordinalLimit, RESERVED_DIVISOR));
    }

    /** For a standby, which must hold whatever the active publisher does. */
    public TrimfanException createMemoryFailure(PublishedRowTable table) {
        int rowCount = table.getRowCount(RowState.CURRENT);
        return new TrimfanException(
                Code.RESOURCE_EXHAUSTED,
                "the active publisher's rows do not fit: %d rows take %d MiB, and the limit is %d MiB; give the"
                        + " publisher more memory",
                rowCount,
                table.getByteCount() >> 20,
                maxBytes >> 20);
    }
}
