package io.trimfan.systemtest.blackbox;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sleeps and concurrent actions without checked exceptions. */
public final class Threads {
    private Threads() {}

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Polls {@code condition}, and returns whether it became true within {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > endNanos) {
                return false;
            }
            sleepFor(Duration.ofMillis(200));
        }
        return true;
    }

    /** Runs {@code action} on a thread per element, and throws after all have ended if one failed. */
    public static <T> void runForEach(List<T> elements, Consumer<T> action) {
        CompletableFuture.allOf(elements.stream()
                        .map(element ->
                                CompletableFuture.runAsync(() -> action.accept(element), Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }
}
