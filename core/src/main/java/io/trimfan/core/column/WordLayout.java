package io.trimfan.core.column;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;

import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.lang.foreign.MemorySegment;

/**
 * The location of each candidate and pair element in a block of a {@link WordBatch}. A block is a sequence of word columns, each
 * with one 32-bit word of every row. Narrow elements may share a word. A nullable element has the high bits of its own word,
 * whose other bits are 0. The words after a block's last row are arbitrary.
 */
public final class WordLayout {
    public static final int ROW_COUNT = 64;
    public static final int COLUMN_SIZE = ROW_COUNT * Integer.BYTES;

    /** Greater than the word of every nullable element, because floats are finite. */
    public static final int NULL_WORD = Integer.MAX_VALUE;

    private final Feature[] features;

    /** By feature index, the offset in a block of the column that {@code offsets} start from. */
    private final int[] columnOffsets;

    // By feature index, in bytes, as if a row's words were contiguous.
    private final int[] offsets;
    private final int[] elementStrides;
    private int blockSize;

    public WordLayout(Signature signature) {
        features = signature.getFeatures().toArray(Feature[]::new);
        offsets = new int[features.length];
        elementStrides = new int[features.length];
        columnOffsets = new int[features.length];
        // A kernel may load from a few bytes before a column.
        blockSize = Prefetch.CACHE_LINE_SIZE;
    }

    public static boolean supportsSignature(Signature signature) {
        return signature.getFeatures().stream().allMatch(WordLayout::supportsFeature);
    }

    /** Whether {@code feature} has a form in a block that needs no scalar loop over the elements of a vector. */
    public static boolean supportsFeature(Feature feature) {
        if (!needsColumns(feature)) {
            return true;
        }
        int width = feature.type().getByteWidth();
        if (width > Integer.BYTES || (feature.nullable() && feature.type() == ValueType.INT32)) {
            return false;
        }
        return feature.dimension() == 0
                || (!feature.nullable() && (feature.scope() == Scope.CANDIDATE || width == Integer.BYTES));
    }

    /** Whether a scorer finds {@code feature} in word columns, rather than in {@link WordBatch#getTile}. */
    public static boolean needsColumns(Feature feature) {
        return feature.scope().isPerCandidate() && !feature.isVariableLength();
    }

    /** Returns the bits to invert in the word of a negative nullable element, so that words are ordered like values. */
    public static int getOrderMask(int byteWidth) {
        return byteWidth == Byte.BYTES ? 0 : Integer.MAX_VALUE & (-1 << getPaddingBitCount(byteWidth));
    }

    public static int getPaddingBitCount(int byteWidth) {
        return Integer.SIZE - byteWidth * Byte.SIZE;
    }

    /** Returns the word of the element in the low bits of {@code bits}. An {@code orderMask} of 0 keeps the element's bits. */
    public static int encodeWord(int bits, int paddingBitCount, int orderMask) {
        int word = bits << paddingBitCount;
        return word ^ ((word >> (Integer.SIZE - 1)) & orderMask);
    }

    /** Appends {@code size} bytes for the caller to use. Returns their offset in a block, which is at a cache line. */
    public int addBytes(long size) {
        int offset = blockSize;
        blockSize =
                Math.toIntExact(blockSize + Math.ceilDiv(size, Prefetch.CACHE_LINE_SIZE) * Prefetch.CACHE_LINE_SIZE);
        return offset;
    }

    /** Locates a non-nullable feature whose elements are contiguous from byte {@code offset} of a row's words, in the columns from {@code columnOffset}. */
    public void setPackedOffset(int featureIndex, int columnOffset, int offset) {
        columnOffsets[featureIndex] = columnOffset;
        offsets[featureIndex] = offset;
        elementStrides[featureIndex] = getByteWidth(featureIndex);
    }

    /** Locates a feature that has one column per element, from {@code columnOffset} of a block. */
    public void setColumnOffset(int featureIndex, int columnOffset) {
        columnOffsets[featureIndex] = columnOffset;
        offsets[featureIndex] = Integer.BYTES - getByteWidth(featureIndex);
        elementStrides[featureIndex] = Integer.BYTES;
    }

    /** Appends one column for each element of a feature. */
    public void addColumns(int featureIndex) {
        setColumnOffset(featureIndex, addBytes((long) features[featureIndex].getElementCount() * COLUMN_SIZE));
    }

    public long getBlockSize() {
        return blockSize;
    }

    /** Returns the offset in a block of the last byte of row 0's element, for {@link #getColumnOffset} and {@link #getShift}. */
    public int locateElement(int featureIndex, int elementIndex) {
        int offset =
                offsets[featureIndex] + elementIndex * elementStrides[featureIndex] + getByteWidth(featureIndex) - 1;
        return columnOffsets[featureIndex] + offset / Integer.BYTES * COLUMN_SIZE + offset % Integer.BYTES;
    }

    public static long getColumnOffset(int location) {
        return location & -Integer.BYTES;
    }

    /** Returns the left shift that moves the element at {@code location} to the high bits of its word. */
    public static int getShift(int location) {
        return (~location & (Integer.BYTES - 1)) * Byte.SIZE;
    }

    /** Copies the values of a feature from {@code tile} to the columns that {@link #addColumns} gave it in the block at {@code block}. */
    public void copyColumns(ColumnTile tile, int featureIndex, long block, boolean ordered) {
        Feature feature = features[featureIndex];
        int width = getByteWidth(featureIndex);
        int orderMask = ordered && feature.nullable() ? getOrderMask(width) : 0;
        for (int element = 0; element < feature.getElementCount(); element++) {
            long source = tile.getElementAddress(featureIndex, element);
            long column = block + getColumnOffset(locateElement(featureIndex, element));
            if (width == Integer.BYTES && !feature.nullable()) {
                MemorySegment.copy(ALL, source, ALL, column, COLUMN_SIZE);
                continue;
            }
            for (long rows = tile.getPresenceWord(featureIndex, 0); rows != 0; rows &= rows - 1, source += width) {
                int word = encodeWord(ALL.get(INT, source), getPaddingBitCount(width), orderMask);
                ALL.set(INT, column + (long) Long.numberOfTrailingZeros(rows) * Integer.BYTES, word);
            }
        }
    }

    private int getByteWidth(int featureIndex) {
        return features[featureIndex].type().getByteWidth();
    }
}
