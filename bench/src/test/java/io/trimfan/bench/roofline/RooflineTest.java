package io.trimfan.bench.roofline;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.TestWorkloads;
import java.util.List;
import org.junit.jupiter.api.Test;

class RooflineTest {
    @Test
    void movesTheWorkloadsBytesAndLeavesNoProcess() {
        long childCount = ProcessHandle.current().children().count();
        Roofline.Options options = new Roofline.Options(1, 1, 0.3, List.of(), "reno", null);
        try (Roofline roofline = new Roofline(TestWorkloads.EVERY_TYPE, options)) {
            Roofline.Result result = roofline.runMeasurements(100);
            assertThat(result.bytesPerRequest()).isBetween(30_000L, 60_000L);
            assertThat(result.maxRequestsPerSecond()).isPositive();
            assertThat(result.fixedRate().cpuMsPerRequest()).containsOnlyKeys("root", "leaf");
        }
        assertThat(ProcessHandle.current().children().count()).isEqualTo(childCount);
    }
}
