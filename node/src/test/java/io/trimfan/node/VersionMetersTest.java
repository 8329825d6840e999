package io.trimfan.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionMetersTest {
    private static final VersionMeters.Key STABLE = new VersionMeters.Key("click", "0");

    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final VersionMeters<Counter> meters =
            new VersionMeters<>(registry, tags -> registry.counter("requests", tags));
    private long nowNanos;

    @Test
    void canariesRemoveOnlyTheOldestRetiredVersionsOfTheirModel() {
        meters.getMeters("share", "0").increment();
        meters.getMeters("click", "0").increment();
        for (int version = 1; version < 100; version++) {
            meters.getMeters("click", Integer.toString(version)).increment();
            advanceSeconds(2);
        }

        assertThat(listVersions())
                .containsExactlyInAnyOrder("share 0", "click 0", "click 96", "click 97", "click 98", "click 99");
        assertThat(meters.getMeters("click", "0").count()).isOne();
    }

    @Test
    void modelThatIsNoLongerSelectedLosesItsSeriesAfterTheRetention() {
        meters.getMeters("share", "0").increment();
        meters.getMeters("click", "0").increment();

        advanceSeconds(VersionMeters.RETENTION.toSeconds() + 1);
        assertThat(listVersions()).containsExactlyInAnyOrder("share 0", "click 0");
        advanceSeconds(1);
        assertThat(listVersions()).containsExactly("click 0");
        assertThat(meters.getAllMeters()).containsOnlyKeys(STABLE);
    }

    @Test
    void versionThatStillHasTrafficKeepsItsCounts() {
        for (int minute = 0; minute < 20; minute++) {
            meters.getMeters("click", "withdrawn").increment();
            advanceSeconds(60);
        }

        assertThat(registry.get("requests").counter().count()).isEqualTo(20);
    }

    private void advanceSeconds(long secondCount) {
        for (int second = 0; second < secondCount; second++) {
            nowNanos += SECONDS.toNanos(1);
            meters.removeRetiredVersions(STABLE::equals, nowNanos);
        }
    }

    private List<String> listVersions() {
        return registry.getMeters().stream()
                .map(meter ->
                        meter.getId().getTag("model") + " " + meter.getId().getTag("version"))
                .toList();
    }
}
