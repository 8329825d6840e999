package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.OutputLink;
import java.lang.foreign.MemorySegment;

/**
 * Scores a linear model one column at a time, with one row per lane, so each row's additions keep the reference order.
 * User and context columns come first in that order, and are summed once for all rows. One kernel call adds a run of
 * columns of the same type, so that small tiles cost no more per row than large ones.
 */
final class LinearScorer implements BatchScorer {
    private static final int FLOATS_SIZE = ColumnTile.MAX_ROW_COUNT * Float.BYTES + ColumnTile.PADDING_SIZE;

    private final LinearColumns columns;
    private final float bias;
    private final OutputLink link;
    private final ListAdder listAdder = new ListAdder();
    private final MemorySegment sums = NativeMemory.allocateAligned(FLOATS_SIZE);
    private final MemorySegment convertedValues = NativeMemory.allocateAligned(FLOATS_SIZE);

    // By candidate or pair column, in the current tile.
    private final long[] addresses;
    private final long[] presenceBitAddresses;

    private final long[] convertedAddress = new long[1];
    private final float[] unitWeight = {1};

    LinearScorer(LinearColumns columns, float bias, OutputLink link) {
        this.columns = columns;
        this.bias = bias;
        this.link = link;
        addresses = new long[columns.weights.length];
        presenceBitAddresses = new long[columns.weights.length];
    }

    @Override
    public void scoreBatch(TiledBatch batch, float[] scores) {
        float requestSum = 0;
        for (int firstRow = 0; firstRow < batch.getRowCount(); ) {
            ColumnTile tile = batch.loadTile(firstRow, batch.getPreferredTileRowCount());
            if (firstRow == 0) {
                requestSum = columns.sumRequestTerms(tile, bias);
            }
            ScalarKernels.fillFloats(sums.address(), tile.getRowCount(), requestSum);
            addColumns(tile);
            ScalarKernels.applyLink(link, sums.address(), scores, firstRow, tile.getRowCount());
            firstRow += tile.getRowCount();
        }
    }

    private void addColumns(ColumnTile tile) {
        int firstColumn = 0;
        boolean runHasNulls = false;
        for (int column = 0; column < addresses.length; column++) {
            int featureIndex = columns.featureIndexes[column];
            addresses[column] = tile.getElementAddress(featureIndex, columns.elementIndexes[column]);
            presenceBitAddresses[column] = tile.getPresenceBitAddress(featureIndex);
            boolean hasNulls = tile.getValueCount(featureIndex) < tile.getRowCount();
            if (hasNulls != runHasNulls || columns.types[column] != columns.types[firstColumn]) {
                addRun(tile, firstColumn, column, runHasNulls);
                firstColumn = column;
                runHasNulls = hasNulls;
            }
        }
        addRun(tile, firstColumn, addresses.length, runHasNulls);
    }

    private void addRun(ColumnTile tile, int fromColumn, int toColumn, boolean hasNulls) {
        if (fromColumn == toColumn) {
            return;
        }
        ValueType type = columns.types[fromColumn];
        if (type == null) {
            for (int column = fromColumn; column < toColumn; column++) {
                listAdder.addLists(tile, columns.terms[column], sums.address());
            }
        } else if (!hasNulls) {
            addValues(type, addresses, columns.weights, fromColumn, toColumn, sums, tile.getRowCount());
        } else if (type == ValueType.FLOAT32) {
            addNullableFloats(fromColumn, toColumn, tile.getRowCount());
        } else {
            for (int column = fromColumn; column < toColumn; column++) {
                convertColumn(column, type, tile.getValueCount(columns.featureIndexes[column]));
                addNullableFloats(column, column + 1, tile.getRowCount());
            }
        }
    }

    private static void addValues(
            ValueType type, long[] addresses, float[] weights, int from, int to, MemorySegment target, int count) {
        switch (type) {
            case BOOL, INT8 -> LinearKernels.addInt8(addresses, weights, from, to, target.address(), count);
            case FLOAT16 -> LinearKernels.addFloat16(addresses, weights, from, to, target.address(), count);
            case FLOAT32 -> LinearKernels.addFloat32(addresses, weights, from, to, target.address(), count);
            case INT32 -> LinearKernels.addInt32(addresses, weights, from, to, target.address(), count);
            case INT64 -> ScalarKernels.addInt64(addresses, weights, from, to, target.address(), count);
            case FLOAT64 -> ScalarKernels.addFloat64(addresses, weights, from, to, target.address(), count);
            case STRING -> throw new IllegalArgumentException("type=string has no numeric value");
        }
    }

    private void addNullableFloats(int fromColumn, int toColumn, int rowCount) {
        LinearKernels.addNullableFloat32(
                addresses,
                presenceBitAddresses,
                columns.nullValues,
                columns.weights,
                fromColumn,
                toColumn,
                sums.address(),
                rowCount);
    }

    /** Points a column at a copy of its values as floats. */
    private void convertColumn(int column, ValueType type, int valueCount) {
        // -0.0 + 1 * value is exactly value.
        ScalarKernels.fillFloats(convertedValues.address(), valueCount, -0.0f);
        convertedAddress[0] = addresses[column];
        addValues(type, convertedAddress, unitWeight, 0, 1, convertedValues, valueCount);
        addresses[column] = convertedValues.address();
    }
}
