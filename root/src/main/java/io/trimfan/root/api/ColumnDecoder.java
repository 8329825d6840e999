package io.trimfan.root.api;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Ints;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.column.Column;
import java.util.BitSet;

/** Converts the protobuf form of a column. {@link Column} checks its shape and the range of each element. */
final class ColumnDecoder {
    private ColumnDecoder() {}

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
        }
        Column.Shape shape = new Column.Shape(rowCount, elementCount, nullRows, listLengths);
        if (message.getIntsCount() == elementCount) {
            return Column.ofLongs(feature, shape, message::getInts);
        }
        if (message.getFloatsCount() == elementCount) {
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
