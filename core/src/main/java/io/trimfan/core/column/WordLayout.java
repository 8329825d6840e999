package io.trimfan.core.column;

import static io.trimfan.core.NativeMemory.ALL;
import static io.trimfan.core.NativeMemory.INT;
import static io.trimfan.core.NativeMemory.boundAddress;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The location of each candidate and pair element in a block of a {@link WordBatch}. A block is a sequence of word columns, each
 * with one 32-bit word of every row. Narrow elements may share a word. A nullable element has the high bits of its own word,
 * whose other bits are 0, or that word is {@link #NULL_WORD}. The words after a block's last row are arbitrary.
 */
public final class WordLayout {
    public static final int ROW_COUNT = 64;
    public static final int COLUMN_SIZE = ROW_COUNT * Integer.BYTES;

    /** Greater than the word of every nullable element, because floats are finite. */
    public static final int NULL_WORD = Integer.MAX_VALUE;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    private final Feature[] features;

    // By feature index, in bytes, as if a row's words were contiguous.
    private final int[] offsets;
    private final int[] elementStrides;
    private int columnCount;

    /** Starts a layout whose first {@code packedColumnCount} columns, at least 1, are for {@link #setPackedOffset}. */
    public WordLayout(Signature signature, int packedColumnCount) {
        features = signature.getFeatures().toArray(Feature[]::new);
        offsets = new int[features.length];
        elementStrides = new int[features.length];
        columnCount = packedColumnCount;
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

    public static void fillWithNulls(long address, int columnCount) {
        IntVector nulls = IntVector.broadcast(INTS, NULL_WORD);
        long end = address + (long) columnCount * COLUMN_SIZE;
        for (long column = address; column != end; column += COLUMN_SIZE) {
            for (int offset = 0; offset < COLUMN_SIZE; offset += INTS.vectorByteSize()) {
                nulls.intoMemorySegment(ALL, boundAddress(column) + offset, LITTLE_ENDIAN);
            }
        }
    }

    /** Appends columns for {@link #setPackedOffset}, and returns the offset in a row of the first. */
    public int addPackedColumns(int count) {
        columnCount += count;
        return (columnCount - count) * Integer.BYTES;
    }

    /** Locates a non-nullable feature whose elements are contiguous from byte {@code offset} of a row. */
    public void setPackedOffset(int featureIndex, int offset) {
        offsets[featureIndex] = offset;
        elementStrides[featureIndex] = getByteWidth(featureIndex);
    }

    /** Appends one column for each element of a feature. */
    public void addColumns(int featureIndex) {
        offsets[featureIndex] = (columnCount + 1) * Integer.BYTES - getByteWidth(featureIndex);
        elementStrides[featureIndex] = Integer.BYTES;
        columnCount += features[featureIndex].getElementCount();
    }

    public long getBlockSize() {
        return (long) columnCount * COLUMN_SIZE;
    }

    /** Returns the offset in a row of the element's last byte, for {@link #getColumnOffset} and {@link #getShift}. */
    public int locateElement(int featureIndex, int elementIndex) {
        return offsets[featureIndex] + elementIndex * elementStrides[featureIndex] + getByteWidth(featureIndex) - 1;
    }

    public static long getColumnOffset(int location) {
        return (long) (location >>> 2) * COLUMN_SIZE;
    }

    /** Returns the left shift that moves the element at {@code location} to the high bits of its word. */
    public static int getShift(int location) {
        return (~location & (Integer.BYTES - 1)) * Byte.SIZE;
    }

    /** Copies a feature from {@code tile} to the columns that {@link #addColumns} gave it in the block at {@code block}. */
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
            fillWithNulls(column, 1);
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
