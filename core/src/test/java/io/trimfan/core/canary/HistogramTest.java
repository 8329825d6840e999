package io.trimfan.core.canary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.trimfan.core.Json;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HistogramTest {
    @Property(seed = "1", tries = 100)
    void quantilesSurviveJsonAndMerging(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] values = random.doubles(1000, -15, 15)
                .map(exponent -> Math.exp(exponent) * (random.nextBoolean() ? 1 : -1))
                .toArray();
        Histogram merged = new Histogram();
        for (int start = 0; start < values.length; start += 250) {
            Histogram part = new Histogram();
            Arrays.stream(values, start, start + 250).forEach(value -> part.addValue((float) value));
            merged.addCounts(Json.parse(Json.toBytes(part), Histogram.class, "histogram"), 1);
        }
        Arrays.sort(values);
        for (int rank : new int[] {125, 500, 875, 1000}) {
            assertThat(merged.computeQuantile(rank / 1000.0)).isCloseTo(values[rank - 1], withinPercentage(1.6));
        }
    }
}
