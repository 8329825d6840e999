package io.trimfan.resident.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ResidentWarmUpTest {
    @Test
    void decoderKernelsStopAllocating() {
        assertThat(ResidentWarmUp.compileDecoder()).isTrue();
    }

    @Test
    void scorerMayAllocateEveryOutput() {
        try (ResidentWarmUp warmUp =
                new ResidentWarmUp(Signature.of(List.of(Feature.of("age", Scope.USER, ValueType.INT32))))) {
            assertThat(warmUp.compileKernels(3, batch -> new float[3 * batch.getRowCount()]))
                    .isTrue();
        }
    }

    @Test
    void detectsScorerThatAllocates() {
        AtomicInteger frameCount = new AtomicInteger();
        try (ResidentWarmUp warmUp =
                new ResidentWarmUp(Signature.of(List.of(Feature.of("age", Scope.USER, ValueType.INT32))))) {
            assertThat(warmUp.compileKernels(1, batch -> new float[batch.getRowCount()]))
                    .isTrue();
            assertThat(warmUp.compileKernels(1, batch -> {
                        if (frameCount.incrementAndGet() == 100) {
                            Thread.currentThread().interrupt();
                        }
                        return new float[batch.getRowCount() + 200];
                    }))
                    .isFalse();
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }
}
