package io.trimfan.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnRun;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.PayloadColumns;
import io.trimfan.core.column.PresenceCount;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class GroupTransposerTest {
    private static final double[] NULL_FRACTIONS = {0, 0.5, 0.9, 0.98, 1};

    /** The sizes cross the boundaries of vectors, tiles, strips and blocks. */
    @Property(seed = "1", tries = 60)
    void columnsEqualTheReference(
            @ForAll ValueType type,
            @ForAll @IntRange(min = 1, max = 420) int dimension,
            @ForAll @IntRange(max = 70) int nullableCount,
            @ForAll @IntRange(min = 1, max = 200) int rowCount,
            @ForAll long seed) {
        List<Feature> features = new ArrayList<>();
        for (boolean nullable : List.of(false, true)) {
            features.add(new Feature(
                    "vector_" + nullable,
                    Scope.CANDIDATE,
                    type,
                    type == ValueType.STRING ? 0 : dimension,
                    false,
                    nullable,
                    Feature.DEFAULT_GROUP));
        }
        for (int index = 0; index < nullableCount; index++) {
            features.add(Feature.of("scalar_" + index, Scope.CANDIDATE, type).asNullable());
        }
        Signature signature = Signature.of(features);
        GroupLayout layout = GroupLayout.of(signature.getGroups().getFirst());
        GroupTransposer transposer = GroupTransposer.of(layout);

        // Each batch is smaller than the last, whose bytes are still in the scratch memory.
        for (int batch = 0; batch < NULL_FRACTIONS.length; batch++) {
            List<Map<String, FeatureValue>> values = new RandomValues(seed + batch, NULL_FRACTIONS[batch])
                    .generateRows(signature, Math.max(1, rowCount - batch));
            transposer.transposeRows(packRows(layout, values));

            assertThat(writePayload(transposer, features, values.size()))
                    .isEqualTo(PayloadBuilder.buildPayload(signature, values));
        }
    }

    private static PackedRows packRows(GroupLayout layout, List<Map<String, FeatureValue>> values) {
        PackedRows rows = PackedRows.allocateRows(layout, values.size());
        for (int index = 0; index < values.size(); index++) {
            rows.setRow(index, Row.of(1, List.of(PackedGroup.of(layout, values.get(index)))), 0);
        }
        return rows;
    }

    private static byte[] writePayload(GroupTransposer transposer, List<Feature> features, int rowCount) {
        ColumnRun run = ColumnRun.of(
                transposer.getColumns(), IntStream.range(0, features.size()).toArray());
        PayloadColumns columns = new PayloadColumns(PresenceCount.of(features).countBits(rowCount), List.of(run));
        byte[] payload = new byte[columns.getSize()];
        columns.writeTo(MemorySegment.ofArray(payload));
        return payload;
    }
}
