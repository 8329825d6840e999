package io.trimfan.ingest.file;

import java.util.Arrays;

/** The elements of one column in one batch, in one of the three forms that a {@link RowSink} accepts. */
interface ParquetElements {
    void writeScalar(int index, RowSink sink, int slot);

    void writeArray(int offset, int length, RowSink sink, int slot);

    interface Integers extends ParquetElements {
        long getLong(int index);

        @Override
        default void writeScalar(int index, RowSink sink, int slot) {
            sink.setLong(slot, getLong(index));
        }

        @Override
        default void writeArray(int offset, int length, RowSink sink, int slot) {
            long[] values = new long[length];
            Arrays.setAll(values, index -> getLong(offset + index));
            sink.setLongs(slot, values);
        }
    }

    interface Reals extends ParquetElements {
        double getDouble(int index);

        @Override
        default void writeScalar(int index, RowSink sink, int slot) {
            sink.setDouble(slot, getDouble(index));
        }

        @Override
        default void writeArray(int offset, int length, RowSink sink, int slot) {
            double[] values = new double[length];
            Arrays.setAll(values, index -> getDouble(offset + index));
            sink.setDoubles(slot, values);
        }
    }

    interface Texts extends ParquetElements {
        String getText(int index);

        @Override
        default void writeScalar(int index, RowSink sink, int slot) {
            sink.setText(slot, getText(index));
        }

        @Override
        default void writeArray(int offset, int length, RowSink sink, int slot) {
            String[] texts = new String[length];
            Arrays.setAll(texts, index -> getText(offset + index));
            sink.setTexts(slot, texts);
        }
    }
}
