package io.trimfan.storeserver.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.wire.Reply;
import io.trimfan.storeserver.TestStore;
import io.trimfan.storeserver.state.ShardReplica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReadSchedulerTest {
    private static final Reply REPLY = new Reply.Layout(null);

    @Test
    void largeFetchesTakeTurnsAndDelayNoSmallOne() {
        ShardReplica replica = Reflection.newProxy(
                ShardReplica.class,
                (_, method, _) -> method.getName().equals("findReadIndex") ? new ShardReplica.ReadIndex(0, 0) : null);
        Semaphore largeReadPermits = new Semaphore(0);
        LongFunction<Reply> largeReader = maxBytes -> {
            if (maxBytes <= ReadScheduler.MAX_SMALL_FETCH_BYTES) {
                throw new TrimfanException(Code.TOO_LARGE, "the rows exceed maxBytes");
            }
            largeReadPermits.acquireUninterruptibly();
            return REPLY;
        };
        int fetchCount = 8;
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
                ReadScheduler reads = new ReadScheduler(replica, 4, timer)) {
            List<CompletableFuture<Reply>> replies = IntStream.range(0, fetchCount)
                    .mapToObj(_ -> reads.submitFetch(_ -> true, largeReader, false))
                    .toList();
            try {
                await().atMost(TestStore.TIMEOUT)
                        .until(() -> largeReadPermits.getQueueLength() >= ReadScheduler.MAX_LARGE_FETCH_COUNT);
                assertThat(reads.submitFetch(_ -> true, _ -> REPLY, false)).succeedsWithin(TestStore.TIMEOUT);
                assertThat(largeReadPermits.getQueueLength()).isEqualTo(ReadScheduler.MAX_LARGE_FETCH_COUNT);
            } finally {
                largeReadPermits.release(fetchCount);
            }
            await().atMost(TestStore.TIMEOUT)
                    .until(() -> replies.stream().anyMatch(reply -> reply.state() == Future.State.SUCCESS));
        }
    }
}
