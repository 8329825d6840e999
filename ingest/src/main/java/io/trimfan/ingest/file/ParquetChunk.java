package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.Validity;
import io.trimfan.core.TrimfanException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One batch of decoded Parquet columns, which it transposes into rows. */
final class ParquetChunk implements FeatureFileReader.Chunk {
    /** The current batch of a column reader. The reader allocates new arrays for each batch. */
    static final class ColumnValues {
        private final ParquetReader.Column column;
        private final int slot;
        private final ParquetElements elements;
        private final Validity rowValidity;
        private final Validity elementValidity;
        private final int @Nullable [] listOffsets;

        ColumnValues(ParquetReader.Column column, ColumnReader reader) {
            this.column = column;
            slot = column.slot();
            elements = column.type().decoder().apply(reader);
            elementValidity = reader.getLeafValidity();
            boolean isList = reader.getLayerCount() > 0;
            rowValidity = isList ? reader.getLayerValidity(0) : elementValidity;
            listOffsets = isList ? reader.getLayerOffsets(0) : null;
        }

        private void writeValue(int rowIndex, RowSink sink) {
            if (rowValidity.isNull(rowIndex)) {
                sink.setNull(slot);
            } else if (listOffsets == null) {
                elements.writeScalar(rowIndex, sink, slot);
            } else {
                writeList(listOffsets[rowIndex], listOffsets[rowIndex + 1], sink);
            }
        }

        private void writeList(int startOffset, int endOffset, RowSink sink) {
            for (int offset = startOffset; elementValidity.hasNulls() && offset < endOffset; offset++) {
                if (elementValidity.isNull(offset)) {
                    throw invalidArgument("'%s' has a null element at index %d", column.name(), offset - startOffset);
                }
            }
            elements.writeArray(startOffset, endOffset - startOffset, sink, slot);
        }
    }

    private final Path file;
    private final long firstRowNumber;
    private final int rowCount;
    private final ColumnValues[] columns;

    ParquetChunk(Path file, long firstRowNumber, int rowCount, ColumnValues[] columns) {
        this.file = file;
        this.firstRowNumber = firstRowNumber;
        this.rowCount = rowCount;
        this.columns = columns;
    }

    @Override
    public void decodeRows(RowSink sink) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            decodeRow(rowIndex, sink);
        }
    }

    private void decodeRow(int rowIndex, RowSink sink) {
        int columnIndex = 0;
        try {
            for (; columnIndex < columns.length; columnIndex++) {
                columns[columnIndex].writeValue(rowIndex, sink);
            }
            sink.finishRow();
        } catch (TrimfanException e) {
            int columnNumber = columnIndex < columns.length ? columns[columnIndex].column.number() : 0;
            sink.rejectRow(RowError.ofRow(file, firstRowNumber + rowIndex, columnNumber, e.getMessage()));
        }
    }
}
