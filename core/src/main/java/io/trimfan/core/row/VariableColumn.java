package io.trimfan.core.row;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.column.PayloadWriter;
import java.util.Arrays;

/** One feature of the variable section: a list or a nullable vector. */
abstract sealed class VariableColumn extends SectionColumns {
    private final int presenceBit;
    private byte[] presence = new byte[0];
    private int rowCount;
    int valueCount;

    private VariableColumn(int presenceBit) {
        this.presenceBit = presenceBit;
    }

    static VariableColumn of(GroupLayout layout, int featureIndex) {
        Feature feature = layout.features[featureIndex];
        int presenceBit = layout.presenceBits[featureIndex];
        return feature.list() ? new ListColumn(presenceBit) : new VectorColumn(presenceBit, feature);
    }

    /** Stores the value at {@code offset} under the index {@link #valueCount}, and returns its size. */
    abstract int loadValue(byte[] bytes, int offset);

    abstract void writeValues(PayloadWriter writer);

    @Override
    void reset(int newRowCount) {
        rowCount = newRowCount;
        valueCount = 0;
        presence = Bytes.ensureCapacity(presence, Math.ceilDiv(rowCount, Byte.SIZE));
        Arrays.fill(presence, (byte) 0);
    }

    @Override
    final void loadRows(PackedRows rows, int[] cursors, int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            byte[] bytes = rows.arrays()[row];
            if (presenceBit >= 0) {
                if (!Bytes.isBitSet(bytes, rows.offsets()[row], presenceBit)) {
                    continue;
                }
                Bytes.setBit(presence, row);
            }
            cursors[row] += loadValue(bytes, cursors[row]);
            valueCount++;
        }
    }

    @Override
    final void writeFeature(int column, int elementCount, PayloadWriter writer) {
        if (presenceBit >= 0) {
            writer.appendPresence(presence, 0, rowCount);
        }
        writeValues(writer);
    }

    private static final class ListColumn extends VariableColumn {
        private byte[] lengths = new byte[0];
        private byte[] ids = new byte[0];
        private int idSize;

        ListColumn(int presenceBit) {
            super(presenceBit);
        }

        @Override
        void reset(int newRowCount) {
            super.reset(newRowCount);
            lengths = Bytes.ensureCapacity(lengths, (long) newRowCount * Integer.BYTES);
            idSize = 0;
        }

        @Override
        int loadValue(byte[] bytes, int offset) {
            int length = Bytes.getInt(bytes, offset);
            int size = length * Long.BYTES;
            Bytes.setInt(lengths, valueCount * Integer.BYTES, length);
            if (idSize + size > ids.length) {
                ids = Bytes.ensureCapacity(ids, idSize + size);
            }
            System.arraycopy(bytes, offset + Integer.BYTES, ids, idSize, size);
            idSize += size;
            return Integer.BYTES + size;
        }

        @Override
        void finish() {}

        @Override
        long getValueSize(int column, int elementCount) {
            return (long) valueCount * Integer.BYTES + idSize;
        }

        @Override
        void writeValues(PayloadWriter writer) {
            writer.appendValues(lengths, 0, valueCount * Integer.BYTES);
            writer.appendValues(ids, 0, idSize);
        }

        @Override
        long getRetainedSize() {
            return (long) lengths.length + ids.length;
        }
    }

    private static final class VectorColumn extends VariableColumn {
        private final Feature feature;
        private final WordMatrix matrix;

        VectorColumn(int presenceBit, Feature feature) {
            super(presenceBit);
            this.feature = feature;
            matrix = new WordMatrix(feature.type().getByteWidth() * Byte.SIZE, feature.dimension());
        }

        @Override
        void reset(int newRowCount) {
            super.reset(newRowCount);
            matrix.reset(newRowCount);
        }

        @Override
        int loadValue(byte[] bytes, int offset) {
            matrix.loadRow(valueCount, bytes, offset);
            return feature.getValueSize();
        }

        @Override
        void finish() {
            matrix.transposeTiles();
        }

        @Override
        long getValueSize(int column, int elementCount) {
            return (long) valueCount * feature.getValueSize();
        }

        @Override
        void writeValues(PayloadWriter writer) {
            int columnSize = valueCount * feature.type().getByteWidth();
            for (int element = 0; element < feature.dimension(); element++) {
                writer.appendValues(matrix.getBytes(), matrix.getColumnOffset(element), columnSize);
            }
        }

        @Override
        long getRetainedSize() {
            return matrix.getBytes().length;
        }
    }
}
