package io.trimfan.reuse.leaf;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.trimfan.core.Bytes;
import io.trimfan.core.NativeMemory;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.RowDigest;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/** One reuse payload, validated, with its inline rows converted to the form of cached ones. Reusable; not thread-safe. */
final class ReuseFrame {
    private final RowConverter converter = new RowConverter();
    private final byte[] digest = new byte[RowDigest.SIZE];
    private MemorySegment sharedColumns = MemorySegment.NULL;
    private long journalPosition;
    private final BitSet inlineRows = new BitSet();
    /** The inline rows that the leaf has derived. They may be wrong until the digest has been verified. */
    private final BitSet derivedRows = new BitSet();

    private int rowCount;
    private int inlineCount;

    /** A heap copy of everything after the shared columns. */
    private byte[] bytes = new byte[0];

    private int deltaOffset;
    private int deltaEnd;
    private long[] inlineAddresses = new long[0];
    private long[] hashes = new long[0];
    private int[] convertedOffsets = new int[0];
    private MemorySegment convertedRows = MemorySegment.NULL;

    /**
     * Reads {@code payload}, which must stay valid while the shared columns are in use.
     *
     * @throws TrimfanException if the payload is malformed
     */
    void parsePayload(MemorySegment payload, int newRowCount, RowLayout layout, int tag) {
        rowCount = newRowCount;
        long availableSize = payload.byteSize() - ReuseFormat.HEADER_SIZE - ReuseFormat.getBitSetSize(rowCount);
        int columnSize = availableSize < 0 ? -1 : payload.get(NativeMemory.INT, ReuseFormat.COLUMN_SIZE_OFFSET);
        if (rowCount < 1 || rowCount > ReuseFormat.MAX_INDEX_COUNT || columnSize < 0 || columnSize > availableSize) {
            throw invalidArgument(
                    "reuse payload of %d bytes cannot hold rowCount=%d and columnSize=%d",
                    payload.byteSize(), rowCount, columnSize);
        }
        MemorySegment.copy(payload, JAVA_BYTE, 0, digest, 0, digest.length);
        journalPosition = payload.get(NativeMemory.LONG, ReuseFormat.POSITION_OFFSET);
        sharedColumns = payload.asSlice(ReuseFormat.HEADER_SIZE, columnSize);

        long rowPartOffset = (long) ReuseFormat.HEADER_SIZE + columnSize;
        int size = Bytes.checkSize(payload.byteSize() - rowPartOffset);
        bytes = Bytes.ensureCapacity(bytes, (long) size + Long.BYTES);
        MemorySegment.copy(payload, JAVA_BYTE, rowPartOffset, bytes, 0, size);
        int bitSetSize = ReuseFormat.getBitSetSize(rowCount);
        readInlineRows(bitSetSize);
        inlineCount = inlineRows.cardinality();
        int hashEnd = bitSetSize + (rowCount - inlineCount) * ReuseFormat.HASH_SIZE;
        if (inlineRows.length() > rowCount || hashEnd > size) {
            throw invalidArgument("reuse payload of rowCount=%d has a padding bit set, or lacks hashes", rowCount);
        }
        hashes = Longs.ensureCapacity(hashes, rowCount, rowCount / 4);
        readHashes(bitSetSize, rowCount - inlineCount);
        convertRows(hashEnd, size, layout, tag);
    }

    boolean matchesDigest(byte[] other) {
        return Arrays.equals(digest, other);
    }

    long getJournalPosition() {
        return journalPosition;
    }

    /** Returns the plain payload of the user, context and pair features, which is not validated yet. */
    MemorySegment getSharedColumns() {
        return sharedColumns;
    }

    BitSet getInlineRows() {
        return inlineRows;
    }

    int getRowCount() {
        return rowCount;
    }

    int getInlineCount() {
        return inlineCount;
    }

    /** Returns the address of the {@code index}-th inline row. */
    long getInlineRow(int index) {
        return inlineAddresses[index];
    }

    /** Returns an array that starts with the hashes of the rows that are not inline. */
    long[] getHashes() {
        return hashes;
    }

    boolean hasDelta() {
        return deltaOffset != deltaEnd;
    }

    /** Returns a view of the bytes after the inline rows, which are not validated yet. */
    ByteBuffer getDelta() {
        return ByteBuffer.wrap(bytes, deltaOffset, deltaEnd - deltaOffset).order(ByteOrder.LITTLE_ENDIAN);
    }

    BitSet getDerivedRows() {
        return derivedRows;
    }

    /** Writes the hashes of {@code rows}, none of which is inline, to the start of {@code target}. */
    void copyHashes(BitSet rows, long[] target) {
        int nextInlineRow = inlineRows.nextSetBit(0);
        int skippedCount = 0;
        for (int row = rows.nextSetBit(0), index = 0; row >= 0; row = rows.nextSetBit(row + 1), index++) {
            for (; nextInlineRow >= 0 && nextInlineRow < row; skippedCount++) {
                nextInlineRow = inlineRows.nextSetBit(nextInlineRow + 1);
            }
            target[index] = hashes[row - skippedCount];
        }
    }

    /** Makes {@code rows} inline. They are at {@code offsets} from {@code address}. */
    void addDerivedRows(BitSet rows, long address, long[] offsets) {
        int convertedCount = 0;
        int derivedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int inlineIndex = convertedCount + derivedCount;
            if (inlineRows.get(row)) {
                inlineAddresses[inlineIndex] = convertedRows.address() + convertedOffsets[convertedCount++];
            } else if (rows.get(row)) {
                inlineAddresses[inlineIndex] = address + offsets[derivedCount++];
            } else {
                hashes[row - inlineIndex] = hashes[row - convertedCount];
            }
        }
        derivedRows.or(rows);
        inlineRows.or(rows);
        inlineCount += derivedCount;
    }

    /** Leaves no row to be inserted into the cache. */
    void discardInlineRows() {
        inlineCount = 0;
    }

    /** Loads the slots that an insertion of the inline rows reads. It overwrites the hashes. */
    void prefetchInlineSlots(RowIndex rowIndex, int tag) {
        for (int index = 0; index < inlineCount; index++) {
            hashes[index] = RowMemory.getHash(getInlineRow(index));
        }
        rowIndex.prefetchSlots(tag, hashes, 0, inlineCount, hashes);
    }

    long getRetainedSize() {
        return bytes.length + 2 * convertedRows.byteSize();
    }

    private void readInlineRows(int size) {
        inlineRows.clear();
        derivedRows.clear();
        for (int bit = 0; bit < size * Byte.SIZE; bit += Long.SIZE) {
            long word = Bytes.getBits(bytes, bit / Byte.SIZE, size * Byte.SIZE - bit);
            for (; word != 0; word &= word - 1) {
                inlineRows.set(bit + Long.numberOfTrailingZeros(word));
            }
        }
    }

    private void readHashes(int offset, int count) {

        for (int index = 0; index < count; index++) {
            hashes[index] = Bytes.getLong(bytes, offset + index * ReuseFormat.HASH_SIZE) & ReuseFormat.HASH_MASK;
        }
    }

    private void convertRows(int start, int end, RowLayout layout, int tag) {
        convertedOffsets = Ints.ensureCapacity(convertedOffsets, inlineCount, inlineCount / 4);
        converter.reset(bytes, start, end);
        for (int index = 0; index < inlineCount; index++) {
            convertedOffsets[index] = converter.convertRow(layout, tag);
        }
        convertedRows = converter.finish(convertedRows);
        inlineAddresses = Longs.ensureCapacity(inlineAddresses, rowCount, rowCount / 4);
        for (int index = 0; index < inlineCount; index++) {
            inlineAddresses[index] = convertedRows.address() + convertedOffsets[index];
        }
        deltaOffset = converter.getInputOffset();
        deltaEnd = end;
    }
}
