package io.trimfan.store.valkey;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds at most one connection, and replaces it when a caller finds it closed. Thread-safe. */
final class ReconnectingConnection implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Supplier<CompletableFuture<ValkeyConnection>> connector;

    @GuardedBy("this")
    private @Nullable CompletableFuture<ValkeyConnection> attempt;

    @GuardedBy("this")
    private long attemptNanos;

    @GuardedBy("this")
    private boolean closed;

    ReconnectingConnection(Supplier<CompletableFuture<ValkeyConnection>> connector) {
        this.connector = connector;
    }

    /** Never blocks. Concurrent callers share one attempt to connect. */
    synchronized CompletableFuture<ValkeyConnection> getConnection() {
        if (closed) {
            return CompletableFuture.failedFuture(
                    new TrimfanException(Code.UNAVAILABLE, "the feature store's connection is closed"));
        }
        if (attempt == null || isObsolete(attempt)) {
            disconnect();
            attemptNanos = System.nanoTime();
            attempt = StoreFutures.startOperation(connector);
        }
        return attempt;
    }

    @GuardedBy("this")
    private boolean isObsolete(CompletableFuture<ValkeyConnection> current) {
        return switch (current.state()) {
            case RUNNING -> false;
            case SUCCESS -> !current.resultNow().isOpen();
            case FAILED, CANCELLED -> System.nanoTime() - attemptNanos > RETRY_DELAY.toNanos();
        };
    }

    /** Makes the next caller connect again. */
    synchronized void disconnect() {
        if (attempt != null) {
            var _ = attempt.thenAccept(ValkeyConnection::close);
            attempt = null;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        disconnect();
    }
}
