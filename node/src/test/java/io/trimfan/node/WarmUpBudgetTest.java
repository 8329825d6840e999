package io.trimfan.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WarmUpBudgetTest {
    private static final Duration LONG_DURATION = Duration.ofMinutes(1);

    @Test
    void countsCpuTimeFromItsStart() {
        AtomicLong cpuNanos = new AtomicLong(100);
        WarmUpBudget budget =
                new WarmUpBudget(Duration.ofNanos(5), LONG_DURATION, () -> Duration.ofNanos(cpuNanos.get()));

        cpuNanos.set(104);
        assertThat(budget.isExhausted()).isFalse();
        cpuNanos.set(105);
        assertThat(budget.isExhausted()).isTrue();
    }

    @Test
    void busyProcessExhaustsItBeforeTimeout() {
        WarmUpBudget budget = WarmUpBudget.start(Duration.ofMillis(50), LONG_DURATION);
        while (!budget.isExhausted()) {
            Thread.onSpinWait();
        }

        assertThat(budget.isTimedOut()).isFalse();
    }

    @Test
    void timeoutExhaustsItWithoutCpuTime() {
        assertThat(new WarmUpBudget(LONG_DURATION, Duration.ZERO, () -> Duration.ZERO).isExhausted())
                .isTrue();
    }
}
