package io.trimfan.core.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.column.Column.Shape;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.value.FeatureValue;
import java.nio.FloatBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnTest {
    private static final Feature SCORE = Feature.of("score", Scope.PAIR, ValueType.FLOAT32);
    private static final Feature TAGS =
            Feature.of("tags", Scope.PAIR, ValueType.INT64).asList();

    @Test
    void nansAndNullIndexesBothMakeRowsNull() {
        Column column = Column.ofFloats(
                SCORE.asNullable(), createShape(4, 3, 0b0010), FloatBuffer.wrap(new float[] {1, Float.NaN, 2}));
        assertThat(IntStream.range(0, 4).mapToObj(column::getValue))
                .containsExactly(
                        FeatureValue.ofDoubles(SCORE, 1),
                        FeatureValue.NULL,
                        FeatureValue.NULL,
                        FeatureValue.ofDoubles(SCORE, 2));
    }

    @Test
    void floatsMustBeFinite() {
        assertThat(Column.ofFloats(SCORE, Shape.of(2, 2), FloatBuffer.wrap(new float[] {1, 2}))
                        .getValue(1)
                        .getFloat(0))
                .isEqualTo(2);
        assertThatThrownBy(() -> Column.ofFloats(SCORE, Shape.of(2, 2), FloatBuffer.wrap(new float[] {1, Float.NaN})))
                .hasMessageContaining("value NaN");
    }

    @Test
    void refusesInconsistentShapes() {
        checkRefused(SCORE, createShape(2, 3, 0), "3 elements, expected 2");
        checkRefused(SCORE, createShape(2, 1, 0b01), "not nullable");
        checkRefused(SCORE.asNullable(), createShape(2, 1, 0b100), "null at index 2");
        checkRefused(SCORE, createShape(1, 1, 0, 1), "1 list lengths, expected 0");
        checkRefused(TAGS, createShape(2, 3, 0, 1, 1), "3 elements, expected 2");
        checkRefused(TAGS, createShape(2, 1, 0, 2, -1), "-1 elements");
    }

    private static void checkRefused(Feature feature, Shape shape, String cause) {
        assertThatThrownBy(() -> Column.ofLongs(feature, shape, index -> index)).hasMessageContaining(cause);
    }

    private static Shape createShape(int rowCount, int elementCount, long nullRows, int... listLengths) {
        return new Shape(rowCount, elementCount, BitSet.valueOf(new long[] {nullRows}), listLengths);
    }
}
