package io.trimfan.store.backend;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports every failure of a store operation as a {@link TrimfanException}. */
public final class StoreFutures {
    private StoreFutures() {}

    /** Blocks for the result of a store operation, and throws its failure unwrapped. */
    public static <T extends @Nullable Object> T awaitResult(CompletionStage<T> operation) {
        try {
            return operation.toCompletableFuture().join();
        } catch (CompletionException | CancellationException e) {
            throw translateFailure(e);
        }
    }

    /** Starts {@code operation}. Whether it throws or fails later, the failure arrives through the returned future. */
    public static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
        try {
            return operation.get().exceptionally(failure -> {
                throw translateFailure(failure);
            });
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(translateFailure(e));
        }
    }

    /** Completes when all {@code operations} are done, and fails if any has failed. */
    public static CompletableFuture<Void> combineAll(Stream<? extends CompletableFuture<?>> operations) {
        return CompletableFuture.allOf(operations.toArray(CompletableFuture<?>[]::new));
    }

    /** Blocks until {@code operation} has succeeded or failed, or for {@code timeout}. Returns whether it succeeded. */
    @CanIgnoreReturnValue
    public static boolean awaitSuccess(CompletableFuture<?> operation, Duration timeout) {
        return operation
                .handle((_, failure) -> failure == null)
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    public static boolean hasElapsed(long startNanos, Duration duration) {
        return System.nanoTime() - startNanos >= duration.toNanos();
    }

    public static TrimfanException translateFailure(Throwable failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof TrimfanException translated) {
                return translated;
            }
        }
        return new TrimfanException(Code.UNAVAILABLE, failure, "feature store failed: %s", describeCause(failure));
    }

    public static String describeCause(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        return requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    }
}
