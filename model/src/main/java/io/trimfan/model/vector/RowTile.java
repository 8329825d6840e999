package io.trimfan.model.vector;

import static java.util.Objects.requireNonNull;

import io.trimfan.core.Prefetch;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A cursor over consecutive ranges of a batch's rows. It bounds the scratch memory of a tree scorer. */
final class RowTile {
    private final int maxRowCount;
    private final int firstCandidateFeatureIndex;

    /** Per feature, the number of non-null values in the rows before this tile. */
    private final int[] firstValueIndexes;

    /** By {@link InputColumn#stringIndex}. */
    private final StringCursor[] strings;

    private @Nullable ColumnBatch batch;
    private int firstRow;
    private int rowCount;

    /** Requires that {@code maxRowCount} is a multiple of 64. */
    RowTile(Signature signature, InputColumn[] inputs, int maxRowCount) {
        this.maxRowCount = maxRowCount;
        firstCandidateFeatureIndex = (int) signature.getFeatures().stream()
                .filter(feature -> !feature.scope().isPerCandidate())
                .count();
        firstValueIndexes = new int[signature.getFeatures().size()];
        strings = Arrays.stream(inputs)
                .filter(input -> input.stringIndex() >= 0)
                .map(input -> new StringCursor(input.featureIndex(), requireNonNull(input.dictionary()), maxRowCount))
                .toArray(StringCursor[]::new);
    }

    /** Moves to the first tile of {@code newBatch}, which must have a row. */
    void moveToFirst(ColumnBatch newBatch) {
        if (firstRow > 0) {
            Arrays.fill(firstValueIndexes, 0);
        }
        batch = newBatch;
        firstRow = 0;
        rowCount = Math.min(maxRowCount, newBatch.getRowCount());
        for (StringCursor cursor : strings) {
            cursor.moveToFirst(newBatch);
        }
        encodeStrings();
    }

    /** Moves to the next tile, or returns false if this is the last. */
    boolean moveToNext() {
        int remainingRowCount = getBatch().getRowCount() - firstRow - rowCount;
        if (remainingRowCount == 0) {
            return false;
        }
        for (int featureIndex = firstCandidateFeatureIndex; featureIndex < firstValueIndexes.length; featureIndex++) {
            firstValueIndexes[featureIndex] += countTileValues(featureIndex);
        }
        firstRow += rowCount;
        rowCount = Math.min(maxRowCount, remainingRowCount);
        encodeStrings();
        return true;
    }

    // A user or context column has its only value in the first tile, and later tiles leave its code as it is.
    private void encodeStrings() {
        for (StringCursor cursor : strings) {
            cursor.encodeStrings(getSegment(), countTileValues(cursor.getFeatureIndex()));
        }
    }

    private int countTileValues(int featureIndex) {
        int valueCount = 0;
        for (int word = 0; word < getWordCount(); word++) {
            valueCount += Long.bitCount(getPresenceWord(featureIndex, word));
        }
        return valueCount;
    }

    MemorySegment getSegment() {
        return getBatch().getSegment();
    }

    int getFirstRow() {
        return firstRow;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the number of longs in a bitset of this tile's rows. */
    int getWordCount() {
        return Bitsets.countWords(rowCount);
    }

    /** Returns the number of non-null values of a feature in the whole batch. */
    int getValueCount(int featureIndex) {
        return getBatch().getValueCount(featureIndex);
    }

    /** Returns 64 presence bits of a candidate or pair feature, where word 0 starts at this tile's first row. */
    long getPresenceWord(int featureIndex, int word) {
        return getBatch().getPresenceWord(featureIndex, (firstRow >>> 6) + word);
    }

    /** Returns the segment offset of one element of the first non-null value that this tile's rows see. */
    long getElementOffset(int featureIndex, int elementIndex, int byteWidth) {
        int index = elementIndex * getValueCount(featureIndex) + firstValueIndexes[featureIndex];
        return getBatch().getValueOffset(featureIndex) + (long) index * byteWidth;
    }

    /** Loads the tables that {@link #getElementOffset} reads. */
    void prefetchOffsets() {
        long sum = 0;
        for (int index = 0; index < firstValueIndexes.length; index += Prefetch.CACHE_LINE_SIZE / Integer.BYTES) {
            sum += getElementOffset(index, 0, Byte.BYTES);
        }
        Prefetch.consumeSum(sum);
    }

    /**
     * Writes the input's value in each row, NaN if missing, to {@code values} from {@code firstIndex}. Returns the number
     * of rows, which is 1 for a user or context feature.
     */
    int decodeColumn(InputColumn input, double[] values, int firstIndex) {
        int featureIndex = input.featureIndex();
        long offset = getElementOffset(
                featureIndex, input.elementIndex(), input.type().getByteWidth());
        if (!input.perCandidate()) {
            values[firstIndex] = getValueCount(featureIndex) == 0 ? Double.NaN : readValue(input, offset, 0);
            return 1;
        }
        Arrays.fill(values, firstIndex, firstIndex + rowCount, Double.NaN);
        int valueIndex = 0;
        for (int word = 0; word < getWordCount(); word++) {
            for (long rows = getPresenceWord(featureIndex, word); rows != 0; rows &= rows - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(rows);
                values[firstIndex + row] = readValue(input, offset, valueIndex++);
            }
        }
        return rowCount;
    }

    /** Returns what tree nodes read for a non-null value of this tile. {@code offset} is from {@link #getElementOffset}. */
    double readValue(InputColumn input, long offset, int valueIndex) {
        return input.stringIndex() < 0
                ? input.readValue(getSegment(), offset, valueIndex)
                : strings[input.stringIndex()].getCode(valueIndex);
    }

    ColumnBatch getBatch() {
        return requireNonNull(batch);
    }
}
