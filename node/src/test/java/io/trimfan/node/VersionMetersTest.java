package io.trimfan.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class VersionMetersTest {
    @Test
    void rolloutsOfOneModelRemoveOnlyItsOldestSeries() {
        MeterRegistry registry = new SimpleMeterRegistry();
        VersionMeters<Counter> meters = new VersionMeters<>(registry, tags -> registry.counter("requests", tags));
        meters.getMeters("share", "0").increment();
        for (int version = 0; version < 100; version++) {
            meters.getMeters("click", Integer.toString(version)).increment();
        }

        assertThat(registry.getMeters()).hasSize(VersionMeters.MAX_VERSIONS_PER_MODEL + 1);
        assertThat(registry.get("requests").tag("model", "share").counter().count())
                .isOne();
        assertThat(registry.get("requests").tag("version", "99").counter().count())
                .isOne();
    }
}
