package io.trimfan.leaf.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leaf of the main job: 900 rows and 250 kB per frame, and a stream of 500 kB per second. */
class StreamBudgetTest {
    private static final int TICKS_PER_SECOND = 4;
    private static final int REQUIRED_BYTES = 250_000;
    private static final int RESIDENT_FRAME_BYTES = 21_000;
    private static final int STREAM_BYTES_PER_TICK = 125_000;

    private final StreamBudget budget = new StreamBudget(0);
    private int tickCount;
    private long allowanceBytes;
    private long backlogBytes;
    private double dueFrameCount;
    private double receivedBytes;
    private double requiredBytes;
    private int plainFrameCount;
    private boolean hasHedges;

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

    /** The traffic may end at any time, so no tick may rely on a later one's frames. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundHoldsAtEveryTickOfAResumption(boolean withHedges) {
        hasHedges = withHedges;
        runTraffic(600, _ -> 0);
        for (int tick = 0; tick < 60 * TICKS_PER_SECOND; tick++) {
            runTick(750);
            assertThat(receivedBytes / requiredBytes).isLessThan(1.1);
        }
        assertThat(backlogBytes).isZero();
    }

    @Test
    void busyLeafNeverPauses() {
        budget.startGracePeriod(0);
        runTraffic(1, _ -> 10);
        plainFrameCount = 0;
        runTraffic(600, _ -> 10);
        assertThat(plainFrameCount).isZero();
    }

    @Test
    void idleLeafGetsNoStreamAndCatchesUpWithAMinuteWithinThreeSecondsOfPlainFrames() {
        runTraffic(60, _ -> 0);
        assertThat(receivedBytes).isZero();

        runTraffic(3, _ -> 750);
        plainFrameCount = 0;
        runTraffic(60, _ -> 750);

        assertThat(plainFrameCount).isZero();
    }

    @Test
    void streamRunsWithoutTrafficAfterAChangeOfVersions() {
        budget.startGracePeriod(0);
        runTraffic(24, _ -> 0);
        assertThat(backlogBytes).isZero();
        runTraffic(2, _ -> 0);
        assertThat(backlogBytes).isPositive();
    }

    private void runTraffic(int seconds, IntToDoubleFunction frameRateBySecond) {
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            runTick(frameRateBySecond.applyAsDouble(tick / TICKS_PER_SECOND));
        }
    }

    /** Any backlog makes the frames plain, which is the worst case: usually they still name the rows that have not changed. */
    private void runTick(double frameRate) {
        for (dueFrameCount += frameRate / TICKS_PER_SECOND; dueFrameCount >= 1; dueFrameCount--) {
            int frameBytes = backlogBytes == 0 ? RESIDENT_FRAME_BYTES : REQUIRED_BYTES + 63;
            // A root's own budget allows 3%.
            frameBytes += hasHedges ? frameBytes * 3 / 100 : 0;
            budget.recordFrame(frameBytes, REQUIRED_BYTES);
            receivedBytes += frameBytes;
            requiredBytes += REQUIRED_BYTES;
            plainFrameCount += backlogBytes == 0 ? 0 : 1;
        }
        int streamBytes = (int) Math.min(allowanceBytes, backlogBytes + STREAM_BYTES_PER_TICK);
        budget.recordStream(streamBytes);
        receivedBytes += streamBytes;
        backlogBytes += STREAM_BYTES_PER_TICK - streamBytes;
        allowanceBytes = budget.updateBalance(++tickCount * 1_000_000_000L / TICKS_PER_SECOND);
    }
}
