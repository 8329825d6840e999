package io.trimfan.core.column;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.FeatureValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;

/**
 * The immutable, range-checked values of one feature for consecutive rows, already in payload format.
 */
public final class Column implements ColumnRun {
    private static final int[] NO_LISTS = {};

    /**
     * How the concatenated elements of the non-null rows divide into rows.
     *
     * @param listLengths one length per non-null row of a list feature, and empty for any other feature
     */
    @SuppressWarnings("ArrayRecordComponent") // A parameter object, which is neither kept nor compared.
    public record Shape(int rowCount, int elementCount, BitSet nullRows, int[] listLengths) {
        /** Returns the shape of scalars or vectors with no null row. */
        public static Shape of(int rowCount, int elementCount) {
            return new Shape(rowCount, elementCount, new BitSet(0), NO_LISTS);
        }
    }

    private final Feature feature;
    private final int rowCount;
    private final int valueCount;
    private final byte[] presence;
    private final byte[] values;
    private final int[] listOffsets;

    /** Validates {@code shape}, and leaves the elements for the factory to fill. */
    private Column(Feature feature, Shape shape) {
        this.feature = feature;
        rowCount = shape.rowCount();
        valueCount = rowCount - shape.nullRows().cardinality();
        checkShape(feature, shape, valueCount);
        presence = new byte[feature.nullable() ? Math.ceilDiv(rowCount, Byte.SIZE) : 0];
        Arrays.fill(presence, (byte) -1);
        for (int row = shape.nullRows().nextSetBit(0);
                row >= 0;
                row = shape.nullRows().nextSetBit(row + 1)) {
            Bytes.clearBit(presence, row);
        }
        int[] lengths = shape.listLengths();
        int offset = lengths.length * Integer.BYTES;
        values = new byte
                [Bytes.checkSize(
                        offset + (long) shape.elementCount() * feature.type().getByteWidth())];
        listOffsets = new int[lengths.length];
        for (int index = 0; index < lengths.length; index++) {
            Bytes.setInt(values, index * Integer.BYTES, lengths[index]);
            listOffsets[index] = offset;
            offset += lengths[index] * Long.BYTES;
        }
    }

    public static Column of(Feature feature, List<FeatureValue> rows) {
        BitSet nullRows = new BitSet();
        long[] elements = new long
                [Bytes.checkSize(
                        rows.stream().mapToLong(FeatureValue::getLength).sum())];
        int row = 0;
        int elementCount = 0;
        for (FeatureValue value : rows) {
            value.checkAssignableTo(feature);
            nullRows.set(row++, value.isNull());
            for (int index = 0; index < value.getLength(); index++) {
                elements[elementCount++] = value.getEncoded(index);
            }
        }
        int[] listLengths = feature.list()
                ? rows.stream()
                        .filter(value -> !value.isNull())
                        .mapToInt(FeatureValue::getLength)
                        .toArray()
                : NO_LISTS;
        return ofEncoded(
                feature, new Shape(rows.size(), elementCount, nullRows, listLengths), index -> elements[index]);
    }

    /** Converts integers, given row by row. */
    public static Column ofLongs(Feature feature, Shape shape, IntToLongFunction elements) {
        return ofEncoded(feature, shape, index -> ElementCodec.encodeLong(feature, elements.applyAsLong(index)));
    }

    /** Converts floating-point numbers, given row by row. A NaN in a nullable scalar makes its row null. */
    public static Column ofDoubles(Feature feature, Shape shape, IntToDoubleFunction elements) {
        if (!feature.nullable() || !feature.isScalar()) {
            return ofEncoded(
                    feature, shape, index -> ElementCodec.encodeDouble(feature, elements.applyAsDouble(index)));
        }
        checkShape(feature, shape, shape.rowCount() - shape.nullRows().cardinality());
        BitSet nullRows = (BitSet) shape.nullRows().clone();
        long[] encoded = new long[shape.elementCount()];
        int valueCount = 0;
        int row = -1;
        for (int index = 0; index < encoded.length; index++) {
            row = nullRows.nextClearBit(row + 1);
            double element = elements.applyAsDouble(index);
            if (ElementCodec.isNull(feature, element)) {
                nullRows.set(row);
            } else {
                encoded[valueCount++] = ElementCodec.encodeDouble(feature, element);
            }
        }
        return ofEncoded(feature, new Shape(shape.rowCount(), valueCount, nullRows, NO_LISTS), index -> encoded[index]);
    }

    /** Equal to {@link #ofDoubles}, without a call per element for the common column of finite float32 scalars. */
    public static Column ofFloats(Feature feature, Shape shape, float[] elements) {
        if (feature.type() == ValueType.FLOAT32 && feature.isScalar()) {
            Column column = new Column(feature, shape);
            int index = 0;
            for (; index < column.valueCount && Float.isFinite(elements[index]); index++) {
                Bytes.setInt(column.values, index * Float.BYTES, Float.floatToRawIntBits(elements[index]));
            }
            if (index == column.valueCount) {
                return column;
            }
        }
        return ofDoubles(feature, shape, index -> elements[index]);
    }

    public Feature getFeature() {
        return feature;
    }

    public int getRowCount() {
        return rowCount;
    }

    public FeatureValue getValue(int row) {
        Objects.checkIndex(row, rowCount);
        if (!isPresent(row)) {
            return FeatureValue.NULL;
        }
        int valueIndex = feature.nullable() ? Bytes.countBits(presence, 0, row) : row;
        int length = feature.list() ? Bytes.getInt(values, valueIndex * Integer.BYTES) : feature.getElementCount();
        return FeatureValue.ofEncoded(feature, length, index -> getElement(valueIndex, index));
    }

    /** Returns a column of the given rows. */
    public Column copyRows(int[] rows) {
        if (feature.isScalar() && valueCount == rowCount) {
            return ofEncoded(feature, Shape.of(rows.length, rows.length), index -> getElement(rows[index], 0));
        }
        return of(feature, Arrays.stream(rows).mapToObj(this::getValue).toList());
    }

    @Override
    public long getValueSize() {
        return values.length;
    }

    @Override
    public void writeColumns(PayloadWriter writer) {
        if (feature.nullable()) {
            writer.appendPresence(presence, 0, rowCount);
        }
        writer.appendValues(values, 0, values.length);
    }

    private boolean isPresent(int row) {
        return !feature.nullable() || Bytes.isBitSet(presence, 0, row);
    }

    private long getElement(int valueIndex, int elementIndex) {
        int width = feature.type().getByteWidth();
        int offset = feature.list()
                ? listOffsets[valueIndex] + elementIndex * width
                : (elementIndex * valueCount + valueIndex) * width;
        return Bytes.getElement(values, offset, width);
    }

    private static Column ofEncoded(Feature feature, Shape shape, IntToLongFunction elements) {
        Column column = new Column(feature, shape);
        int width = feature.type().getByteWidth();
        int offset = shape.listLengths().length * Integer.BYTES;
        // The stride is 1 for scalars and lists, which keep their order. Vectors become element-major.
        int stride = feature.getElementCount();
        for (int first = 0; first < stride; first++) {
            for (int index = first; index < shape.elementCount(); index += stride, offset += width) {
                Bytes.setElement(column.values, offset, width, elements.applyAsLong(index));
            }
        }
        return column;
    }

    private static void checkShape(Feature feature, Shape shape, int valueCount) {
        if (shape.nullRows().length() > shape.rowCount()) {
            throw invalidArgument(
                    "feature '%s' has a null at index %d, expected an index below %d",
                    feature.name(), shape.nullRows().length() - 1, shape.rowCount());
        }
        if (valueCount < shape.rowCount()) {
            ElementCodec.checkNullable(feature);
        }
        int expectedListCount = feature.list() ? valueCount : 0;
        if (shape.listLengths().length != expectedListCount) {
            throw invalidArgument(
                    "feature '%s' has %d list lengths, expected %d",
                    feature.name(), shape.listLengths().length, expectedListCount);
        }
        long expectedElementCount = feature.list() ? 0 : (long) valueCount * feature.getElementCount();
        for (int length : shape.listLengths()) {
            ElementCodec.checkLength(feature, length);
            expectedElementCount += length;
        }
        if (shape.elementCount() != expectedElementCount) {
            throw invalidArgument(
                    "feature '%s' has %d elements, expected %d for %d non-null rows",
                    feature.name(), shape.elementCount(), expectedElementCount, valueCount);
        }
    }
}
