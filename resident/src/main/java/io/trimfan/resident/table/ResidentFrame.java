package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.trimfan.core.Bytes;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowDigest;
import java.lang.foreign.MemorySegment;

/** The parts of one resident payload. Reusable; not thread-safe. */
final class ResidentFrame {
    private final RowDigest digest = new RowDigest();
    private int rowCount;
    private int inlineRowCount;
    private int inlineSize;
    private int[] ordinals = new int[0];
    private byte[] inlineRows = new byte[0];

    /** The keys in the first table, and in the latest other one. */
    final RowKeys keys = new RowKeys();

    final RowKeys otherKeys = new RowKeys();

    /** Returns a view of the payload's user, context and pair columns. Neither they nor the inline rows are validated yet. */
    MemorySegment parsePayload(MemorySegment payload, int newRowCount) {
        if (newRowCount < 0 || newRowCount > ResidentFormat.MAX_ROW_COUNT) {
            throw invalidArgument(
                    "resident payload has rowCount=%d, expected 0 to %d", newRowCount, ResidentFormat.MAX_ROW_COUNT);
        }
        int size = Bytes.checkSize(payload.byteSize());
        int columnOffset = ResidentFormat.HEADER_SIZE + newRowCount * Integer.BYTES;
        if (size < columnOffset) {
            throw invalidArgument("resident payload of %d bytes ends before its %d ordinals", size, newRowCount);
        }
        int columnSize = payload.get(INT, ResidentFormat.COLUMN_SIZE_OFFSET);
        if (columnSize < 0 || columnSize > size - columnOffset) {
            throw invalidArgument(
                    "resident payload has %d bytes of columns, expected 0 to %d", columnSize, size - columnOffset);
        }
        rowCount = newRowCount;
        if (ordinals.length < rowCount) {
            ordinals = new int[rowCount + rowCount / 4];
        }
        keys.reserveRows(rowCount);
        otherKeys.reserveRows(rowCount);
        MemorySegment.copy(payload, INT, ResidentFormat.HEADER_SIZE, ordinals, 0, rowCount);
        int inlineCount = 0;
        for (int row = 0; row < newRowCount; row++) {
            inlineCount += ordinals[row] >>> (Integer.SIZE - 1);
        }
        inlineRowCount = inlineCount;
        inlineSize = size - columnOffset - columnSize;
        inlineRows = Bytes.ensureCapacity(inlineRows, (long) inlineSize + Long.BYTES);
        MemorySegment.copy(payload, JAVA_BYTE, size - inlineSize, inlineRows, 0, inlineSize);
        return payload.asSlice(columnOffset, columnSize);
    }

    /** Validates the inline rows. */
    void convertInlineRows(RowConverter converter, RowBuffer output) {
        converter.convertRows(inlineRows, inlineSize, inlineRowCount, RowTags.INLINE_TAG, output);
    }

    /** Whether {@link #keys} are those that the payload names. */
    boolean verifyKeys(MemorySegment payload) {
        digest.computeDigest(keys.ids, keys.revisions, rowCount);
        return digest.matches(payload, 0);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Counts every negative ordinal. No table has those other than {@link ResidentFormat#INLINE}. */
    int getInlineRowCount() {
        return inlineRowCount;
    }

    int getInlineSize() {
        return inlineSize;
    }

    int[] getOrdinals() {
        return ordinals;
    }
}
