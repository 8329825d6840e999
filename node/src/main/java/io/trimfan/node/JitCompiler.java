package io.trimfan.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Ends a warm-up. Without this wait, the compilations that it queued would compete with the first real requests. */
public final class JitCompiler {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /** HotSpot drops a queued compilation if its method is not called for 50 ms. */
    private static final Duration CALL_INTERVAL = Duration.ofMillis(25);

    private static final int CALLS_PER_WINDOW = 10;
    /** A process that uses less than an eighth of a core is not compiling. */
    private static final int IDLE_DIVISOR = 8;

    private JitCompiler() {}

    /** Repeats {@code call} at a low rate until the process is otherwise idle, or until a timeout. */
    public static void waitUntilIdle(Runnable call) {
        Duration window = CALL_INTERVAL.multipliedBy(CALLS_PER_WINDOW);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        Duration cpuTime;
        do {
            cpuTime = getProcessCpuTime();
            for (int index = 0; index < CALLS_PER_WINDOW; index++) {
                call.run();
                Uninterruptibles.sleepUninterruptibly(CALL_INTERVAL);
            }
            cpuTime = getProcessCpuTime().minus(cpuTime);
        } while (cpuTime.compareTo(window.dividedBy(IDLE_DIVISOR)) > 0 && System.nanoTime() - deadlineNanos < 0);
    }

    private static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
