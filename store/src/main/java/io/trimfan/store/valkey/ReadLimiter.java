package io.trimfan.store.valkey;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the time of each read, and the reads that the server has not answered, timed out or not. Thread-safe. */
final class ReadLimiter {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final int maxPendingCount;
    private final Semaphore permits;

    ReadLimiter(int maxPendingCount) {
        this.maxPendingCount = maxPendingCount;
        permits = new Semaphore(maxPendingCount);
    }

    // Lettuce's own queue limit logs a stack trace for each command that it refuses.
    <T> CompletableFuture<T> submitRead(Supplier<CompletionStage<T>> read) {
        if (!permits.tryAcquire()) {
            return CompletableFuture.failedFuture(new TrimfanException(
                    Code.UNAVAILABLE, "the feature store has not answered %d reads", maxPendingCount));
        }
        return StoreFutures.startOperation(() -> read.get().toCompletableFuture())
                .whenComplete((_, _) -> permits.release())
                .copy() // A stage that has timed out skips its own action.
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
