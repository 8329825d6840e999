package io.trimfan.bench.driver;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    @Test
    void eventLoopPollsBetweenTheSendsOfABacklog() {
        AtomicInteger pollCount = new AtomicInteger();
        var eventLoop = new SingleThreadIoEventLoop(null, Thread.ofPlatform().factory(), NioIoHandler.newFactory()) {
            @Override
            protected int runIo() {
                pollCount.incrementAndGet();
                return super.runIo();
            }
        };
        try {
            Semaphore backlogQueued = new Semaphore(0);
            SendQueue queue = new SendQueue(eventLoop);
            queue.execute(backlogQueued::acquireUninterruptibly);
            List<CompletableFuture<Integer>> sends = Stream.generate(
                            () -> CompletableFuture.supplyAsync(pollCount::get, queue))
                    .limit(100)
                    .toList();
            backlogQueued.release();

            assertThat(sends.stream()
                            .collect(groupingBy(CompletableFuture::join, counting()))
                            .values())
                    .allMatch(sendCount -> sendCount <= SendQueue.MAX_SENDS_PER_POLL);
        } finally {
            var _ = eventLoop.shutdownGracefully(0, 1, SECONDS);
        }
    }
}
