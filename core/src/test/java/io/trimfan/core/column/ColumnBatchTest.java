package io.trimfan.core.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.testing.FeatureArbitraries;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.Mutations;
import io.trimfan.core.value.FeatureValue;
import java.lang.foreign.MemorySegment;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ColumnBatchTest implements FeatureProviders {
    private static final Feature AGE =
            Feature.of("age", Scope.USER, ValueType.INT8).asNullable();
    private static final Feature CODE =
            Feature.of("code", Scope.CANDIDATE, ValueType.INT8).withDimension(2);
    private static final Feature TAGS =
            Feature.of("tags", Scope.CANDIDATE, ValueType.INT64).asList().asNullable();

    @Test
    void payloadBytesAreStable() {
        FeatureValue age = FeatureValue.ofLongs(AGE, 30);
        List<Map<String, FeatureValue>> rows = List.of(
                Map.of("age", age, "code", FeatureValue.ofLongs(CODE, 1, 2), "tags", FeatureValue.NULL),
                Map.of("age", age, "code", FeatureValue.ofLongs(CODE, 3, 4), "tags", FeatureValue.ofLongs(TAGS, 7)));
        assertThat(HexFormat.of().formatHex(PayloadBuilder.buildPayload(Signature.of(List.of(AGE, CODE, TAGS)), rows)))
                .isEqualTo("05" + "1e" + "01030204" + "01000000" + "0700000000000000");
    }

    @Test
    void payloadSignatureMustContainTheModelsDefinitions() {
        assertThatThrownBy(() ->
                        new ColumnBatch(Signature.of(List.of(AGE, CODE)), Signature.of(List.of(CODE.withDimension(3)))))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("code");
    }

    @Property(seed = "1", tries = 100)
    void payloadHasExactlyTheRequiredBytes(
            @ForAll("catalogs") Catalog catalog, @ForAll("rowCounts") int rowCount, @ForAll long seed) {
        List<Map<String, FeatureValue>> rows =
                new RandomValues(seed, 0.5).generateRows(catalog.getUnionSignature(), rowCount);
        long bitCount = 0;
        for (Feature feature : catalog.getFeatures()) {
            for (int row = 0; row < rowCount && (row == 0 || feature.scope().isPerCandidate()); row++) {
                FeatureValue value = rows.get(row).get(feature.name());
                bitCount += 8L * value.getLength() * feature.type().getByteWidth();
                bitCount += (feature.nullable() ? 1 : 0) + (feature.isVariableLength() && !value.isNull() ? 32 : 0);
            }
        }
        ColumnBatch batch = PayloadBuilder.buildBatch(catalog.getUnionSignature(), rows);
        assertThat(batch.getSegment().byteSize())
                .isEqualTo(Math.ceilDiv(bitCount, 8))
                .isEqualTo(batch.getRequiredBytes());
    }

    @Property(seed = "2", tries = 150)
    void corruptPayloadIsRefusedOrIsTheEncodingOfItsValues(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        Signature signature = FeatureArbitraries.selectSignature(
                catalog, 12.0 / catalog.getFeatures().size(), seed);
        SplittableRandom random = new SplittableRandom(seed);
        int rowCount = random.nextInt(12);
        byte[] valid =
                PayloadBuilder.buildPayload(signature, new RandomValues(seed, 0.5).generateRows(signature, rowCount));
        int[] claimedCounts = {
            rowCount, rowCount, rowCount, rowCount + 1, rowCount - 1, ColumnBatch.MAX_ROW_COUNT, Integer.MAX_VALUE
        };
        ColumnBatch batch = new ColumnBatch(signature, signature);
        for (int attempt = 0; attempt < 200; attempt++) {
            byte[] corrupt = Mutations.mutateBytes(valid, random);
            try {
                batch.wrap(MemorySegment.ofArray(corrupt), claimedCounts[attempt % claimedCounts.length]);
            } catch (TrimfanException e) {
                assertThat(batch.getRowCount()).isZero();
                continue;
            }
            // A huge count is valid only without per-candidate columns, and then all rows are equal.
            List<Map<String, FeatureValue>> rows = IntStream.range(0, Math.min(batch.getRowCount(), 20))
                    .mapToObj(batch::toValues)
                    .toList();
            assertThat(PayloadBuilder.buildPayload(signature, rows)).isEqualTo(corrupt);
        }
    }
}
