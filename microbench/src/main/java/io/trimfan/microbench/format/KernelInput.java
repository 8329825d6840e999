package io.trimfan.microbench.format;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.PackedRows;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** 900 rows of scalars of one type, and the columns that a kernel must produce from them. */
record KernelInput(PackedRows rows, ColumnBatch expected) {
    static final int ROW_COUNT = 900;

    static KernelInput of(ValueType type, int columnCount, double nullFraction, long seed) {
        Signature signature = Signature.of(IntStream.range(0, columnCount)
                .mapToObj(index -> Feature.of("f%04d".formatted(index), Scope.CANDIDATE, type))
                .map(feature -> nullFraction > 0 ? feature.asNullable() : feature)
                .toList());
        List<Map<String, FeatureValue>> values =
                new RandomValues(seed, nullFraction).generateRows(signature, ROW_COUNT);
        PackedRows rows =
                PackedRows.allocateRows(GroupLayout.of(signature.getGroups().getFirst()), ROW_COUNT);
        for (int index = 0; index < ROW_COUNT; index++) {
            rows.setRow(index, Row.of(1, List.of(PackedGroup.of(rows.layout(), values.get(index)))), 0);
        }
        return new KernelInput(rows, PayloadBuilder.buildBatch(signature, values));
    }

    /** Fails unless the values of column {@code c} are at offset {@code c * stride}. */
    void checkColumns(byte[] output, int stride) {
        List<Feature> features = rows.layout().getFeatures();
        for (int column = 0; column < features.size(); column++) {
            long size =
                    (long) expected.getValueCount(column) * features.get(column).getValueSize();
            MemorySegment actual = MemorySegment.ofArray(output).asSlice((long) column * stride, size);
            if (actual.mismatch(expected.getSegment().asSlice(expected.getValueOffset(column), size)) >= 0) {
                throw new IllegalStateException("kernel wrote wrong values in column " + column);
            }
        }
    }
}
