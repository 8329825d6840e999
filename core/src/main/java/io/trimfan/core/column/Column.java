package io.trimfan.core.column;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.trimfan.core.Bytes;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.FeatureValue;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The immutable, range-checked values of one feature for consecutive rows, already in payload format.
 */
public final class Column implements ColumnRun {
    private static final int[] NO_LENGTHS = {};

    /**
     * How the concatenated elements of the non-null rows divide into rows.
     *
     * @param lengths one length per non-null row of a variable-length feature, and empty for any other feature
     */
    @SuppressWarnings("ArrayRecordComponent") // A parameter object, which is neither kept nor compared.
    public record Shape(int rowCount, int elementCount, BitSet nullRows, int[] lengths) {
        /** Returns the shape of scalars or vectors with no null row. */
        public static Shape of(int rowCount, int elementCount) {
            return new Shape(rowCount, elementCount, new BitSet(0), NO_LENGTHS);
        }
    }

    private final Feature feature;
    private final int rowCount;
    private final int valueCount;
    private final byte[] presence;
    private final byte[] values;
    private final int[] elementOffsets;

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
        int[] lengths = shape.lengths();
        int offset = lengths.length * Integer.BYTES;
        values = new byte
                [Bytes.checkSize(
                        offset + (long) shape.elementCount() * feature.type().getByteWidth())];
        elementOffsets = new int[lengths.length];
        for (int index = 0; index < lengths.length; index++) {
            Bytes.setInt(values, index * Integer.BYTES, lengths[index]);
            elementOffsets[index] = offset;
            offset += lengths[index] * feature.type().getByteWidth();
        }
    }

    public static Column of(Feature feature, List<FeatureValue> rows) {
        BitSet nullRows = new BitSet();
        List<FeatureValue> values = new ArrayList<>(rows.size());
        long elementCount = 0;
        int row = 0;
        for (FeatureValue value : rows) {
            value.checkAssignableTo(feature);
            nullRows.set(row++, value.isNull());
            if (!value.isNull()) {
                values.add(value);
                elementCount += value.getLength();
            }
        }
        if (!feature.isVariableLength()) {
            int stride = feature.getElementCount();
            Shape shape = new Shape(rows.size(), Bytes.checkSize(elementCount), nullRows, NO_LENGTHS);
            return ofEncoded(feature, shape, index -> values.get(index / stride).getEncoded(index % stride));
        }
        int[] lengths = values.stream().mapToInt(FeatureValue::getLength).toArray();
        Column column = new Column(feature, new Shape(rows.size(), Bytes.checkSize(elementCount), nullRows, lengths));
        for (int index = 0; index < lengths.length; index++) {
            values.get(index).copyElements(column.values, column.elementOffsets[index]);
        }
        return column;
    }

    /** Converts one string per row that is not in {@code nullRows}. */
    public static Column ofStrings(Feature feature, int rowCount, BitSet nullRows, List<String> strings) {
        int valueCount = rowCount - nullRows.cardinality();
        if (strings.size() != valueCount) {
            throw invalidArgument(
                    "feature '%s' has %d strings, expected %d: one per non-null row",
                    feature.name(), strings.size(), valueCount);
        }
        Iterator<String> remaining = strings.iterator();
        return of(
                feature,
                IntStream.range(0, rowCount)
                        .mapToObj(row -> nullRows.get(row)
                                ? FeatureValue.NULL
                                : FeatureValue.ofString(feature, remaining.next()))
                        .toList());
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
        return ofEncoded(
                feature, new Shape(shape.rowCount(), valueCount, nullRows, NO_LENGTHS), index -> encoded[index]);
    }

    /** Equal to {@link #ofDoubles}, without a call per element for the common column of finite float32 scalars. */
    public static Column ofFloats(Feature feature, Shape shape, FloatBuffer elements) {
        if (feature.type() == ValueType.FLOAT32 && feature.isScalar()) {
            Column column = new Column(feature, shape);
            ByteBuffer.wrap(column.values).order(LITTLE_ENDIAN).asFloatBuffer().put(0, elements, 0, column.valueCount);
            if (isEveryFloatFinite(column.values)) {
                return column;
            }
        }
        return ofDoubles(feature, shape, elements::get);
    }

    // Only an exponent of all ones carries into the sign bit.
    private static boolean isEveryFloatFinite(byte[] floats) {
        int carries = 0;
        for (int offset = 0; offset < floats.length; offset += Float.BYTES) {
            carries |= (Bytes.getInt(floats, offset) & 0x7F80_0000) + 0x0080_0000;
        }
        return carries >= 0;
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
        int length = feature.isVariableLength()
                ? Bytes.getInt(values, valueIndex * Integer.BYTES)
                : feature.getElementCount();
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
        int offset = feature.isVariableLength()
                ? elementOffsets[valueIndex] + elementIndex * width
                : (elementIndex * valueCount + valueIndex) * width;
        return Bytes.getElement(values, offset, width);
    }

    private static Column ofEncoded(Feature feature, Shape shape, IntToLongFunction elements) {
        Column column = new Column(feature, shape);
        int width = feature.type().getByteWidth();
        int offset = shape.lengths().length * Integer.BYTES;
        // The stride is 1 for scalars and variable-length values, which keep their order. Vectors become element-major.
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
        int expectedLengthCount = feature.isVariableLength() ? valueCount : 0;
        if (shape.lengths().length != expectedLengthCount) {
            throw invalidArgument(
                    "feature '%s' has %d list lengths, expected %d",
                    feature.name(), shape.lengths().length, expectedLengthCount);
        }
        long expectedElementCount = feature.isVariableLength() ? 0 : (long) valueCount * feature.getElementCount();
        for (int length : shape.lengths()) {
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
