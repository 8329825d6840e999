package io.trimfan.node;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Limits a warm-up by the CPU time of the process, so that it does the same work on a busy machine as on an idle one.
 * Thread-safe. See journal/process-start-up.md.
 */
public final class WarmUpBudget {
    /** Reading the CPU time costs about as much as a warm-up call. */
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);

    private static final Logger logger = LoggerFactory.getLogger(WarmUpBudget.class);

    private final Duration maxCpuTime;
    private final Duration timeout;
    private final Supplier<Duration> cpuClock;
    private final Duration startCpuTime;
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    WarmUpBudget(Duration maxCpuTime, Duration timeout, Supplier<Duration> cpuClock) {
        this.maxCpuTime = maxCpuTime;
        this.timeout = timeout;
        this.cpuClock = cpuClock;
        startCpuTime = cpuClock.get();
    }

    /** {@code maxCpuTime} includes the compiler's threads. {@code timeout} is in wall-clock time. */
    public static WarmUpBudget start(Duration maxCpuTime, Duration timeout) {
        return new WarmUpBudget(
                maxCpuTime, timeout, Suppliers.memoizeWithExpiration(JitCompiler::getProcessCpuTime, SAMPLE_INTERVAL));
    }

    public boolean isExhausted() {
        return isTimedOut() || getUsedCpuTime().compareTo(maxCpuTime) >= 0;
    }

    /** Logs the time used so far by the warm-up called {@code name}, as a warning after the timeout. */
    public void logUsage(String name) {
        boolean timedOut = isTimedOut();
        logger.atLevel(timedOut ? Level.WARN : Level.INFO)
                .log(
                        "Warm-up of {} {} after {} ms, with {} ms of CPU time",
                        name,
                        timedOut ? "timed out" : "finished",
                        stopwatch.elapsed().toMillis(),
                        getUsedCpuTime().toMillis());
    }

    boolean isTimedOut() {
        return stopwatch.elapsed().compareTo(timeout) >= 0;
    }

    private Duration getUsedCpuTime() {
        return cpuClock.get().minus(startCpuTime);
    }
}
