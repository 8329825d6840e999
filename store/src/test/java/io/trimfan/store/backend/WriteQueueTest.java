package io.trimfan.store.backend;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.store.backend.StoreBackend.Commit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Test
    void closeFailsTheQueuedBatchesAndWaitsForTheCommitInProgress() throws InterruptedException {
        AtomicInteger commitCount = new AtomicInteger();
        CompletableFuture<Void> gate = new CompletableFuture<>();
        WriteQueue queue = new WriteQueue(_ -> {
            commitCount.incrementAndGet();
            gate.join();
            return new Commit(List.of(), completedFuture(true));
        });
        CompletableFuture<Commit> started = queue.submitChanges(List.of());
        await().atMost(TIMEOUT).until(() -> commitCount.get() == 1);
        CompletableFuture<Commit> queued = queue.submitChanges(List.of());

        Thread closer = Thread.ofPlatform().daemon().start(queue::close);

        assertThat(queued)
                .failsWithin(TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("closed");
        assertThat(closer.isAlive()).isTrue();
        gate.complete(null);
        assertThat(closer.join(TIMEOUT)).isTrue();
        assertThat(started).isCompleted();
        assertThat(commitCount).hasValue(1);
    }
}
