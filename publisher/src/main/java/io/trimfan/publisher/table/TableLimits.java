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

    public TrimfanException createMemoryFailure(RowTable table) {
        int rowCount = table.getRowCount(RowState.CURRENT);
        return new TrimfanException(
                Code.RESOURCE_EXHAUSTED,
                "the store's candidates do not fit: %d rows take %d MiB, the limit is %d MiB, and at least %d more rows"
                        + " remain; give the publisher more memory",
                rowCount,
                table.getByteCount() >> 20,
                maxBytes >> 20,
                Math.max(1, table.getRowCount(RowState.STALE)));
    }
}
