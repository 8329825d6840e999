package io.trimfan.microbench.store;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Starts operations at Poisson arrival times, and measures their latency from those times. */
final class OpenLoop {
    private OpenLoop() {}

    /** Returns one line of results. CPU times are those of whole processes, divided by the operation count. */
    static String runOperations(
            int operationsPerSecond,
            int seconds,
            List<ProcessHandle> servers,
            Function<SplittableRandom, CompletionStage<?>> operation) {
        SplittableRandom random = new SplittableRandom();
        Histogram latencyMicros = new ConcurrentHistogram(3);
        AtomicInteger failureCount = new AtomicInteger();
        Semaphore completions = new Semaphore(0);
        List<ProcessHandle> client = List.of(ProcessHandle.current());
        long initialClientMicros = readCpuMicros(client);
        long initialServerMicros = readCpuMicros(servers);
        int operationCount = operationsPerSecond * seconds;
        long nextNanos = System.nanoTime();
        for (int index = 0; index < operationCount; index++) {
            long scheduledNanos = nextNanos;
            while (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            var _ = operation.apply(random).whenComplete((_, failure) -> {
                latencyMicros.recordValue((System.nanoTime() - scheduledNanos) / 1000);
                failureCount.addAndGet(failure == null ? 0 : 1);
                completions.release();
            });
            nextNanos += (long) (random.nextExponential() * 1e9 / operationsPerSecond);
        }
        completions.acquireUninterruptibly(operationCount);
        return "p50=%.2f p99=%.2f p99.9=%.2f max=%.2f ms, failures=%d, CPU: client=%d server=%d us"
                .formatted(
                        latencyMicros.getValueAtPercentile(50) / 1e3,
                        latencyMicros.getValueAtPercentile(99) / 1e3,
                        latencyMicros.getValueAtPercentile(99.9) / 1e3,
                        latencyMicros.getMaxValue() / 1e3,
                        failureCount.get(),
                        (readCpuMicros(client) - initialClientMicros) / operationCount,
                        (readCpuMicros(servers) - initialServerMicros) / operationCount);
    }

    static List<ProcessHandle> findProcesses(List<String> processIds) {
        return processIds.stream()
                .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow())
                .toList();
    }

    private static long readCpuMicros(List<ProcessHandle> processes) {
        return processes.stream()
                        .map(process -> process.info().totalCpuDuration().orElseThrow())
                        .mapToLong(Duration::toNanos)
                        .sum()
                / 1000;
    }
}
