package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ShardClockTest {
    private static final long TIME_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final long startNanos = System.nanoTime();
    private long ownMillis;
    private final ShardClock clock = new ShardClock(1, () -> ownMillis);

    @BeforeEach
    void setVoters() {
        clock.setVoterIds(List.of(1, 2, 3));
    }

    @Test
    void ownWrongClockHasNoEffectWhileTheOthersAreSilent() {
        clock.recordSample(2, TIME_MILLIS, startNanos, startNanos);
        clock.recordSample(3, TIME_MILLIS, startNanos, startNanos);
        for (long errorMillis : new long[] {DAY_MILLIS, -DAY_MILLIS}) {
            ownMillis = TIME_MILLIS + errorMillis;
            assertThat(clock.findTimeMillis(startNanos + Duration.ofSeconds(50).toNanos())
                            .orElseThrow())
                    .isBetween(TIME_MILLIS + 50_000, TIME_MILLIS + 50_001);
        }
    }

    @Test
    void needsAMajorityAndTakesTheEarlierOfTwoClocks() {
        ownMillis = TIME_MILLIS + DAY_MILLIS;
        clock.recordSample(4, ownMillis, startNanos, startNanos);
        clock.recordSample(3, ownMillis, startNanos - Duration.ofMinutes(1).toNanos(), startNanos);
        assertThat(clock.findTimeMillis(startNanos)).isEmpty();

        clock.recordSample(2, TIME_MILLIS, startNanos, startNanos);
        assertThat(clock.findTimeMillis(startNanos).orElseThrow()).isBetween(TIME_MILLIS, TIME_MILLIS + 1);
    }
}
