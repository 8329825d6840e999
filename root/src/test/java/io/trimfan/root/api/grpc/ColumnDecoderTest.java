package io.trimfan.root.api.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import com.sun.management.ThreadMXBean;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.WriteFeaturesRequest;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.root.api.FakeScoringService;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.api.call.FeatureResolver;
import io.trimfan.root.api.call.WriteBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnDecoderTest {
    @Test
    void refusesMoreStringsThanAnyRequestHasRowsBeforeParsingThem() {
        FakeScoringService service = new FakeScoringService();
        service.catalog = Catalog.of(List.of(Feature.of("x", Scope.PAIR, ValueType.STRING)));
        FeatureColumn column = FeatureColumn.newBuilder()
                .addAllStrings(Collections.nCopies(ApiLimits.MAX_ENTITY_COUNT + 1, "a"))
                .build();
        byte[] body = GrpcCodec.frameMessage(ScoreRequest.newBuilder()
                        .setUserId(1)
                        .addCandidateIds(1)
                        .putFeatures("x", column)
                        .build())
                .array();

        assertThatThrownBy(() -> GrpcCodec.INSTANCE.decodeScoreRequest(body, new FeatureResolver(service)))
                .isInstanceOfSatisfying(
                        TrimfanException.class,
                        error -> assertThat(error.getCode()).isEqualTo(TrimfanException.Code.TOO_LARGE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "unknown"})
    void refusesWriteOfMillionsOfStringsWithoutParsingThem(String name) {
        Catalog catalog = Catalog.of(List.of(Feature.of("x", Scope.USER, ValueType.STRING)));
        FeatureColumn column = FeatureColumn.newBuilder()
                .addAllStrings(Collections.nCopies(2_000_000, "a"))
                .build();
        byte[] body = GrpcCodec.frameMessage(WriteFeaturesRequest.newBuilder()
                        .setScope(EntityScope.ENTITY_SCOPE_USER)
                        .addIds(1)
                        .putFeatures(name, column)
                        .build())
                .array();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> GrpcCodec.INSTANCE.decodeWriteRequest(body, catalog, WriteBatch.Mode.REPLACE))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("'" + name + "'");
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(3L * body.length);
    }

    @Test
    void integerFeatureRefusesFloatThatMayBeRounded() throws IOException {
        Feature feature = Feature.of("x", Scope.PAIR, ValueType.INT64);

        assertThat(readFloat(feature, 16_777_215).getValue(0).getLong(0)).isEqualTo(16_777_215);
        assertThatThrownBy(() -> readFloat(feature, 16_777_216))
                .hasMessageContaining("'x' is a float32 number that may have lost digits");
    }

    @Test
    void vectorTakesOnlyListLengthsThatEqualItsDimension() throws IOException {
        Feature feature = Feature.of("x", Scope.PAIR, ValueType.INT32).withDimension(2);
        FeatureColumn vectors = TextFormat.parse("ints: [1, 2, 3, 4] list_lengths: [2, 2]", FeatureColumn.class);
        FeatureColumn lists = TextFormat.parse("ints: [1, 2, 3, 4] list_lengths: [3, 1]", FeatureColumn.class);

        assertThat(ColumnDecoder.decodeColumn(feature, vectors, 2).getValue(1).getLong(0))
                .isEqualTo(3);
        assertThatThrownBy(() -> ColumnDecoder.decodeColumn(feature, lists, 2))
                .hasMessageContaining("'x' has 3 elements, expected 2");
    }

    private static Column readFloat(Feature feature, float value) throws IOException {
        return ColumnDecoder.readColumn(
                feature,
                ByteBuffer.wrap(
                        FeatureColumn.newBuilder().addFloats(value).build().toByteArray()),
                1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            STRING | strings: "a"                             | has 1 strings, expected 2
            STRING | strings: ["a", "b", "c"]                 | has 3 strings, expected 2
            STRING | strings: "a" null_indexes: 1             | not nullable
            STRING | ints: [97, 98] list_lengths: [1, 1]      | takes only strings
            STRING | strings: ["a", "b"] floats: 1            | takes only strings
            STRING | strings: ["a", "b"] list_lengths: [1, 1] | takes only strings
            INT32  | strings: ["1", "2"]                      | cannot have strings
            INT32  | strings: "1" ints: [1, 2]                | cannot have strings
            """)
    void refusesMalformedStringColumn(ValueType type, String text, String expectedText) throws IOException {
        FeatureColumn message = TextFormat.parse(text, FeatureColumn.class);

        assertThatThrownBy(() -> ColumnDecoder.decodeColumn(Feature.of("x", Scope.PAIR, type), message, 2))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContainingAll("'x'", expectedText);
    }
}
