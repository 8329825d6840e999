package io.trimfan.resident.table;

import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.ImmutableIntArray;
import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowDigest;
import java.lang.foreign.MemorySegment;
import java.util.List;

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

    /** Returns the validated indexes at the end of {@code payload}, of the candidate features that its columns supply. */
    static ImmutableIntArray readSuppliedIndexes(MemorySegment payload, Signature signature) {
        long size = payload.byteSize();
        int count = size < ResidentFormat.HEADER_SIZE ? 0 : payload.get(INT, ResidentFormat.SUPPLIED_COUNT_OFFSET);
        if (count == 0) {
            return ImmutableIntArray.of();
        }
        if (count < 0 || count > (size - ResidentFormat.HEADER_SIZE) / Integer.BYTES) {
            throw invalidArgument("resident payload of %d bytes cannot have %d supplied features", size, count);
        }
        int[] indexes = payload.asSlice(size - (long) count * Integer.BYTES).toArray(INT);
        List<Feature> features = signature.getFeatures();
        for (int position = 0, previous = -1; position < count; previous = indexes[position++]) {
            int index = indexes[position];
            if (index <= previous
                    || index >= features.size()
                    || features.get(index).scope() != Scope.CANDIDATE) {
                throw invalidArgument(
                        "resident payload supplies feature index %d, expected one of a candidate feature above %d",
                        index, previous);
            }
        }
        return ImmutableIntArray.copyOf(indexes);
    }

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
