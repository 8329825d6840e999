package io.trimfan.root.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Reads the registry on demand, at a rate that does not depend on the number of open pages. Thread-safe. */
final class RegistryReportCache {
    static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(2);
    static final long MAX_AGE_NANOS = SECONDS.toNanos(10);

    /** The page must answer while the registry does not. */
    private static final long READ_TIMEOUT_MILLIS = 500;

    private record Reading(RegistryReport report, long startNanos) {}

    private final Supplier<RegistryReport> reader;
    private final LongSupplier clock;
    private volatile Reading latest;

    @GuardedBy("this")
    private CompletableFuture<?> pendingRead = CompletableFuture.completedFuture(null);

    @GuardedBy("this")
    private long attemptNanos;

    /** {@code reader} may block and throw. */
    RegistryReportCache(Supplier<RegistryReport> reader, LongSupplier clock) {
        this.reader = reader;
        this.clock = clock;
        attemptNanos = clock.getAsLong() - REFRESH_INTERVAL_NANOS;
        latest = new Reading(RegistryReport.EMPTY, attemptNanos);
    }

    /** Returns an empty report in place of one that is older than {@link #MAX_AGE_NANOS}. */
    RegistryReport getReport() {
        startReadIfDue()
                .handle((_, _) -> true)
                .completeOnTimeout(false, READ_TIMEOUT_MILLIS, MILLISECONDS)
                .join();
        Reading reading = latest;
        return clock.getAsLong() - reading.startNanos() < MAX_AGE_NANOS ? reading.report() : RegistryReport.EMPTY;
    }

    private synchronized CompletableFuture<?> startReadIfDue() {
        long nowNanos = clock.getAsLong();
        if (pendingRead.isDone() && nowNanos - attemptNanos >= REFRESH_INTERVAL_NANOS) {
            attemptNanos = nowNanos;
            pendingRead = CompletableFuture.runAsync(
                    () -> latest = new Reading(reader.get(), nowNanos), Thread::startVirtualThread);
        }
        return pendingRead;
    }
}
