package io.trimfan.node;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Repeats synthetic calls so that the JIT compiles a request path before real requests use it. Thread-safe.
 *
 * <p>The limit is the CPU time of the process, so a warm-up does the same work on a busy machine as on an idle one. See
 * journal/process-start-up.md.
 */
public final class WarmUpRunner implements AutoCloseable {
    /** Reading the CPU time costs about as much as a call. */
    private static final Duration CPU_SAMPLE_INTERVAL = Duration.ofMillis(20);

    /** HotSpot drops a queued compilation if its method is not called for 50 ms. */
    private static final Duration SLOW_CALL_INTERVAL = Duration.ofMillis(25);

    private static final int CALLS_PER_WINDOW = 10;
    private static final int MAX_WINDOW_COUNT = 40;
    private static final long MAX_IDLE_COMPILATION_MILLIS = 20;

    /** A compilation counts only when it ends. Until then, it shows as a busy core. */
    private static final Duration MAX_IDLE_CPU_TIME =
            SLOW_CALL_INTERVAL.multipliedBy(CALLS_PER_WINDOW).dividedBy(2);

    private static final Logger logger = LoggerFactory.getLogger(WarmUpRunner.class);

    private final String name;
    private final Duration maxCpuTime;
    private final Duration timeout;
    private final Supplier<Duration> cpuClock;
    private final Duration startCpuTime;
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    WarmUpRunner(String name, Duration maxCpuTime, Duration timeout, Supplier<Duration> cpuClock) {
        this.name = name;
        this.maxCpuTime = maxCpuTime;
        this.timeout = timeout;
        this.cpuClock = cpuClock;
        startCpuTime = cpuClock.get();
    }

    /** {@code maxCpuTime} includes the compiler's threads. {@code timeout} is in wall-clock time. */
    public static WarmUpRunner start(String name, Duration maxCpuTime, Duration timeout) {
        Supplier<Duration> cpuClock = Suppliers.memoizeWithExpiration(
                () -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO), CPU_SAMPLE_INTERVAL);
        return new WarmUpRunner(name, maxCpuTime, timeout, cpuClock);
    }

    /**
     * Passes the indexes 0, 1, 2, ... to {@code call} on {@code threadCount} threads, until it has returned true
     * {@code successCount} times or a limit is reached. Throws if a call throws.
     */
    public void repeatCall(int successCount, int threadCount, IntPredicate call) {
        AtomicInteger nextIndex = new AtomicInteger();
        AtomicInteger remainingCount = new AtomicInteger(successCount);
        Runnable caller = () -> {
            while (remainingCount.get() > 0 && !isExhausted()) {
                if (call.test(nextIndex.getAndIncrement())) {
                    remainingCount.decrementAndGet();
                }
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(caller, executor))
                            .limit(threadCount)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    /**
     * Repeats {@code call} at a low rate until the compiler is idle or a limit is reached. Otherwise the queued
     * compilations would compete with the first real requests.
     */
    public void waitForCompiler(Runnable call) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        boolean idle = compiler == null; // With -Xint.
        for (int window = 0; window < MAX_WINDOW_COUNT && !idle && !isExhausted(); window++) {
            Duration windowStartCpuTime = cpuClock.get();
            long startCompilationMillis = compiler.getTotalCompilationTime();
            for (int index = 0; index < CALLS_PER_WINDOW; index++) {
                call.run();
                Uninterruptibles.sleepUninterruptibly(SLOW_CALL_INTERVAL);
            }
            idle = compiler.getTotalCompilationTime() - startCompilationMillis <= MAX_IDLE_COMPILATION_MILLIS
                    && cpuClock.get().minus(windowStartCpuTime).compareTo(MAX_IDLE_CPU_TIME) <= 0;
        }
    }

    /** Logs the time used, as a warning after the timeout. */
    @Override
    public void close() {
        boolean timedOut = isTimedOut();
        logger.atLevel(timedOut ? Level.WARN : Level.INFO)
                .log(
                        "Warm-up of {} {} after {} ms, with {} ms of CPU time",
                        name,
                        timedOut ? "timed out" : "finished",
                        stopwatch.elapsed().toMillis(),
                        getUsedCpuTime().toMillis());
    }

    private boolean isExhausted() {
        return isTimedOut() || getUsedCpuTime().compareTo(maxCpuTime) >= 0;
    }

    private boolean isTimedOut() {
        return stopwatch.elapsed().compareTo(timeout) >= 0;
    }

    private Duration getUsedCpuTime() {
        return cpuClock.get().minus(startCpuTime);
    }
}
