package io.trimfan.ingest.file;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.ElementCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.ColumnReader;

/** The non-null elements of one column in one chunk, in one of the three forms that a {@link RowSink} accepts. */
sealed interface ParquetElements {
    int MIN_GROWTH = 64;

    /** Appends the reader's current value. */
    void appendElement(ColumnReader reader);

    void writeScalar(int index, RowSink sink, int slot);

    void writeArray(int startIndex, int endIndex, RowSink sink, int slot);

    final class Integers implements ParquetElements {
        private final ToLongFunction<ColumnReader> decoder;
        private long[] values = new long[0];
        private int count;

        Integers(ToLongFunction<ColumnReader> decoder) {
            this.decoder = decoder;
        }

        @Override
        public void appendElement(ColumnReader reader) {
            values = Longs.ensureCapacity(values, count + 1, count + MIN_GROWTH);
            values[count++] = decoder.applyAsLong(reader);
        }

        long getLong(int index) {
            return values[index];
        }

        @Override
        public void writeScalar(int index, RowSink sink, int slot) {
            sink.setLong(slot, values[index]);
        }

        @Override
        public void writeArray(int startIndex, int endIndex, RowSink sink, int slot) {
            sink.setLongs(slot, Arrays.copyOfRange(values, startIndex, endIndex));
        }
    }

    final class Reals implements ParquetElements {
        private final ValueType sourceType;
        private final ToDoubleFunction<ColumnReader> decoder;
        private double[] values = new double[0];
        private int count;

        Reals(ValueType sourceType, ToDoubleFunction<ColumnReader> decoder) {
            this.sourceType = sourceType;
            this.decoder = decoder;
        }

        @Override
        public void appendElement(ColumnReader reader) {
            values = Doubles.ensureCapacity(values, count + 1, count + MIN_GROWTH);
            values[count++] = decoder.applyAsDouble(reader);
        }

        double getDouble(int index) {
            return values[index];
        }

        @Override
        public void writeScalar(int index, RowSink sink, int slot) {
            checkPrecision(index, index + 1, sink, slot);
            sink.setDouble(slot, values[index]);
        }

        @Override
        public void writeArray(int startIndex, int endIndex, RowSink sink, int slot) {
            checkPrecision(startIndex, endIndex, sink, slot);
            sink.setDoubles(slot, Arrays.copyOfRange(values, startIndex, endIndex));
        }

        boolean mayBeRoundedInteger(int index) {
            return ElementCodec.mayBeRoundedInteger(values[index], sourceType);
        }

        private void checkPrecision(int startIndex, int endIndex, RowSink sink, int slot) {
            for (int index = startIndex; index < endIndex; index++) {
                if (mayBeRoundedInteger(index)) {
                    sink.checkPrecision(slot, values[index], sourceType);
                }
            }
        }
    }

    /** Strings, or numbers that only decimal text holds exactly. */
    final class Texts implements ParquetElements {
        private final Function<ColumnReader, String> decoder;
        private final List<String> values = new ArrayList<>();
        private final boolean areStrings;

        Texts(Function<ColumnReader, String> decoder, boolean areStrings) {
            this.areStrings = areStrings;
            this.decoder = decoder;
        }

        @Override
        public void appendElement(ColumnReader reader) {
            values.add(decoder.apply(reader));
        }

        @Override
        public void writeScalar(int index, RowSink sink, int slot) {
            if (areStrings) {
                sink.setString(slot, values.get(index));
            } else {
                sink.setText(slot, values.get(index));
            }
        }

        @Override
        public void writeArray(int startIndex, int endIndex, RowSink sink, int slot) {
            sink.setTexts(slot, values.subList(startIndex, endIndex).toArray(String[]::new));
        }
    }
}
