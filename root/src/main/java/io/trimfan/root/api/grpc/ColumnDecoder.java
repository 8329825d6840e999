package io.trimfan.root.api.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.root.api.call.ApiLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.BitSet;

/** Converts the protobuf form of a column. {@link Column} checks its shape and the range of each element. */
final class ColumnDecoder {
    private static final int PACKED_FLOATS = (FeatureColumn.FLOATS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int STRING = (FeatureColumn.STRINGS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;

    // A retained unknown field takes far more memory than its few bytes on the wire.
    private static final Parser<FeatureColumn> PARSER = DiscardUnknownFieldsParser.wrap(FeatureColumn.parser());

    private ColumnDecoder() {}

    /** Parses a serialized {@link FeatureColumn}. One float per row, the most common form, is copied in bulk. */
    static Column readColumn(Feature feature, ByteBuffer message, int rowCount) throws IOException {
        int floatsSize = rowCount * Float.BYTES;
        CodedInputStream input = CodedInputStream.newInstance(message);
        boolean isOneFloatPerRow = feature.isScalar()
                && feature.type().isFloatingPoint()
                && input.readTag() == PACKED_FLOATS
                && input.readRawVarint32() == floatsSize
                && input.getTotalBytesRead() + floatsSize == message.remaining();
        if (!isOneFloatPerRow) {
            checkStringCount(feature, message);
            return decodeColumn(feature, PARSER.parseFrom(message), rowCount);
        }
        FloatBuffer elements = message.position(message.limit() - floatsSize)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer();
        return Column.ofFloats(feature, Column.Shape.of(rowCount, rowCount), elements);
    }

    // Generated code would first make an object of about 50 bytes from each string, which can have 3 bytes on the wire.
    private static void checkStringCount(Feature feature, ByteBuffer message) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(message);
        int stringCount = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (tag == STRING) {
                ApiLimits.checkCount(feature.name(), ++stringCount, ApiLimits.MAX_ENTITY_COUNT);
            }
            input.skipField(tag);
        }
    }

    static Column decodeColumn(Feature feature, FeatureColumn message, int rowCount) {
        int elementCount =
                message.getFloatsCount() + message.getDoublesCount() + message.getIntsCount() + message.getBoolsCount();
        BitSet nullRows = decodeNullRows(feature, message, rowCount);
        if (feature.isString() || message.getStringsCount() > 0) {
            if (!feature.isString() || elementCount > 0 || message.getListLengthsCount() > 0) {
                throw invalidArgument(
                        "feature '%s' has type %s, so its column %s",
                        feature.name(),
                        feature.type(),
                        feature.isString() ? "takes only strings and null_indexes" : "cannot have strings");
            }
            return Column.ofStrings(feature, rowCount, nullRows, message.getStringsList());
        }
        int[] listLengths = Ints.toArray(message.getListLengthsList());
        if (feature.list() && listLengths.length == 0 && rowCount - nullRows.cardinality() == 1) {
            listLengths = new int[] {elementCount};
        } else if (!feature.list() && !feature.isScalar() && listLengths.length == rowCount - nullRows.cardinality()) {
            // A client without the catalog cannot tell vectors of integers from lists of one length.
            Arrays.stream(listLengths).forEach(length -> ElementCodec.checkLength(feature, length));
            listLengths = new int[0];
        }
        Column.Shape shape = new Column.Shape(rowCount, elementCount, nullRows, listLengths);
        if (message.getIntsCount() == elementCount) {
            return Column.ofLongs(feature, shape, message::getInts);
        }
        if (message.getFloatsCount() == elementCount) {
            for (int index = 0; index < elementCount; index++) {
                ElementCodec.checkPrecision(feature, message.getFloats(index), ValueType.FLOAT32);
            }
            return Column.ofDoubles(feature, shape, message::getFloats);
        }
        if (message.getDoublesCount() == elementCount) {
            return Column.ofDoubles(feature, shape, message::getDoubles);
        }
        if (message.getBoolsCount() == elementCount) {
            return Column.ofLongs(feature, shape, index -> message.getBools(index) ? 1 : 0);
        }
        throw invalidArgument("feature '%s' uses more than one of floats, doubles, ints and bools", feature.name());
    }

    private static BitSet decodeNullRows(Feature feature, FeatureColumn message, int rowCount) {
        BitSet nullRows = new BitSet(0);
        for (int index = 0; index < message.getNullIndexesCount(); index++) {
            int row = message.getNullIndexes(index);
            if (row < nullRows.length() || row >= rowCount) {
                throw invalidArgument(
                        "feature '%s' has null index %s, expected ascending indexes below %d",
                        feature.name(), Integer.toUnsignedString(row), rowCount);
            }
            nullRows.set(row);
        }
        return nullRows;
    }
}
