package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.NullColumns;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.OutputLink;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/** Equals {@link LinearScorer} for a {@link WordBatch}. */
final class WordLinearScorer extends WordScorer {
    private final LinearColumns columns;
    private final float bias;
    private final OutputLink link;
    private final MemorySegment blockSums = NativeMemory.allocateAligned(WordLayout.COLUMN_SIZE);
    private final ListAdder listAdder = new ListAdder();
    private final int[] locations;

    /** The nullable float32 columns, which their kernel resets, and the other nullable ones. */
    private final NullColumns floatColumns;

    private final NullColumns narrowColumns;

    /** The end of each run of columns that are equal in type and nullability. */
    private final int[] runEnds;

    private float initialSum;

    WordLinearScorer(LinearColumns columns, float bias, OutputLink link) {
        super(false);
        this.link = link;
        this.columns = columns;
        this.bias = bias;
        locations = new int[columns.weights.length];
        floatColumns = new NullColumns(locations.length);
        narrowColumns = new NullColumns(locations.length);
        runEnds = IntStream.rangeClosed(1, locations.length)
                .filter(end -> end == columns.weights.length
                        || columns.types[end] != columns.types[end - 1]
                        || columns.terms[end].nullable != columns.terms[end - 1].nullable)
                .toArray();
    }

    @Override
    void locateInputs(WordLayout layout) {
        floatColumns.clear();
        narrowColumns.clear();
        for (int column = 0; column < locations.length; column++) {
            locations[column] = layout.locateElement(columns.featureIndexes[column], columns.elementIndexes[column]);
            if (columns.terms[column].nullable && columns.types[column] == ValueType.FLOAT32) {
                floatColumns.addColumn(locations[column], Float.floatToRawIntBits(columns.nullValues[column]));
            } else if (columns.terms[column].nullable && columns.types[column] != null) {
                narrowColumns.addColumn(locations[column], WordLayout.NULL_WORD);
            }
        }
    }

    @Override
    void resetBlock(long block, boolean isFirstLoad) {
        if (isFirstLoad) {
            floatColumns.fillColumns(block);
        }
        narrowColumns.fillColumns(block);
    }

    @Override
    void startBatch(ColumnTile tile) {
        initialSum = columns.sumRequestTerms(tile, bias);
    }

    @Override
    void scoreBlock(long block, ColumnTile tile, float[] scores, int firstRow) {
        long sums = blockSums.address();
        ScalarKernels.fillFloats(sums, WordLayout.ROW_COUNT, initialSum);
        int from = 0;
        for (int to : runEnds) {
            addRun(block, tile, from, to, sums);
            from = to;
        }
        ScalarKernels.applyLink(link, sums, scores, firstRow, tile.getRowCount());
    }

    private void addRun(long block, ColumnTile tile, int from, int to, long sums) {
        ValueType type = columns.types[from];
        boolean nullable = columns.terms[from].nullable;
        if (type == null) {
            for (int column = from; column < to; column++) {
                listAdder.addLists(tile, columns.terms[column], sums);
            }
        } else if (type == ValueType.FLOAT16) {
            int maxWord = nullable ? WordLayout.NULL_WORD - 1 : Integer.MAX_VALUE;
            WordKernels.addFloat16(block, locations, columns, from, to, maxWord, sums);
        } else if (nullable && type != ValueType.FLOAT32) {
            WordKernels.addNullableBytes(block, locations, columns, from, to, sums);
        } else {
            for (int strip = 0; strip < tile.getRowCount() * Integer.BYTES; strip += WordKernels.STRIP_SIZE) {
                if (type == ValueType.FLOAT32) {
                    WordKernels.addFloat32(block + strip, locations, columns, from, to, nullable, sums + strip);
                } else {
                    WordKernels.addIntegers(block + strip, locations, columns, from, to, sums + strip);
                }
            }
        }
    }
}
