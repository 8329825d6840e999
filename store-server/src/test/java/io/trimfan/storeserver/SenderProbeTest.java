package io.trimfan.storeserver;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.change.ChangeBatch;
import io.trimfan.storeserver.state.SenderProbe;
import io.trimfan.storeserver.state.ShardReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch that another writer's change of its entity has overtaken, through each node of a shard. */
final class SenderProbeTest {
    private static final long LATER_REVISION = 7;

    @Test
    void itAppliesOnlyIfItsSenderAnswers(@TempDir Path directory) throws IOException {
        try (TestStore store = new TestStore(directory, 3)) {
            store.startAll();
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                ShardReplica replica = store.getReplica(nodeId);
                await().atMost(TestStore.TIMEOUT).until(() -> replica.findDeadlineClock() != null);
                AtomicInteger probeCount = new AtomicInteger();
                SenderProbe deadSender = _ -> {
                    probeCount.incrementAndGet();
                    return CompletableFuture.failedFuture(new IOException("the sender is dead"));
                };

                await().atMost(TestStore.TIMEOUT).untilAsserted(() -> {
                    assertThatThrownBy(() -> submitOvertakenBatch(replica, deadSender))
                            .hasMessageContaining("another writer may have changed");
                    assertThat(probeCount).hasPositiveValue();
                });
                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(LATER_REVISION);

                await().atMost(TestStore.TIMEOUT)
                        .ignoreExceptions()
                        .untilAsserted(
                                () -> submitOvertakenBatch(replica, _ -> CompletableFuture.completedFuture(true)));
                assertThat(TestRows.readRevisions(replica, 1)).containsExactly(1L);
            }
        }
    }

    /** The batch has no delay at all, as far as its send time shows. */
    private static void submitOvertakenBatch(ShardReplica replica, SenderProbe probe) {
        TestRows.writeRows(replica, 1, LATER_REVISION);
        long deadlineMillis = replica.findDeadlineClock() + ChangeBatch.LIFETIME_MILLIS;
        ChangeBatch template = TestRows.createBatch(UUID.randomUUID(), 0, 0, TestRows.createWrite(0, 1));
        awaitResult(replica.submitBatch(
                new ChangeBatch(template.writerId(), 0, 0, deadlineMillis, template.layouts(), template.changes())
                        .encode(),
                probe));
    }
}
