package io.trimfan.resident;

import io.trimfan.core.catalog.Signature;

/**
 * Rows that replace whatever a table holds at their ordinals. The arrays may be longer than needed, and are valid only during the
 * call that passes the block.
 *
 * @param features the features that every row has. They are fewer than the table's, or none, if the rows lack a group or omit
 *     a feature, or if no version reads the others any more.
 * @param values from offset 0 to {@code valueSize}, each row's packed groups in the layouts of {@link ResidentFormat#createLayouts},
 *     without sizes. They have not been validated. At least {@link #PADDING_SIZE} readable bytes follow them.
 */
@SuppressWarnings("ArrayRecordComponent") // A load passes millions of rows; instances are never compared.
public record RowBlock(
        Signature features, int rowCount, int[] ordinals, long[] ids, long[] revisions, byte[] values, int valueSize) {
    public static final int PADDING_SIZE = 64;
}
