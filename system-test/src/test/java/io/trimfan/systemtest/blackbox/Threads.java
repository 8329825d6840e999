package io.trimfan.systemtest.blackbox;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** Runs {@code action} on a thread per element, and throws after all have ended if one failed. */
    public static <T> void runForEach(List<T> elements, Consumer<T> action) {
        CompletableFuture.allOf(elements.stream()
                        .map(element ->
                                CompletableFuture.runAsync(() -> action.accept(element), Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }
}
