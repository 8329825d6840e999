package io.trimfan.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.trimfan.bench.monitor.Measurements.ResourceSample;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceTrendTest {
    @Test
    void showsGrowthAndIgnoresStartUpAndRestart() {
        assertThat(ResourceTrend.describeTrends(createSamples(), 600))
                .containsExactly(
                        entry("memory, MB", "root 1,000 to 1,000; leaf 345 to 745"),
                        entry("threads", "root 50 to 50; leaf 20 to 20"),
                        entry("descriptors", "root 90 to 90; leaf 31 to 35"));
    }

    @Test
    void omitsShortRunAndRunWithoutLocalNodes() {
        assertThat(ResourceTrend.describeTrends(createSamples(), 120)).isEmpty();
        assertThat(ResourceTrend.describeTrends(List.of(), 600)).isEmpty();
    }

    /** A leaf that leaks, and a root that is small during its start-up and its restart at second 550. */
    private static List<ResourceSample> createSamples() {
        List<ResourceSample> samples = new ArrayList<>();
        for (int second = 0; second < 600; second += 10) {
            samples.add(new ResourceSample(second, "leaf", 200 + second, 20, 30 + second / 100));
            samples.add(new ResourceSample(second, "root", second < 100 || second == 550 ? 10 : 1000, 50, 90));
        }
        return samples;
    }
}
