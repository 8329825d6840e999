package io.trimfan.ingest.file;

import java.util.BitSet;
import org.apache.parquet.column.ColumnReader;

/** The values of one column in one chunk: a presence bit per row, and the elements of the non-null values. */
final class ParquetValues {
    private final ParquetReader.Column column;
    private final boolean isList;
    private final ParquetElements elements;
    private final long[] presenceWords;
    private final int[] valueCountBeforeWord;

    /** The index of each non-null list's first element, followed by the element count. */
    private final int[] listOffsets;

    private final BitSet rowsWithNullElement = new BitSet();

    private long entryCount;

    /** Reads the next {@code rowCount} rows from {@code reader}. */
    ParquetValues(ParquetReader.Column column, ColumnReader reader, int rowCount) {
        this.column = column;
        isList = reader.getDescriptor().getMaxRepetitionLevel() > 0;
        elements = column.type().elementsFactory().get();
        presenceWords = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        valueCountBeforeWord = new int[presenceWords.length];
        listOffsets = new int[isList ? rowCount + 1 : 0];
        readRows(reader, rowCount);
        for (int index = 1; index < presenceWords.length; index++) {
            valueCountBeforeWord[index] = valueCountBeforeWord[index - 1] + Long.bitCount(presenceWords[index - 1]);
        }
    }

    private void readRows(ColumnReader reader, int rowCount) {
        int nonNullLevel = column.field().getNonNullLevel();
        int elementLevel = reader.getDescriptor().getMaxDefinitionLevel();
        int valueCount = 0;
        int elementCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (reader.getCurrentDefinitionLevel() < nonNullLevel) {
                // DuckDB writes one entry per element for a null array of fixed size.
                do {
                    consumeEntry(reader);
                } while (reader.getCurrentRepetitionLevel() > 0);
                continue;
            }
            presenceWords[rowIndex / Long.SIZE] |= 1L << rowIndex;
            do {
                int level = reader.getCurrentDefinitionLevel();
                if (level == elementLevel) {
                    elements.appendElement(reader);
                    elementCount++;
                } else if (level > nonNullLevel) {
                    rowsWithNullElement.set(rowIndex);
                }
                consumeEntry(reader);
            } while (reader.getCurrentRepetitionLevel() > 0);
            if (isList) {
                listOffsets[++valueCount] = elementCount;
            }
        }
    }

    private void consumeEntry(ColumnReader reader) {
        reader.consume();
        entryCount++;
    }

    /** Returns how many of the column chunk's {@code num_values} these rows have, which includes nulls and empty lists. */
    long getEntryCount() {
        return entryCount;
    }

    ParquetReader.Column getColumn() {
        return column;
    }

    boolean isList() {
        return isList;
    }

    ParquetElements getElements() {
        return elements;
    }

    long getPresenceWord(int wordIndex) {
        return presenceWords[wordIndex];
    }

    /** Returns the number of non-null values before {@code rowIndex}. */
    int countValuesBefore(int rowIndex) {
        int wordIndex = rowIndex / Long.SIZE;
        return valueCountBeforeWord[wordIndex] + Long.bitCount(presenceWords[wordIndex] & ((1L << rowIndex) - 1));
    }

    void writeValue(int rowIndex, RowSink sink) {
        int valueIndex = countValuesBefore(rowIndex);
        if ((presenceWords[rowIndex / Long.SIZE] & (1L << rowIndex)) == 0) {
            sink.setNull(column.slot());
        } else if (rowsWithNullElement.get(rowIndex)) {
            sink.rejectNullElement(column.slot(), column.field().getName());
        } else if (isList) {
            elements.writeArray(listOffsets[valueIndex], listOffsets[valueIndex + 1], sink, column.slot());
        } else {
            elements.writeScalar(valueIndex, sink, column.slot());
        }
    }
}
