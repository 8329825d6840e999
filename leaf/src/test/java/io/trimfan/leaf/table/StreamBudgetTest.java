package io.trimfan.leaf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leaf of the main job: 900 rows and 250 kB per frame, and a stream of 500 kB per second. */
class StreamBudgetTest {
    private static final int TICKS_PER_SECOND = 4;
    private static final int ROW_COUNT = 900;
    /** Naming a row saves at least 200 bytes. */
    private static final Signature SIGNATURE = Signature.of(
            List.of(Feature.of("vector", Scope.CANDIDATE, ValueType.INT32).withDimension(51)));

    private static final int REQUIRED_BYTES = 250_000;
    private static final int RESIDENT_FRAME_BYTES = 21_000;
    private static final int STREAM_BYTES_PER_TICK = 125_000;

    private final StreamBudget budget = new StreamBudget(0);
    private int tickCount;
    private boolean running = true;
    private long backlogBytes;
    private double dueFrameCount;
    private double receivedBytes;
    private double requiredBytes;
    private int plainFrameCount;

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 1, 2, 2.5, 3, 5, 8, 500})
    void receivedBytesStayWithinTheBoundAtAnyRate(double frameRate) {
        runTraffic(30, _ -> frameRate);
        receivedBytes = 0;
        requiredBytes = 0;
        for (int minute = 0; minute < 30; minute++) {
            runTraffic(60, _ -> frameRate);
            assertThat(receivedBytes / requiredBytes).isLessThan(1.1);
        }
    }

    @ParameterizedTest
    @CsvSource({"60, 30", "30, 10", "60, 60", "120, 100", "600, 300"})
    void burstsDoNotBuyTheStreamOnCreditAgainAndAgain(int intervalSeconds, int frameCount) {
        runTraffic(60 * intervalSeconds, second -> second % intervalSeconds == 0 ? frameCount : 0);
        assertThat(receivedBytes / requiredBytes).isLessThan(1.1);
    }

    @Test
    void busyLeafNeverPauses() {
        runTraffic(600, _ -> 10);
        assertThat(plainFrameCount).isZero();
    }

    @Test
    void idleLeafGetsNoStreamAndResumesWithinASecondOfFullTraffic() {
        runTraffic(600, _ -> 0);
        assertThat(receivedBytes).isEqualTo(STREAM_BYTES_PER_TICK);

        runTraffic(1, _ -> 750);
        plainFrameCount = 0;
        runTraffic(60, _ -> 750);

        assertThat(plainFrameCount).isZero();
    }

    @Test
    void streamRunsWithoutTrafficAfterAChangeOfVersions() {
        budget.startGracePeriod(0);
        runTraffic(24, _ -> 0);
        assertThat(running).isTrue();
        runTraffic(2, _ -> 0);
        assertThat(running).isFalse();
    }

    private void runTraffic(int seconds, IntToDoubleFunction frameRateBySecond) {
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            for (dueFrameCount += frameRateBySecond.applyAsDouble(tick / TICKS_PER_SECOND) / TICKS_PER_SECOND;
                    dueFrameCount >= 1;
                    dueFrameCount--) {
                int frameBytes = running ? RESIDENT_FRAME_BYTES : REQUIRED_BYTES + 63;
                budget.recordFrame(frameBytes, REQUIRED_BYTES);
                budget.recordDemand(SIGNATURE, running ? 0 : ROW_COUNT);
                receivedBytes += frameBytes;
                requiredBytes += REQUIRED_BYTES;
                plainFrameCount += running ? 0 : 1;
            }
            if (running) {
                budget.recordStream((int) backlogBytes, true);
                budget.recordStream(STREAM_BYTES_PER_TICK, false);
                receivedBytes += (double) (backlogBytes + STREAM_BYTES_PER_TICK);
                backlogBytes = 0;
            } else {
                backlogBytes += STREAM_BYTES_PER_TICK;
                budget.recordSkippedChanges(STREAM_BYTES_PER_TICK);
            }
            running = budget.updateBalance(backlogBytes, ++tickCount * 1_000_000_000L / TICKS_PER_SECOND);
        }
    }
}
