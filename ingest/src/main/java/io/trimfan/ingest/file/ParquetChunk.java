package io.trimfan.ingest.file;

import io.trimfan.core.TrimfanException;
import io.trimfan.ingest.file.ParquetReader.IndexColumn;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Consecutive values of each column, which it transposes into rows. */
final class ParquetChunk implements FeatureFileReader.Chunk {
    /*
     * Visiting 1,400 columns for each row misses the cache on most of them. So the values of a few rows are first
     * gathered column by column into one RowEntries per row, which also drops the nulls of sparse columns.
     */
    private static final int TILE_ROW_COUNT = Long.SIZE;

    /** The values of one row in column order. A negative index is the complement of a column that is read directly. */
    private static final class RowEntries {
        private final int[] columnIndices;
        private final long[] numberBits;
        private int count;

        RowEntries(int columnCount) {
            columnIndices = new int[columnCount];
            numberBits = new long[columnCount];
        }

        void addEntry(int columnIndex, long bits) {
            columnIndices[count] = columnIndex;
            numberBits[count++] = bits;
        }
    }

    private final Path file;
    private final long firstRowNumber;
    private final int rowCount;
    private final ParquetValues[] columns;
    private final @Nullable IndexColumn indexColumn;
    private final int[] slots;
    private final boolean[] isReal;

    ParquetChunk(
            Path file, long firstRowNumber, int rowCount, ParquetValues[] columns, @Nullable IndexColumn indexColumn) {
        this.file = file;
        this.firstRowNumber = firstRowNumber;
        this.rowCount = rowCount;
        this.columns = columns;
        this.indexColumn = indexColumn;
        slots = new int[columns.length];
        isReal = new boolean[columns.length];
        for (int index = 0; index < columns.length; index++) {
            slots[index] = columns[index].getColumn().slot();
            isReal[index] = columns[index].getElements() instanceof ParquetElements.Reals;
        }
    }

    @Override
    public void decodeRows(RowSink sink) {
        RowEntries[] tile = new RowEntries[TILE_ROW_COUNT];
        Arrays.setAll(tile, _ -> new RowEntries(columns.length));
        for (int firstRowIndex = 0; firstRowIndex < rowCount; firstRowIndex += TILE_ROW_COUNT) {
            int tileRowCount = Math.min(TILE_ROW_COUNT, rowCount - firstRowIndex);
            for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
                gatherColumn(columnIndex, firstRowIndex, tileRowCount, sink.isNullByDefault(slots[columnIndex]), tile);
            }
            for (int offset = 0; offset < tileRowCount; offset++) {
                decodeRow(firstRowIndex + offset, tile[offset], sink);
                tile[offset].count = 0;
            }
        }
    }

    private void gatherColumn(
            int columnIndex, int firstRowIndex, int tileRowCount, boolean omitNulls, RowEntries[] tile) {
        ParquetValues column = columns[columnIndex];
        long presence = column.getPresenceWord(firstRowIndex / Long.SIZE);
        int index = column.countValuesBefore(firstRowIndex);
        for (long rows = omitNulls ? presence : -1L >>> (Long.SIZE - tileRowCount); rows != 0; rows &= rows - 1) {
            int offset = Long.numberOfTrailingZeros(rows);
            boolean isScalar = (presence & (1L << offset)) != 0 && !column.isList();
            if (isScalar && column.getElements() instanceof ParquetElements.Reals reals) {
                int entryIndex = reals.mayBeRoundedInteger(index) ? ~columnIndex : columnIndex;
                tile[offset].addEntry(entryIndex, Double.doubleToRawLongBits(reals.getDouble(index++)));
            } else if (isScalar && column.getElements() instanceof ParquetElements.Integers integers) {
                tile[offset].addEntry(columnIndex, integers.getLong(index++));
            } else {
                tile[offset].addEntry(~columnIndex, 0);
            }
        }
    }

    private void decodeRow(int rowIndex, RowEntries entries, RowSink sink) {
        int columnIndex = 0;
        try {
            for (int index = 0; index < entries.count; index++) {
                columnIndex = entries.columnIndices[index];
                if (columnIndex < 0) {
                    columnIndex = ~columnIndex;
                    columns[columnIndex].writeValue(rowIndex, sink);
                } else if (isReal[columnIndex]) {
                    sink.setDouble(slots[columnIndex], Double.longBitsToDouble(entries.numberBits[index]));
                } else {
                    sink.setLong(slots[columnIndex], entries.numberBits[index]);
                }
            }
            columnIndex = columns.length;
            if (indexColumn != null) {
                sink.setLong(indexColumn.slot(), indexColumn.index().getValue(firstRowNumber - 1 + rowIndex));
            }
            sink.finishRow();
        } catch (TrimfanException e) {
            int columnNumber = columnIndex < columns.length
                    ? columns[columnIndex].getColumn().field().number()
                    : 0;
            sink.rejectRow(RowError.ofRow(file, firstRowNumber + rowIndex, columnNumber, e.getMessage()));
        }
    }
}
