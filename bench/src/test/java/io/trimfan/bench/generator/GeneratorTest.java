package io.trimfan.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Sets;
import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.workload.Event;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratorTest {
    private final Dataset dataset = new Dataset(TestWorkloads.SMALL);

    @Test
    void valuesHaveTheRequestedNullFractionAndListLength() {
        Feature definition =
                Feature.of("tags", Scope.USER, ValueType.INT64).asList().asNullable();
        GeneratedFeature feature = new GeneratedFeature(definition, 0.25, 4);
        IntSummaryStatistics lengths = LongStream.range(0, 100_000)
                .map(id -> dataset.getRowSeed(Scope.USER, id, 0))
                .filter(rowSeed -> !feature.isNull(rowSeed))
                .mapToInt(feature::getLength)
                .summaryStatistics();
        assertThat(lengths.getCount()).isCloseTo(75_000, withinPercentage(1));
        assertThat(lengths.getAverage()).isCloseTo(4, withinPercentage(2));
    }

    @Test
    void bulkValuesEqualSingleValues() {
        long[] rowSeeds = dataset.getRowSeeds(Scope.PAIR, 1, 300);
        long[] bits = new long[rowSeeds.length];
        float[] values = new float[rowSeeds.length];
        for (GeneratedFeature feature : new Dataset(TestWorkloads.EVERY_TYPE).getFeatures()) {
            int element = feature.getDefinition().getElementCount() - 1;
            feature.fillFloats(rowSeeds, element, bits, values);
            feature.fillNullBits(rowSeeds, bits);
            for (int row = 0; row < rowSeeds.length; row++) {
                assertThat(values[row]).isEqualTo(feature.getFloat(rowSeeds[row], element));
                assertThat(bits[row]).isEqualTo(feature.isNull(rowSeeds[row]) ? 1 : 0);
            }
        }
    }

    @Test
    void sameWorkloadGivesSameModelsAndRequests() {
        assertThat(new ModelGenerator(dataset).getModel(1, "1").toArtifact())
                .isEqualTo(new ModelGenerator(new Dataset(TestWorkloads.SMALL))
                        .getModel(1, "1")
                        .toArtifact());
        RequestGenerator generator = new RequestGenerator(TestWorkloads.EVERY_TYPE, 0);
        assertThat(new RequestGenerator(TestWorkloads.EVERY_TYPE, 0).generateRequest(7, 0))
                .isEqualTo(generator.generateRequest(7, 0))
                .isNotEqualTo(generator.generateRequest(7, 3));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void canaryAddsAndRemovesTheRequestedFeatureCounts(int modelIndex, boolean newFeatures) {
        ModelGenerator generator = new ModelGenerator(dataset);
        List<GeneratedFeature> created = generator.deriveVersion(
                new VersionDerivation("2", "1", new Event.Canary(0, modelIndex, 50, 30, 10, newFeatures)));
        Set<GeneratedFeature> stable =
                Set.copyOf(generator.getModel(modelIndex, "1").getFeatures());
        Set<GeneratedFeature> canary =
                Set.copyOf(generator.getModel(modelIndex, "2").getFeatures());
        assertThat(Sets.difference(canary, stable)).hasSize(30).containsAll(created);
        assertThat(Sets.difference(stable, canary)).hasSize(10);
        assertThat(created).hasSize(newFeatures ? 30 : 0);
    }
}
