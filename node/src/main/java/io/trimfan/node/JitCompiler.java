package io.trimfan.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** Ends a warm-up. Without this wait, the compilations that it queued would compete with the first real requests. */
public final class JitCompiler {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    /** HotSpot drops a queued compilation if its method is not called for 50 ms. */
    private static final Duration CALL_INTERVAL = Duration.ofMillis(25);

    private static final int CALLS_PER_WINDOW = 10;
    private static final Duration WINDOW = CALL_INTERVAL.multipliedBy(CALLS_PER_WINDOW);
    private static final long MAX_IDLE_COMPILATION_MILLIS = 20;
    /** A compilation counts only when it ends. Until then, it shows as a busy core. */
    private static final Duration MAX_IDLE_CPU_TIME = WINDOW.dividedBy(2);

    private JitCompiler() {}

    /** Repeats {@code call} at a low rate until the compiler is idle, or until its own or {@code budget}'s timeout. */
    public static void waitUntilIdle(Runnable call, WarmUpBudget budget) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        boolean idle = compiler == null; // With -Xint.

        while (!idle && !budget.isTimedOut() && System.nanoTime() - deadlineNanos < 0) {
            Duration startCpuTime = getProcessCpuTime();
            long startCompilationMillis = compiler.getTotalCompilationTime();
            for (int index = 0; index < CALLS_PER_WINDOW; index++) {
                call.run();
                Uninterruptibles.sleepUninterruptibly(CALL_INTERVAL);
            }
            idle = compiler.getTotalCompilationTime() - startCompilationMillis <= MAX_IDLE_COMPILATION_MILLIS
                    && getProcessCpuTime().minus(startCpuTime).compareTo(MAX_IDLE_CPU_TIME) <= 0;
        }
    }

    static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
