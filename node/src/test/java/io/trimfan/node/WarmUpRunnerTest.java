package io.trimfan.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WarmUpRunnerTest {
    private static final Duration LONG_DURATION = Duration.ofHours(1);

    private final AtomicLong cpuNanos = new AtomicLong(100);
    private final List<Integer> indexes = new ArrayList<>();

    @Test
    void countsOnlySuccessfulCalls() {
        createRunner(LONG_DURATION, LONG_DURATION).repeatCall(2, 1, index -> indexes.add(index) && index % 2 == 1);

        assertThat(indexes).containsExactly(0, 1, 2, 3);
    }

    @Test
    void countsCpuTimeFromItsStart() {
        WarmUpRunner runner = createRunner(Duration.ofNanos(5), LONG_DURATION);

        runner.repeatCall(100, 1, _ -> cpuNanos.incrementAndGet() > 0);
        runner.waitForCompiler(cpuNanos::incrementAndGet);

        assertThat(cpuNanos).hasValue(105);
    }

    @Test
    void busyProcessReachesCpuLimitBeforeTimeout() {
        Duration maxCpuTime = Duration.ofMillis(200);
        Duration startCpuTime = getProcessCpuTime();

        WarmUpRunner.start("test", maxCpuTime, LONG_DURATION).repeatCall(1, 2, _ -> false);

        assertThat(getProcessCpuTime().minus(startCpuTime)).isGreaterThanOrEqualTo(maxCpuTime);
    }

    @Test
    void timeoutEndsCallsWithoutCpuTime() {
        createRunner(LONG_DURATION, Duration.ZERO).repeatCall(1, 1, indexes::add);

        assertThat(indexes).isEmpty();
    }

    @Test
    void rethrowsFailureOfCall() {
        WarmUpRunner runner = createRunner(LONG_DURATION, LONG_DURATION);

        assertThatThrownBy(() -> runner.repeatCall(1, 2, _ -> {
                    throw new IllegalStateException("call failed");
                }))
                .hasRootCauseMessage("call failed");
    }

    private WarmUpRunner createRunner(Duration maxCpuTime, Duration timeout) {
        return new WarmUpRunner("test", maxCpuTime, timeout, () -> Duration.ofNanos(cpuNanos.get()));
    }

    private static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
