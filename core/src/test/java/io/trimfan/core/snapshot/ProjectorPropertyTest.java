package io.trimfan.core.snapshot;

import static io.trimfan.core.testing.FeatureArbitraries.selectSignature;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.RandomRequest;
import io.trimfan.core.testing.RandomRequest.Mix;
import io.trimfan.core.value.FeatureValue;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ProjectorPropertyTest implements FeatureProviders {
    @Property(seed = "1", tries = 200)
    void payloadsEqualTheReferenceAcrossSnapshotsAndSignatures(
            @ForAll("catalogs") Catalog catalog,
            @ForAll("rowCounts") int firstCount,
            @ForAll("rowCounts") int secondCount,
            @ForAll("mixes") Mix mix,
            @ForAll long seed) {
        RandomRequest first = new RandomRequest(catalog, firstCount, mix, seed);
        RandomRequest second = new RandomRequest(catalog, secondCount, mix, seed + 1);
        List<Signature> signatures = List.of(
                selectSignature(catalog, 0.03, seed),
                selectSignature(catalog, 0.1, seed + 1),
                selectSignature(catalog, 0.4, seed + 2),
                catalog.getUnionSignature());
        Projector projector = new Projector();
        for (RandomRequest request : List.of(first, second, first)) {
            signatures.forEach(signature -> checkProjection(projector, request, signature));
        }
    }

    @Property(seed = "2", tries = 2)
    void projectsMoreThanTenThousandCandidates(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        Signature signature =
                selectSignature(catalog, 30.0 / catalog.getFeatures().size(), seed);
        RandomRequest request =
                new RandomRequest(Catalog.of(signature.getFeatures()), 12_345, new Mix(0.5, 0, 0, 0), seed);
        checkProjection(new Projector(), request, signature);
    }

    @Property(seed = "3", tries = 60)
    void untrimmedPayloadShowsAModelTheTrimmedValues(
            @ForAll("catalogs") Catalog catalog, @ForAll("rowCounts") int rowCount, @ForAll long seed) {
        RandomRequest request = new RandomRequest(catalog, rowCount, new Mix(0.5, 0, 0.1, 0), seed);
        Signature signature = selectSignature(catalog, 0.3, seed);
        Projector projector = new Projector();
        ColumnBatch batch = new ColumnBatch(catalog.getUnionSignature(), signature);
        byte[] untrimmed = writePayload(projector.project(request.getSnapshot(), catalog.getUnionSignature()));
        batch.wrap(MemorySegment.ofArray(untrimmed), rowCount);

        assertThat(batch.getRequiredBytes())
                .isEqualTo(projector.project(request.getSnapshot(), signature).getPayloadSize());
        for (int row = 0; row < rowCount; row++) {
            Map<String, FeatureValue> expected = request.getInputs().get(row);
            expected.keySet().removeIf(name -> signature.indexOf(name) < 0);
            assertThat(batch.toValues(row)).isEqualTo(expected);
        }
    }

    @Property(seed = "4", tries = 60)
    void debugValuesEqualTheInputs(@ForAll("catalogs") Catalog catalog, @ForAll("mixes") Mix mix, @ForAll long seed) {
        RandomRequest request = new RandomRequest(catalog, 20, mix, seed);
        for (int index = 0; index < 20; index++) {
            assertThat(request.getSnapshot().toValues(index))
                    .isEqualTo(request.getInputs().get(index));
        }
    }

    /** Writes over non-zero bytes, as a pooled buffer has. */
    static byte[] writePayload(Projection projection) {
        byte[] payload = new byte[projection.getPayloadSize()];
        Arrays.fill(payload, (byte) 0xA5);
        projection.writePayload(MemorySegment.ofArray(payload));
        return payload;
    }

    private static void checkProjection(Projector projector, RandomRequest request, Signature signature) {
        Projection projection = projector.project(request.getSnapshot(), signature);
        List<Map<String, FeatureValue>> scorable = request.getScorableInputs(signature);
        assertThat(projection.getRowCount()).isEqualTo(scorable.size());
        assertThat(writePayload(projection)).isEqualTo(PayloadBuilder.buildPayload(signature, scorable));

        Map<Integer, String> firstAbsentFeatures = new LinkedHashMap<>();
        for (int index = 0; index < request.getInputs().size(); index++) {
            for (Feature feature : signature.getFeatures()) {
                if (!request.getInputs().get(index).containsKey(feature.name())) {
                    firstAbsentFeatures.putIfAbsent(index, feature.name());
                }
            }
        }
        assertThat(projection.getUnscored().stream()
                        .map(unscored -> Map.entry(unscored.index(), unscored.feature()))
                        .toList())
                .isEqualTo(List.copyOf(firstAbsentFeatures.entrySet()));
    }
}
